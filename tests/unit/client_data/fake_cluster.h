#pragma once

#include <functional>
#include <map>
#include <random>
#include <set>

#include "client/file/file_io.h"
#include "client/operations/layout.h"
#include "exnode/extent_map.h"
#include "fake_depot.h"

namespace exnode::client {

inline constexpr PolicyId kMirrorPolicy = 1;  ///< 3 copies.
inline constexpr PolicyId kCodedPolicy = 2;   ///< 4+2.
inline constexpr uint32_t kTestCellSize = 8 * kKiB;
inline constexpr uint64_t kTestStripeSize = 4 * kTestCellSize;
inline constexpr DepotId kTestDepotCount = 8;

std::string generate_bytes(size_t length, uint64_t seed);
std::string join_to_string(const BufferList& buffers);
/// Polls `is_satisfied` for up to 20 seconds.
bool wait_until(const std::function<bool()>& is_satisfied);

/// One shard and its depots. It fails the test if a commit names bytes that are not durable (I2).
class FakeCluster final : public MetaClient, public InodeSource {
 public:
  struct File {
    pb::Inode inode;
    ExtentMap extents;
  };
  struct State {
    std::map<InodeId, File> files;
    std::map<SegmentId, pb::Segment> segments;
    std::set<SegmentId> open_reservations;
    std::map<uint32_t, size_t> call_counts;  ///< By operation ID.
    SessionId session = 1;
    size_t max_layout_extents = 5;
    uint64_t max_commit_length = kEndOfOffsets;  ///< A longer commit fails with kConflict.
    bool are_commit_replies_held = false;
  };

  FakeCluster();
  ~FakeCluster() override;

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

  pb::Inode create_file(PolicyId policy);
  void update_map(const std::function<void(pb::ClusterMap&)>& update);
  /// Moves every closed segment to new allocations and deletes the old ones.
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

  Result<pb::Inode> get_inode(InodeId inode, std::stop_token) override;
  void update_inode(const pb::Inode&, const LeaseReceipt&) override {}

 private:
  Result<pb::ReserveReply> execute(const pb::ReserveRequest& request);
  Result<pb::KeepReservationsReply> execute(const pb::KeepReservationsRequest& request);
  Result<pb::CommitWriteReply> execute(const pb::CommitWriteRequest& request);
  Result<pb::ResizeReply> execute(const pb::ResizeRequest& request);
  Result<pb::GetLayoutReply> execute(const pb::GetLayoutRequest& request);
  Result<pb::Empty> execute(const pb::ReportDamageRequest&) { return pb::Empty(); }

  rpc::Runtime runtime_{2};
  rpc::Runtime depot_runtime_{4};
  rpc::KeyPair authority_;
  rpc::Credentials credentials_;
  std::vector<std::unique_ptr<FakeDepot>> depots_;
  mutable std::mutex map_mutex_;
  std::shared_ptr<const ClusterView> cluster_;
  std::mutex mutex_;
  State state_;
  std::vector<rpc::Task> held_replies_;
  uint64_t last_id_ = 0;
  std::mt19937_64 random_{1};
};

}  // namespace exnode::client
