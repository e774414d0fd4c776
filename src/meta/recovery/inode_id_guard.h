#pragma once

#include "meta/recovery/seen_position_table.h"
#include "protocol/meta_protocol.h"

namespace exnode::meta {

/// A burst of creates issues inode IDs ahead of the clock, which a restored copy would repeat (I1).
/// So before a shard's first create on this node, it skips IDs. It skips fewer if the depots
/// confirm its state; they may still have been down during a burst. Thread-safe.
class InodeIdGuard {
 public:
  InodeIdGuard(const ReplicaSet& replicas, SeenPositionTable& seen_positions)
      : replicas_(replicas), seen_positions_(seen_positions) {}

  /// Fails with kBusy if `request` can create an inode, and `leader` must apply a skip first.
  Status check_request(const pb::MetaRequest& request, ShardLeader& leader);

 private:
  enum class State : uint8_t { kUnchecked, kSkipping, kChecked };
  using States = std::array<std::atomic<State>, meta_protocol::kMaxShardCount>;

  const ReplicaSet& replicas_;
  SeenPositionTable& seen_positions_;
  const std::shared_ptr<States> states_ =
      std::make_shared<States>();  // Proposals may outlive this.
};

}  // namespace exnode::meta
