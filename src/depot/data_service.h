#pragma once

#include <atomic>
#include <memory>

#include "common/config.h"
#include "common/inheriting_mutex.h"
#include "common/metrics.h"
#include "common/random.h"
#include "depot/append_executor.h"
#include "depot/cancelled_reads.h"
#include "depot/disk_store.h"
#include "depot/expected_fragments.h"
#include "depot/identity.h"
#include "depot/scheduler.h"
#include "depot/scrubber.h"
#include "depot/shard_clocks.h"
#include "depot/witness_file.h"
#include "exnode/capability.h"
#include "proto/depot.pb.h"
#include "rpc/server.h"

namespace exnode::depot {

/// Serves proto/depot.proto from a store, and runs the store's checkpoints and scrub.
class DataService {
 public:
  DataService(const DepotConfig& config, const DiskIdentity& identity, DiskStore& store,
              rpc::Credentials credentials);
  ~DataService();

  Status listen(const std::string& address) { return server_.listen(address); }
  const std::string& get_address() const { return server_.get_address(); }
  bool has_connection_backlog() const { return server_.has_connection_backlog(); }

  /// Sets the ID and capability keys. Until the first call, requests fail with kUnavailable.
  void set_membership(DepotId depot_id, const pb::ClusterMap& map);
  void clear_membership();
  ShardClocks& get_shard_clocks() { return shard_clocks_; }
  ExpectedFragments& get_expected_fragments() { return expected_fragments_; }

  /// Identifies this run of the process; see DepotInfo.instance_id.
  uint64_t get_instance_id() const { return instance_id_; }
  /// Returns how many requests of clients have named this depot.
  uint64_t get_request_count();
  Scheduler::Delay measure_delay(pb::Priority priority) {
    return scheduler_.measure_delay(priority);
  }
  /// Posts a copy of `task` for each I/O thread; the threads take them in turn.
  void post_to_io_threads(const std::function<void()>& task);

 private:
  struct Membership {
    DepotId depot_id;
    CapabilityKeyring keyring;
    pb::ClusterMap restrictions;  ///< Only the fields that client::is_revoked reads.
  };
  struct OperationMetrics {
    prometheus::Counter* bytes;
    prometheus::Counter* errors;
    prometheus::Histogram* latency;
  };
  using MetricsByPriority = std::array<OperationMetrics, kPriorityCount>;
  template <typename Reply>
  class Completion;

  static MetricsByPriority create_metrics(const std::string& operation);

  bool is_revoked(const rpc::Identity& peer);
  Result<std::shared_ptr<const Membership>> check_depot_id(DepotId depot_id,
                                                           bool is_from_client = true);
  /// Returns the clients' requests in about the last second, or since the last call if that is
  /// older.
  uint64_t measure_request_rate();
  Result<pb::PingDepotReply> answer_ping(const pb::PingDepotRequest& request);
  template <typename Request>
  Status check_request(const Request& request, CapabilityRight right, size_t size);
  void handle_append(const rpc::Identity& peer, pb::AppendRequest request, Buffer payload,
                     rpc::Responder<pb::AppendReply> responder);
  void handle_read(const rpc::Identity& peer, pb::ReadRequest request, Buffer payload,
                   rpc::Responder<pb::ReadReply> responder);
  Result<BlockRange> read_range(const pb::ReadRequest& request);
  Result<pb::ListAllocationsReply> list_allocations(rpc::Role role,
                                                    const pb::ListAllocationsRequest& request);
  void finish_job();
  void schedule_scrub(Duration delay);
  /// Compares an allocation whose checksums are not bound with its segment. Does not block.
  void start_fragment_check(AllocationId id);

  const std::filesystem::path directory_;
  const DiskIdentity start_identity_;
  DiskStore& store_;
  DeviceScheduler& device_;
  Duration added_latency_;
  const uint64_t instance_id_ = generate_random_id();
  InheritingMutex membership_mutex_;
  std::shared_ptr<const Membership> membership_;
  // Also under membership_mutex_.
  uint64_t request_count_ = 0;
  TimePoint rate_window_start_time_;
  uint64_t rate_window_start_count_ = 0;
  uint64_t previous_window_rate_ = 0;
  ShardClocks shard_clocks_;
  ExpectedFragments expected_fragments_;
  CancelledReads cancelled_reads_;
  MetricsByPriority append_metrics_ = create_metrics("append");
  MetricsByPriority read_metrics_ = create_metrics("read");
  WitnessFile witness_file_;
  Scrubber scrubber_;
  std::atomic<bool> is_checkpointing_ = false;
  rpc::Runtime foreground_runtime_;
  rpc::Runtime background_runtime_;  // Serves migrators, whose transfers would delay the others.
  AppendExecutor appends_;
  Scheduler scheduler_;
  rpc::Server server_;
  rpc::Timer trim_timer_;
};

}  // namespace exnode::depot
