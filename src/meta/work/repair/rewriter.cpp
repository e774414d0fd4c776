#include "meta/work/repair/rewriter.h"

#include "exnode/placement.h"
#include "exnode/repair_space.h"
#include "meta/work/repair/repair_planner.h"

namespace exnode::meta {
namespace {

constexpr Duration kCheckInterval = 2s;
constexpr Duration kDefragmentationInterval = 10s;
constexpr size_t kMaxRememberedCount = 4096;
constexpr uint64_t kMaxPendingTaskCount = 16384;
constexpr int kSegmentsPerTick = 32;

}  // namespace

void Rewriter::note_fragmented_file(const ExnodeFragmented& event) {
  if (fragmented_files_.size() >= kMaxRememberedCount) return;
  auto& [start, end] = fragmented_files_.try_emplace(event.inode, kEndOfOffsets, 0).first->second;
  start = std::min(start, event.offset);
  end = std::max(end, event.offset + event.length);
}

bool Rewriter::can_recode_damaged_segment(const Reader& store, SegmentId id) const {
  const auto cluster = context_.get_cluster();
  const auto record = find_segment(store, id);
  const SegmentHealth health = record ? assess_segment(*record, *cluster) : SegmentHealth();
  if (!health.needs_rebuild) return false;
  const pb::Policy* policy = cluster->find_policy(record->segment().policy());
  // As for a rebuild, only an urgent rewrite may take the space that users' writes need.
  const bool is_urgent = is_endangered(health) || record->damaged_fragments() != 0;
  return policy != nullptr &&
         check_placeable(*policy, *cluster,
                         is_urgent ? SpaceClass::kRecovery : SpaceClass::kMigration);
}

void Rewriter::note_unrepairable_segment(SegmentId id) {
  if (!can_recode_damaged_segment(*context_.get_snapshot(), id)) return;
  if (unrepairable_segments_.size() < kMaxRememberedCount) unrepairable_segments_.insert(id);
  // A change of a file's policy drops its task, so each failure adds the tasks again.
  if (unrepairable_segments_.contains(id) && std::ranges::count(due_segments_, id) == 0) {
    due_segments_.push_front(id);
  }
}

void Rewriter::tick(uint64_t pending_task_count) {
  if (pending_task_count >= kMaxPendingTaskCount || !due_files_.empty()) return propose_tasks();
  const TimePoint now = context_.get_time();
  if (now >= next_check_time_ && due_segments_.empty()) forget_repaired_segments();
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

void Rewriter::forget_repaired_segments() {
  next_check_time_ = context_.get_time() + kCheckInterval;
  absl::erase_if(unrepairable_segments_, [&](SegmentId id) {
    return !can_recode_damaged_segment(*context_.get_snapshot(), id);
  });
}

void Rewriter::add_segment_files(const Reader& store, SegmentId id) {
  const auto record = find_segment(store, id);
  if (!record || record->live_bytes() == 0) return;
  for (const InodeId inode : list_segment_inodes(store, *record)) {
    due_files_[inode] = {0, kEndOfOffsets};
  }
}

void Rewriter::propose_tasks() {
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
