#pragma once

#include <absl/cleanup/cleanup.h>

#include <functional>
#include <map>
#include <random>
#include <set>

#include "client/file/byte_map.h"
#include "client/file/file_io.h"
#include "exnode/extent_map.h"
#include "fake_depot.h"
#include "proto/layout_records.pb.h"
#include "protocol/operations/layout.h"
#include "support/test_shards.h"

namespace exnode::client {

inline constexpr PolicyId kMirrorPolicy = 1;       ///< 3 copies.
inline constexpr PolicyId kCodedPolicy = 2;        ///< 4+2.
inline constexpr PolicyId kUnplaceablePolicy = 3;  ///< Has more fragments than there are depots.
inline constexpr uint32_t kTestCellSize = 8 * kKiB;
inline constexpr uint64_t kTestStripeSize = 4 * kTestCellSize;
inline constexpr DepotId kTestDepotCount = 8;

std::string generate_bytes(size_t length, uint64_t seed);
/// Polls `is_satisfied` for up to 20 seconds.
bool wait_until(const std::function<bool()>& is_satisfied);

/// The real state machine and leader services of one shard, with depots in memory. It fails the
/// test if a commit names bytes that are not durable (I2).
class TestCluster final : public MetaClient, public InodeSource {
 public:
  /// Counters, and the faults that are injected between the clients and the shard.
  struct State {
    std::map<uint32_t, size_t> call_counts;      ///< By operation ID.
    int max_layout_extents = 5;                  ///< A longer GetLayout reply is shortened.
    uint64_t max_commit_length = kEndOfOffsets;  ///< A longer commit fails with kConflict.
    bool are_commit_replies_held = false;
    /// Runs before the shard receives a client's request. It may call this object.
    std::function<void(const op::Descriptor&)> on_request;
  };

  explicit TestCluster(uint32_t format_version = op::kFormatVersion);
  ~TestCluster() override;

  rpc::Runtime& get_runtime() { return runtime_; }
  const rpc::Credentials& get_credentials() const { return credentials_; }
  FakeDepot& get_depot(DepotId id) { return *depots_.at(id - 1); }
  template <typename Function>
  auto access_state(Function function) {
    const std::lock_guard lock(mutex_);
    return function(state_);
  }
  size_t get_call_count(const op::Descriptor& operation);
  /// Returns the sum of one FakeDepot::State counter over all depots.
  size_t get_depot_total(size_t FakeDepot::State::* counter);

  /// Calls the shard as root. The operation must succeed.
  template <typename Request, typename Reply>
  Reply call_as_root(const op::Operation<Request, Reply>& operation, const Request& request) {
    const std::lock_guard lock(mutex_);
    Result<Reply> reply =
        shards_.call(operation, kRootShard, request, {.session = session_, .user = 0});
    if (!reply) throw std::runtime_error(fmt::format("{}: {}", operation.name, reply.error()));
    return std::move(*reply);
  }
  /// Only queues the request, and ignores its reply.
  template <typename Request, typename Reply>
  void post_as_root(const op::Operation<Request, Reply>& operation, const Request& request) {
    const std::lock_guard lock(mutex_);
    shards_.call_async(operation, kRootShard, request, {.session = session_, .user = 0},
                       [](auto) {});
  }
  /// Runs the shard's queued tasks one by one, and then advances its clock, until `is_done()`.
  /// Returns false after a minute on that clock.
  bool run_shard_until(const std::function<bool()>& is_done);

  pb::Inode create_file(PolicyId policy, uint32_t owner = 0);
  void set_policy(InodeId inode, PolicyId policy);
  void evict_session();
  /// Returns the result of `function`, whose calls to this object use a second session.
  template <typename Function>
  auto run_in_other_session(Function function) {
    const std::lock_guard lock(mutex_);
    if (other_session_ == 0) other_session_ = shards_.open_session(kRootShard);
    const absl::Cleanup restore_session = [this, session = session_] { session_ = session; };
    session_ = other_session_;
    return function();
  }
  void close_reservations(const std::set<SegmentId>& ids);

  // These read the shard's store.
  pb::Inode get_record(InodeId inode);
  std::vector<Extent> list_extents(InodeId inode);
  pb::Segment get_segment(SegmentId id);
  std::set<SegmentId> list_open_reservations();

  void update_map(const std::function<void(pb::ClusterMap&)>& update);
  /// Replaces every fragment of the closed segments, as a drain does, and deletes the old ones.
  void relocate_segments();
  void release_commit_replies();
  /// Returns `segment` at `progress`, after checking that its fragments are durable and intact.
  pb::Segment apply_progress(pb::Segment segment, const pb::SegmentProgress& progress);

  Result<std::string> call_raw(const op::Descriptor& operation, ShardId shard, std::string body,
                               const CallOptions& options) override;
  void call_raw_async(const op::Descriptor& operation, ShardId shard, std::string body,
                      const CallOptions& options, RawCallback callback) override;
  std::shared_ptr<const ClusterView> get_cluster() const override;
  Result<std::shared_ptr<const ClusterView>> refresh_cluster(Duration) override {
    return get_cluster();
  }
  Result<SessionId> get_session(ShardId, const CallOptions&) override;
  Duration get_remaining(const Lease&) const override { return {}; }
  void set_lease_listener(LeaseListener*) override {}
  void set_signal_handler(std::function<void(ShardId, op::Signal)>) override {}

  /// As under a cache lease, a change of policy alone does not replace the cached record.
  Result<pb::Inode> get_inode(InodeId inode, std::stop_token) override;
  void update_inode(const pb::Inode&, const LeaseReceipt&) override {}

 private:
  Result<std::string> send_request(const op::Descriptor& operation, const std::string& body);
  Result<std::string> commit_write(const std::string& body);
  Result<std::string> get_layout(const std::string& body);
  std::vector<pb::SegmentRecord> list_segments();
  void relocate_fragment(SegmentId segment, const pb::Fragment& fragment);

  rpc::Runtime runtime_{2};
  rpc::Runtime depot_runtime_{4};
  rpc::KeyPair authority_;
  rpc::Credentials credentials_;
  std::vector<std::unique_ptr<FakeDepot>> depots_;
  mutable std::mutex map_mutex_;
  std::shared_ptr<const ClusterView> cluster_;
  std::recursive_mutex mutex_;
  meta::TestShards shards_;
  SessionId session_ = shards_.open_session(kRootShard);
  SessionId other_session_ = 0;
  std::map<InodeId, pb::Inode> cached_records_;
  State state_;
  std::vector<rpc::Task> held_replies_;
  uint64_t file_count_ = 0;
};

}  // namespace exnode::client
