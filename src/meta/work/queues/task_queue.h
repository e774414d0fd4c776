#pragma once

#include <limits>
#include <map>

#include "meta/context.h"
#include "meta/work/keys.h"
#include "meta/work/operations.h"
#include "meta/work/queues/task_table.h"
#include "proto/segment_swap.pb.h"

namespace exnode::meta {

using JobId = uint32_t;
/// A QueueKind in the high half; a job or policy ID in the low half. One queue has one policy, so a
/// policy that cannot be placed delays no other.
using QueueId = uint64_t;

enum class QueueKind : uint32_t {
  kJob = 1,
  kPolicy = 2,   ///< Files whose policy changed outside a job.
  kStaged = 3,   ///< Files with staged bytes, which are coded once they cool.
  kRewrite = 4,  ///< Files to compact, defragment or move off a segment that cannot be repaired.
};

inline constexpr InodeId kNoInode = std::numeric_limits<InodeId>::max();

/// Adds `inode` to the unreadable inodes of a queue or job, unless that list is full.
template <typename Record>
void list_unreadable_inode(Record& record, InodeId inode) {
  constexpr int kMaxListedInodes = 16;
  if (record.unreadable_inodes_size() < kMaxListedInodes) record.add_unreadable_inodes(inode);
}

constexpr QueueId make_queue_id(QueueKind kind, uint32_t job_or_policy) {
  return uint64_t{static_cast<uint32_t>(kind)} << 32 | job_or_policy;
}
constexpr QueueId make_job_queue_id(JobId job) { return make_queue_id(QueueKind::kJob, job); }
constexpr QueueKind get_queue_kind(QueueId queue) { return static_cast<QueueKind>(queue >> 32); }

inline uint64_t get_length(const pb::FifoRange& fifo) { return fifo.tail() - fifo.head(); }

/// The event for every change of a queue record.
struct QueueChanged {
  pb::WorkQueue queue;
  InodeId first_added_inode = kNoInode;
  bool is_erased = false;
};

/// Returns true if the record of `queue` has no further use.
bool is_obsolete(const pb::WorkQueue& queue);

std::optional<pb::WorkQueue> find_queue(const Reader& store, QueueId id);
std::vector<pb::WorkQueue> list_queues(const Reader& store);

/// Edits queues within one command, and writes each queue record once, in flush.
class QueueEditor {
 public:
  explicit QueueEditor(CommandContext& context) : context_(context) {}

  /// Returns null if the queue does not exist. The record is written whether or not it is changed.
  pb::WorkQueue* edit_queue(QueueId id);
  pb::WorkQueue& create_queue(QueueId id, PolicyId policy);
  TaskEditor& get_tasks() { return tasks_; }
  /// Adds [start, end) to the task of `inode`, in a queue of the inode's policy.
  void add_task(QueueId id, const pb::Inode& inode, uint64_t start, uint64_t end);
  /// Also erases the records of obsolete queues.
  void flush();

 private:
  CommandContext& context_;
  std::map<QueueId, QueueChanged> edits_;
  TaskEditor tasks_{context_.store};
};

Result<pb::InodeBatch> complete_tasks(CommandContext& context,
                                      const pb::CompleteTasksRequest& request);
Result<pb::SwapReply> swap_claim(CommandContext& context, const pb::SwapClaimRequest& request);
Result<pb::SwapSegmentReply> swap_segment(CommandContext& context,
                                          const pb::SwapSegmentRequest& request);
Result<pb::Empty> add_rewrite_tasks(CommandContext& context,
                                    const pb::AddRewriteTasksRequest& request);

/// Implements Hooks::on_bytes_staged.
void add_staged_task(CommandContext& context, const pb::Inode& inode, uint64_t offset,
                     uint64_t length);

}  // namespace exnode::meta
