#include "meta/layout/garbage_collection.h"

#include <sys/stat.h>

#include "meta/layout/exnode_table.h"
#include "meta/layout/exnode_trim.h"
#include "meta/layout/release_holds.h"
#include "meta/layout/segment_editor.h"
#include "meta/snapshots/file_versions.h"

namespace exnode::meta {
namespace {

constexpr size_t kPurgePageLimit = 16;
constexpr size_t kExnodesPerPurge = 4;
constexpr int kBatchSize = 64;
constexpr size_t kAllocationsPerRelease = 512;
constexpr size_t kWindowSize = 32768;
constexpr Duration kMaxGracePeriod = 2s;

/// Returns true if the exnode is gone.
bool purge_pages(CommandContext& context, InodeId inode, size_t page_limit) {
  SegmentEditor segments(context);
  ExnodeEditor exnode(context.store, inode);
  const uint64_t start =
      exnode.unmap_backward(0, kEndOfOffsets, page_limit,
                            [&](const Extent& removed) { segments.remove_reference(removed); });
  exnode.flush();
  segments.flush();
  return start == 0;
}

void queue_exnode(CommandContext& context, LayoutTable table, InodeId inode) {
  context.store.put(make_layout_key(table, context.index, inode), {});
  context.events.emplace_back(GarbageQueued{});
}

/// `run_step` returns true once it has finished an exnode.
pb::CollectGarbageReply process_exnodes(CommandContext& context, LayoutTable table,
                                        const pb::CollectGarbageRequest& request,
                                        absl::FunctionRef<bool(InodeId)> run_step) {
  pb::CollectGarbageReply reply;
  for (const auto& entry : request.entries()) {
    const Key key = make_layout_key(table, entry.log_index(), entry.id());
    if (context.store.get(key)) {
      if (!run_step(entry.id())) break;
      context.store.erase(key);
    }
    reply.set_finished_count(reply.finished_count() + 1);
    if (reply.finished_count() == kExnodesPerPurge) break;
  }
  return reply;
}

}  // namespace

void delete_exnode(CommandContext& context, const pb::Inode& inode) {
  if (!S_ISREG(inode.mode())) return;
  if (!try_trim_deleted_file(context, inode)) {
    preserve_deleted_file(context, inode);
    if (inode.mapped_bytes() == 0 || purge_pages(context, inode.id(), 1)) return;
  }
  queue_exnode(context, LayoutTable::kDeletedExnodes, inode.id());
}

void queue_truncated_exnode(CommandContext& context, InodeId inode) {
  if (!advance_trim(context, inode)) queue_exnode(context, LayoutTable::kTruncatedExnodes, inode);
}

Result<pb::CollectGarbageReply> trim_exnodes(CommandContext& context,
                                             const pb::CollectGarbageRequest& request) {
  return process_exnodes(context, LayoutTable::kTruncatedExnodes, request,
                         [&](InodeId inode) { return advance_trim(context, inode); });
}

Result<pb::CollectGarbageReply> purge_exnodes(CommandContext& context,
                                              const pb::CollectGarbageRequest& request) {
  return process_exnodes(context, LayoutTable::kDeletedExnodes, request, [&](InodeId inode) {
    // A deletion before kTrimFormatVersion has already passed all extents to the snapshots.
    return has_trim(context.store, inode) ? advance_trim(context, inode)
                                          : purge_pages(context, inode, kPurgePageLimit);
  });
}

Result<pb::CollectGarbageReply> drop_segments(CommandContext& context,
                                              const pb::CollectGarbageRequest& request) {
  SegmentEditor segments(context);
  for (const auto& entry : request.entries()) {
    const Key key = make_layout_key(LayoutTable::kDeadSegments, entry.log_index(), entry.id());
    if (!context.store.get(key)) continue;
    segments.drop_segment(entry.id());
    context.store.erase(key);
  }
  segments.flush();
  pb::CollectGarbageReply reply;
  reply.set_finished_count(request.entries_size());
  return reply;
}

Result<pb::CollectGarbageReply> release_held_allocations(CommandContext& context,
                                                         const pb::CollectGarbageRequest& request) {
  AllocationEditor allocations(context);
  pb::CollectGarbageReply reply;
  size_t allocation_count = 0;
  for (const auto& entry : request.entries()) {
    if (allocation_count >= kAllocationsPerRelease ||
        is_release_held(context.store, entry.log_index()))
      break;
    allocation_count += allocations.release_held(entry.log_index(), entry.id());
    reply.set_finished_count(reply.finished_count() + 1);
  }
  allocations.flush();
  return reply;
}

void GarbageService::tick() {
  for (Queue& queue : queues_) {
    read_entries(queue);
    propose_batch(queue);
  }
}

void GarbageService::handle_event(const std::any& /*event*/) {
  for (Queue& queue : queues_) queue.has_unread_entries = true;
}

void GarbageService::read_entries(Queue& queue) {
  if (!queue.has_unread_entries || queue.entries.size() >= kWindowSize) return;
  const TimePoint now = context_.get_time();
  context_.get_snapshot()->scan(
      make_layout_key(queue.table),
      make_layout_key(queue.table, queue.cursor.first, queue.cursor.second),
      [&](std::string_view key, std::string_view) {
        const auto& entry =
            queue.entries.emplace_back(get_key_number(key, 0), get_key_number(key, 1), now);
        queue.cursor = {entry.log_index, entry.id + 1};
        return queue.entries.size() < kWindowSize;
      });
  queue.has_unread_entries = queue.entries.size() >= kWindowSize;
}

void GarbageService::propose_batch(Queue& queue) {
  if (queue.is_proposing || queue.entries.empty()) return;
  if (queue.table == LayoutTable::kHeldAllocations &&
      is_release_held(*context_.get_snapshot(), queue.entries.front().log_index)) {
    return;
  }
  const Duration grace_period =
      queue.has_grace_period
          ? std::min(context_.get_cluster()->get_lease_period() / 10, kMaxGracePeriod)
          : Duration::zero();
  const TimePoint now = context_.get_time();
  pb::CollectGarbageRequest command;
  for (const Queue::Entry& entry : queue.entries) {
    if (now - entry.discovery_time < grace_period || command.entries_size() == kBatchSize) break;
    auto& added = *command.add_entries();
    added.set_log_index(entry.log_index);
    added.set_id(entry.id);
  }
  if (command.entries().empty()) return;
  queue.is_proposing = true;
  // A writer may be waiting for the end of a truncation.
  const pb::Priority priority =
      queue.table == LayoutTable::kTruncatedExnodes ? pb::PRIORITY_FOREGROUND : pb::PRIORITY_REPAIR;
  context_.propose(
      queue.operation, command, priority, [this, &queue](Result<pb::CollectGarbageReply> reply) {
        queue.is_proposing = false;
        if (!reply) return;
        queue.entries.erase(queue.entries.begin(), queue.entries.begin() + reply->finished_count());
        propose_batch(queue);
      });
}

}  // namespace exnode::meta
