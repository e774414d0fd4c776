#include "meta/work/migration/backlog_audit.h"

#include "meta/layout/exnode_table.h"
#include "meta/layout/segment_table.h"
#include "meta/namespace/inode_table.h"

namespace exnode::meta {
namespace {

/// A small file takes four store reads.
constexpr int kReadsPerTick = 2048;
constexpr int kContendedReadsPerTick = 512;
constexpr size_t kTasksPerLoad = 64;
/// More changes in one tick suspend the audit for kMinScanPause.
constexpr uint64_t kMaxChangedTaskCount = 256;
constexpr Duration kMinScanPause = 500ms;
/// A scan is followed by a pause of its own duration, up to this.
constexpr Duration kMaxScanPause = 60s;

}  // namespace

void BacklogAudit::note_queue_change(const pb::WorkQueue& old_queue,
                                     const pb::WorkQueue& new_queue) {
  const uint64_t old_count = old_queue.task_count();
  const uint64_t new_count = new_queue.task_count();
  if (get_queue_kind(new_queue.id()) == QueueKind::kStaged) return;
  changed_task_count_ += std::max(old_count, new_count) - std::min(old_count, new_count);
  if (new_count <= old_count) return;
  const auto add_tasks = [&](Totals& totals) {
    totals.file_count += new_count - old_count;
    totals.byte_count +=
        new_queue.task_bytes() - std::min(new_queue.task_bytes(), old_queue.task_bytes());
  };
  if (upper_bound_) add_tasks(*upper_bound_);
  if (scan_) add_tasks(scan_->totals);
}

void BacklogAudit::tick(QueueLister list_planners, StaleTaskHandler handle_stale_task) {
  const TimePoint now = context_.get_time();
  if (std::exchange(changed_task_count_, 0) > kMaxChangedTaskCount) {
    next_scan_time_ = std::max(next_scan_time_, now + kMinScanPause);
  }
  if (now < next_scan_time_) return;
  if (!scan_) start_scan(list_planners());
  if (!scan_) return;
  const auto store = context_.get_snapshot();
  scan_->loaded_tasks.clear();
  int budget = context_.has_foreground() ? kContendedReadsPerTick : kReadsPerTick;
  while (scan_->file || !scan_->cursors.empty()) {
    if (budget <= 0) return;
    scan_->file ? continue_file(*store, budget) : start_file(*store, handle_stale_task, budget);
  }
  upper_bound_ = scan_->totals;
  next_scan_time_ = now + std::clamp(now - scan_->start_time, kMinScanPause, kMaxScanPause);
  scan_.reset();
}

void BacklogAudit::start_scan(const std::vector<const QueuePlanner*>& planners) {
  if (planners.empty()) return;
  scan_ = Scan{.start_time = context_.get_time()};
  for (const QueuePlanner* planner : planners) {
    const pb::WorkQueue& queue = planner->get_queue();
    scan_->queues[queue.id()] = queue;
    // A seek from inode 0 would pass the tombstones of all finished tasks.
    scan_->cursors.emplace(planner->get_first_inode(), queue.id());
  }
}

std::optional<pb::Task> BacklogAudit::advance_cursor(const Reader& store) {
  const auto [inode, queue] = scan_->cursors.extract(scan_->cursors.begin()).value();
  auto& tasks = scan_->loaded_tasks[queue];
  if (tasks.size() < 2) {
    tasks.clear();
    TaskReader(store, scan_->queues.at(queue))
        .scan_tasks(inode, [&](InodeId id, const pb::Task& task) {
          tasks.emplace_back(id, task);
          return tasks.size() < kTasksPerLoad;
        });
    std::ranges::reverse(tasks);
  }
  std::optional<pb::Task> task;
  if (!tasks.empty() && tasks.back().first == inode) {
    task = std::move(tasks.back().second);
    tasks.pop_back();
  }
  if (!tasks.empty()) scan_->cursors.emplace(tasks.back().first, queue);
  return task;
}

void BacklogAudit::start_file(const Reader& store, StaleTaskHandler handle_stale_task,
                              int& budget) {
  File file{.inode = scan_->cursors.begin()->first};
  const auto inode = find_inode(store, file.inode);
  for (--budget; !scan_->cursors.empty() && scan_->cursors.begin()->first == file.inode; --budget) {
    const QueueId queue = scan_->cursors.begin()->second;
    const auto task = advance_cursor(store);
    if (!task) continue;
    if (!inode || inode->policy() != scan_->queues.at(queue).policy()) {
      handle_stale_task(queue, file.inode, *task);
    } else if (get_queue_kind(queue) == QueueKind::kRewrite) {
      file.rewrite_bytes = std::min(task->counted_bytes(), inode->mapped_bytes());
    } else if (get_queue_kind(queue) != QueueKind::kStaged) {
      file.policy = inode->policy();
      file.end = std::max(file.end, task->end());
    }
  }
  if (file.end > 0 || file.rewrite_bytes > 0) scan_->file = file;
}

void BacklogAudit::continue_file(const Reader& store, int& budget) {
  File& file = *scan_->file;
  const uint64_t begin = std::exchange(file.offset, file.end);
  --budget;
  if (begin < file.end) {
    scan_extents(store, file.inode, begin, file.end, [&](const Extent& extent) {
      const pb::SegmentRecord record = find_segment(store, extent.segment).value();
      if (!is_in_policy_layout(record.segment(), file.policy))
        file.migration_bytes += extent.length;
      if (--budget <= 0) file.offset = extent.get_end();
      return budget > 0;
    });
  }
  if (file.offset < file.end) return;
  if (const uint64_t byte_count = std::max(file.migration_bytes, file.rewrite_bytes)) {
    ++scan_->totals.file_count;
    scan_->totals.byte_count += byte_count;
  }
  scan_->file.reset();
}

}  // namespace exnode::meta
