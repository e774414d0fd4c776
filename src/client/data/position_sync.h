#pragma once

#include "client/data/depot_pool.h"

// A position on a depot is what tells older metadata from a change that never happened.
namespace exnode::client {

/// Stores the latest positions of shards that this process has seen on depots. Thread-safe.
class PositionSync {
 public:
  using Callback = std::move_only_function<void(const Status&)>;

  /// Acts as the witness handler of `meta` until it is destroyed.
  PositionSync(MetaClient& meta, DepotPool& depots, rpc::Runtime& runtime);
  PositionSync(const PositionSync&) = delete;
  PositionSync& operator=(const PositionSync&) = delete;
  ~PositionSync();

  /// Calls `done` once each of `segments` is readable from the depots that have stored the position
  /// of `shard`. Fails if an attempt ends after `timeout`, or after `stop_token` has stopped.
  /// `done` must keep this object alive, and may run before the call returns.
  void sync_commit(ShardId shard, std::span<const std::shared_ptr<const pb::Segment>> segments,
                   Duration timeout, const std::stop_token& stop_token, Callback done);

 private:
  struct Quorum {
    std::vector<DepotId> depots;
    uint32_t required_count = 1;
  };
  struct Attempt;
  struct CommitSync;

  void send_position(ShardId shard, std::vector<Quorum> quorums, Duration timeout, Callback done);
  void attempt_commit_sync(std::unique_ptr<CommitSync> sync);
  std::vector<DepotId> select_witnesses(bool is_retry) const;
  bool sync_change(ShardId shard, int attempt_index);

  MetaClient& meta_;
  DepotPool& depots_;
  rpc::Runtime& runtime_;
  const uint32_t first_depot_index_;  ///< Spreads the mounts over the depots.
};

}  // namespace exnode::client
