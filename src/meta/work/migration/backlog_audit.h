#pragma once

#include <set>

#include "meta/work/migration/queue_planner.h"

namespace exnode::meta {

/// Counts what a shard's tasks have yet to copy, by reading their files in bounded steps. The
/// queues' own counters miss deletions, truncations, overwrites and duplicate tasks until a planner
/// reaches those tasks, which it never does in a paused or unplaceable queue.
class BacklogAudit {
 public:
  struct Totals {
    uint64_t file_count = 0;
    uint64_t byte_count = 0;
  };
  /// Receives a task whose file is deleted or has another policy than its queue.
  using StaleTaskHandler = absl::FunctionRef<void(QueueId, InodeId, const pb::Task&)>;

  /// Returns the queues to audit.
  using QueueLister = absl::FunctionRef<std::vector<const QueuePlanner*>()>;

  explicit BacklogAudit(LeaderContext& context) : context_(context) {}

  void note_queue_change(const pb::WorkQueue& old_queue, const pb::WorkQueue& new_queue);
  /// Takes a step, unless the queues change faster than the audit reads them.
  void tick(QueueLister list_planners, StaleTaskHandler handle_stale_task);
  /// Returns the last audit's result plus the tasks added since it began. That is an upper bound,
  /// because a file's non-conforming bytes only shrink (I3).
  std::optional<Totals> get_upper_bound() const { return upper_bound_; }

 private:
  /// The file whose extents are being counted.
  struct File {
    InodeId inode = 0;
    PolicyId policy = 0;
    uint64_t offset = 0;
    uint64_t end = 0;
    uint64_t migration_bytes = 0;
    uint64_t rewrite_bytes = 0;
  };
  struct Scan {
    TimePoint start_time;
    std::map<QueueId, pb::WorkQueue> queues;
    /// The tasks from each queue's cursor on that this tick has read, the next one last.
    std::map<QueueId, std::vector<std::pair<InodeId, pb::Task>>> loaded_tasks;
    std::set<std::pair<InodeId, QueueId>> cursors;  ///< Merges the queues in inode order.
    std::optional<File> file;
    Totals totals;
  };

  void start_scan(const std::vector<const QueuePlanner*>& planners);
  /// Removes the first cursor, and returns the task at its position, if any.
  std::optional<pb::Task> advance_cursor(const Reader& store);
  /// Both deduct their store reads from `budget`.
  void start_file(const Reader& store, StaleTaskHandler handle_stale_task, int& budget);
  void continue_file(const Reader& store, int& budget);

  LeaderContext& context_;
  std::optional<Scan> scan_;
  TimePoint next_scan_time_;
  std::optional<Totals> upper_bound_;
  uint64_t changed_task_count_ = 0;  ///< Added or erased since the last tick.
};

}  // namespace exnode::meta
