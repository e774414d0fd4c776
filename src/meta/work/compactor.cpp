#include "meta/work/compactor.h"

#include "exnode/placement.h"
#include "meta/namespace/inode_table.h"
#include "meta/work/repair_planner.h"

namespace exnode::meta {
namespace {

constexpr Duration kInterval = 2s;
constexpr Duration kDefragmentationInterval = 10s;
constexpr size_t kSegmentsPerInterval = 512;
constexpr size_t kMaxRememberedCount = 4096;
constexpr uint64_t kMaxPendingTaskCount = 16384;
constexpr int kSegmentsPerTick = 32;

}  // namespace

void Compactor::note_fragmented_file(const ExnodeFragmented& event) {
  if (fragmented_files_.size() >= kMaxRememberedCount) return;
  auto& [start, end] = fragmented_files_.try_emplace(event.inode, kEndOfOffsets, 0).first->second;
  start = std::min(start, event.offset);
  end = std::max(end, event.offset + event.length);
}

bool Compactor::can_recode_damaged_segment(const Reader& store, SegmentId id) const {
  const auto cluster = context_.get_cluster();
  const auto record = find_segment(store, id);
  if (!record || !assess_segment(*record, *cluster).is_degraded) return false;
  const pb::Policy* policy = cluster->find_policy(record->segment().policy());
  return policy != nullptr && check_placeable(*policy, *cluster, SpaceClass::kRecovery).has_value();
}

void Compactor::note_unrepairable_segment(SegmentId id) {
  if (unrepairable_segments_.size() < kMaxRememberedCount &&
      can_recode_damaged_segment(*context_.get_snapshot(), id) &&
      unrepairable_segments_.insert(id).second) {
    due_segments_.push_front(id);
  }
}

void Compactor::tick(uint64_t pending_task_count) {
  if (pending_task_count >= kMaxPendingTaskCount || !due_files_.empty()) return propose_tasks();
  const TimePoint now = context_.get_time();
  if (now >= next_interval_time_ && due_segments_.empty()) start_interval();
  if (now >= next_defragmentation_time_) {
    next_defragmentation_time_ = now + kDefragmentationInterval;
    due_files_.swap(fragmented_files_);
  }
  for (int count = 0; count < kSegmentsPerTick && !due_segments_.empty(); ++count) {
    if (due_files_.size() >= kMaxRememberedCount) break;
    add_segment_files(*context_.get_snapshot(), due_segments_.front());
    due_segments_.pop_front();
  }
  propose_tasks();
}

void Compactor::start_interval() {
  next_interval_time_ = context_.get_time() + kInterval;
  due_segments_.assign(waiting_segments_.begin(), waiting_segments_.end());
  waiting_segments_.clear();
  if (!has_sparse_segments_ && unrepairable_segments_.empty()) return;
  const auto snapshot = context_.get_snapshot();
  absl::erase_if(unrepairable_segments_,
                 [&](SegmentId id) { return !can_recode_damaged_segment(*snapshot, id); });
  const SegmentId start = std::exchange(cursor_, 0);
  scan_sparse_segments(*snapshot, start, [&](SegmentId id) {
    waiting_segments_.push_back(id);
    if (waiting_segments_.size() == kSegmentsPerInterval) cursor_ = id + 1;
    return cursor_ == 0;
  });
  has_sparse_segments_ = start != 0 || !waiting_segments_.empty();
}

void Compactor::add_segment_files(const Reader& store, SegmentId id) {
  const auto record = find_segment(store, id);
  if (!record || record->live_bytes() == 0) return;
  const bool is_unrepairable = unrepairable_segments_.contains(id);
  if (record->segment().is_staged() && !is_unrepairable) return;
  for (const InodeId inode_id : list_segment_inodes(store, *record)) {
    const auto inode = find_inode(store, inode_id);
    if (inode && (is_unrepairable || is_in_policy_layout(record->segment(), inode->policy()))) {
      due_files_[inode_id] = {0, kEndOfOffsets};
    }
  }
}

void Compactor::propose_tasks() {
  if (due_files_.empty() || std::exchange(is_proposal_pending_, true)) return;
  pb::AddRewriteTasksRequest request;
  while (!due_files_.empty() && request.files_size() < op::kMaxInodesPerCommand) {
    const auto entry = due_files_.extract(due_files_.begin());
    pb::AddRewriteTasksRequest::File& file = *request.add_files();
    file.set_inode(entry.key());
    file.set_start(entry.mapped().first);
    file.set_end(entry.mapped().second);
  }
  context_.propose(op::kAddRewriteTasks, request, pb::PRIORITY_MIGRATION,
                   [this, request](const Result<pb::Empty>& reply) {
                     is_proposal_pending_ = false;
                     if (reply) return propose_tasks();
                     for (const auto& file : request.files())
                       due_files_[file.inode()] = {0, kEndOfOffsets};
                   });
}

}  // namespace exnode::meta
