#pragma once

#include "unit/meta_simulation/model_cache.h"
#include "unit/meta_simulation/model_witness.h"

namespace exnode::simulation {

inline constexpr Duration kLeasePeriod = 3s;
inline constexpr PolicyId kPolicyCount = 3;

constexpr NodeId get_depot_host(DepotId depot) { return World::kMetaNodeCount + depot; }

/// What the models of one run share.
struct Environment {
  World& world;
  Oracle& oracle;
  pb::ClusterMap initial_map;
  std::vector<std::string> meta_addresses;
  std::map<DepotId, std::unique_ptr<depot::MemoryDepot>> disks;
  std::map<DepotId, WitnessRecords> witness_records;
  std::map<NodeId, const ModelCache*> caches;  ///< By host.
  uint32_t next_byte_value = 1;
  bool is_settling = false;              ///< No operation or fault starts any more.
  bool orders_records_by_epoch = false;  ///< See ScenarioOptions.
  bool uses_trash = false;
  bool uses_snapshots = false;
};

/// A model daemon, which talks to the shards through the real metadata client.
class ModelClient {
 public:
  ModelClient(Environment& environment, NodeId host, rpc::Role role);
  virtual ~ModelClient() = default;

  bool is_alive() const { return process_.is_alive; }
  /// Returns false while an operation of the workload is unfinished.
  virtual bool is_idle() const { return true; }

 protected:
  void run_after(Duration delay, rpc::Task task) { runtime_.post_after(delay, std::move(task)); }
  void run_periodically(Duration period, rpc::Task task) {
    timers_.push_back(runtime_.start_periodic_timer(period, std::move(task)));
  }

  /// Never runs `callback` after the process has died.
  template <typename Request, typename Reply>
  void call_shard(const op::Operation<Request, Reply>& operation, ShardId shard,
                  const std::type_identity_t<Request>& request,
                  std::type_identity_t<meta::ReplyCallback<Reply>> callback,
                  const client::CallOptions& options = {.timeout = 10s}) {
    meta_->call_async(operation, shard, request, options,
                      [&process = process_, callback = std::move(callback)](auto reply) mutable {
                        if (process.is_alive) callback(std::move(reply));
                      });
  }

  /// From now on, tells each shard that asks that this mount holds no unlinked inode open.
  void release_unlinked_inodes();

  Environment& environment_;
  World& world_;
  Oracle& oracle_;
  Process& process_;
  rpc::Runtime runtime_;
  std::unique_ptr<client::MetaClient> meta_;

 private:
  void report_unlinked(ShardId shard, uint64_t cursor);

  std::vector<rpc::Timer> timers_;
};

/// A mount or migrator: holds reservations and stores bytes on the depots' disks.
class ModelWriter : public ModelClient {
 public:
  ModelWriter(Environment& environment, NodeId host, rpc::Role role);

 protected:
  /// `callback` receives nothing after a failure.
  void reserve_segment(ShardId shard, const pb::ReserveRequest& request,
                       std::function<void(std::optional<pb::Segment>)> callback);
  void keep_reservation(ReservationId id);
  void finish_reservation(ReservationId id);

  /// Appends and syncs `bytes`; returns nothing if some depot fails.
  std::optional<pb::SegmentProgress> append_bytes(const pb::Segment& segment, const Bytes& bytes);
  bool grow_fragment(const pb::Fragment& fragment, uint64_t length);
  /// Runs `commit` soon or, as a paused writer, up to two lease periods after its last heartbeat.
  void delay_commit(ReservationId id, rpc::Task commit);

 private:
  void send_reservation_heartbeats();

  std::map<ShardId, pb::KeepReservationsRequest> reservations_;
};

std::unique_ptr<depot::MemoryDepot> create_depot_disk(Oracle& oracle, DepotId depot);
std::unique_ptr<ModelClient> start_model_depot(Environment& environment, NodeId host);
std::unique_ptr<ModelClient> start_model_mount(Environment& environment, NodeId host);
std::unique_ptr<ModelClient> start_model_migrator(Environment& environment, NodeId host);

}  // namespace exnode::simulation
