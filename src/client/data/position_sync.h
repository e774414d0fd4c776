#pragma once

#include "client/data/depot_pool.h"

// A position on a depot is what tells older metadata from a change that never happened.
namespace exnode::client {

/// Stores the latest positions of shards that this process has seen on depots. Thread-safe.
class PositionSync {
 public:
  using Callback = std::move_only_function<void(const Status&)>;

  PositionSync(MetaClient& meta, DepotPool& depots, rpc::Runtime& runtime)
      : meta_(meta), depots_(depots), runtime_(runtime) {}

  /// For a commit that `shard` has just applied. Calls `done` once the shard has confirmed it, and
  /// each of `segments` is readable from the depots that have stored the shard's position. Fails if
  /// an attempt at the depots ends after `timeout`, or after `stop_token` has stopped.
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

  MetaClient& meta_;
  DepotPool& depots_;
  rpc::Runtime& runtime_;
};

}  // namespace exnode::client
