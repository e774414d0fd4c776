#pragma once

#include <deque>

#include "meta/layout/internal_operations.h"
#include "meta/layout/keys.h"
#include "meta/leader_service.h"

namespace exnode::meta {

/// Deletes a small exnode at once, and queues a large one for kPurgeExnodes.
void delete_exnode(CommandContext& context, const pb::Inode& inode);
/// Unmaps the first part of a trim that a truncation has started, and queues it for kTrimExnodes.
void queue_truncated_exnode(CommandContext& context, InodeId inode);

Result<pb::CollectGarbageReply> trim_exnodes(CommandContext& context,
                                             const pb::CollectGarbageRequest& request);
Result<pb::CollectGarbageReply> purge_exnodes(CommandContext& context,
                                              const pb::CollectGarbageRequest& request);
Result<pb::CollectGarbageReply> drop_segments(CommandContext& context,
                                              const pb::CollectGarbageRequest& request);
Result<pb::CollectGarbageReply> release_held_allocations(CommandContext& context,
                                                         const pb::CollectGarbageRequest& request);

/// Proposes the bounded commands that purge deleted and truncated exnodes, that drop dead segments
/// after a grace period in which readers with a stale exnode can finish, and that release
/// allocations whose hold has ended.
class GarbageService : public LeaderService {
 public:
  explicit GarbageService(LeaderContext& context) : context_(context) {}

  void tick() override;
  void handle_event(const std::any& event) override;

 private:
  /// The leader's window on a replicated queue whose keys only ascend.
  struct Queue {
    struct Entry {
      uint64_t log_index;
      uint64_t id;
      TimePoint discovery_time;
    };
    LayoutTable table;
    op::Operation<pb::CollectGarbageRequest, pb::CollectGarbageReply> operation;
    bool has_grace_period;
    std::deque<Entry> entries;
    std::pair<uint64_t, uint64_t> cursor;  ///< The first key that has not been read.
    bool has_unread_entries = true;
    bool is_proposing = false;
  };

  void read_entries(Queue& queue);
  void propose_batch(Queue& queue);

  LeaderContext& context_;
  std::array<Queue, 4> queues_{{{LayoutTable::kTruncatedExnodes, op::kTrimExnodes, false},
                                {LayoutTable::kDeletedExnodes, op::kPurgeExnodes, false},
                                {LayoutTable::kDeadSegments, op::kDropSegments, true},
                                {LayoutTable::kHeldAllocations, op::kReleaseHeld, false}}};
};

}  // namespace exnode::meta
