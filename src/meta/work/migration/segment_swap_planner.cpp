#include "meta/work/migration/segment_swap_planner.h"

#include <thread>

#include "exnode/space.h"
#include "meta/layout/exnode_table.h"
#include "meta/layout/prepared_swaps.h"
#include "meta/namespace/inode_reader.h"
#include "meta/namespace/inode_table.h"
#include "meta/work/jobs/job_discovery.h"
#include "meta/work/operations.h"
#include "meta/work/queues/job_admission.h"
#include "meta/work/queues/task_table.h"

namespace exnode::meta {
namespace {

/// A swap copies the dead bytes too, so at most one in this many may be dead.
constexpr uint64_t kDeadByteDivisor = 8;
/// Bounds the store reads that list a segment's files, at 33 or more each.
constexpr uint32_t kMaxInodeListCount = 8192;
/// A waiting file takes about 50 bytes of memory. Above the first limit a queue offers no further
/// files. Above the second, which applies to the whole shard, files are swapped one by one.
constexpr size_t kMaxQueueFileCount = 262144;
constexpr size_t kMaxShardFileCount = 1048576;
constexpr size_t kMaxRejectedCount = 65536;
constexpr int kMaxFailureCount = 3;
/// A queue with fewer tasks than this fraction of the smallest packed segment waits for no segment,
/// so that a change of a few files is not delayed.
constexpr size_t kMinTaskDivisor = 8;
/// Of the candidates between their preparation and their claim.
constexpr ptrdiff_t kMaxPreparedCount = 8;
/// The store reads of one check_segments call, which take about 1 ms.
constexpr int kReadBudget = 2048;
/// A request's thread that shares the core waits for at most this many files, about 0.1 ms.
constexpr size_t kFilesPerYield = 128;
constexpr int kMaxCheckedExtentCount = 1024;
/// Outside a recursive job, a segment waits this long for its next task.
constexpr Duration kTaskTimeout = 1s;

/// Returns a value that changes whenever an inode is added to the list of `record`.
std::pair<uint32_t, int> get_list_position(const pb::SegmentRecord& record) {
  return {record.inode_list_count(), record.recent_inodes_size()};
}

struct SegmentUse {
  bool has_extent_inside = false;
  bool has_extent_outside = false;
};

/// Both members are true for a file with too many extents.
SegmentUse find_segment_use(const Reader& store, InodeId inode, SegmentId segment, int& budget) {
  SegmentUse use;
  int extent_count = 0;
  scan_extents(store, inode, 0, kEndOfOffsets, [&](const Extent& extent) {
    (extent.segment == segment ? use.has_extent_inside : use.has_extent_outside) = true;
    if (++extent_count > kMaxCheckedExtentCount) use = {true, true};
    return !use.has_extent_inside || !use.has_extent_outside;
  });
  budget -= 1 + extent_count / 16;
  return use;
}

}  // namespace

void SegmentSwapPlanner::update_queue(const pb::WorkQueue& queue, InodeId first_added_inode) {
  queue_ = queue;
  if (first_added_inode != kNoInode) last_added_inode_ = first_added_inode;
}

bool SegmentSwapPlanner::is_enabled() const {
  const QueueKind kind = get_queue_kind(queue_.id());
  return (kind == QueueKind::kJob || kind == QueueKind::kPolicy) && queue_.task_count() > 0 &&
         queue_.state() != pb::WorkQueue::STATE_CANCELLED && !is_paused(queue_);
}

bool SegmentSwapPlanner::is_swappable(const pb::SegmentRecord& record) const {
  const uint64_t length = record.segment().length();
  const auto cluster = context_.get_cluster();
  const pb::Policy* policy = cluster->find_policy(queue_.policy());
  // A limited order lasts at most a second, and the job's scan is no further ahead than that.
  const uint64_t limit = queue_.spec().bandwidth_limit();
  return policy != nullptr && !record.is_open() &&
         (limit == 0 || length <= limit / cluster->get_shard_count()) &&
         !is_in_policy_layout(record.segment(), queue_.policy()) &&
         record.live_bytes() >= length - length / kDeadByteDivisor &&
         length <= get_max_segment_length(*policy, *cluster);
}

bool SegmentSwapPlanner::offer_segment(const Reader& store, const pb::SegmentRecord& record) {
  const SegmentId id = record.segment().id();
  if (candidates_.contains(id)) return true;
  const size_t min_file_count = context_.get_min_packed_file_count();
  if (!is_enabled() || queue_.task_count() < min_file_count / kMinTaskDivisor ||
      rejected_segments_.contains(id) || shared_.waiting_file_count >= kMaxShardFileCount ||
      record.inode_list_count() > kMaxInodeListCount ||
      (record.inode_list_count() == 0 &&
       std::cmp_less(record.recent_inodes_size(), min_file_count)) ||
      !is_swappable(record) || get_format_version(store) < op::kSwapSegment.format_version) {
    return false;
  }
  const std::vector<InodeId> inodes = list_segment_inodes(store, record);
  if (inodes.size() < min_file_count) return false;
  Candidate& candidate = candidates_[id];
  candidate.progress_time = context_.get_time();
  candidate.length = record.segment().length();
  candidate.list_position = get_list_position(record);
  candidate.files.reserve(inodes.size());
  for (const InodeId inode : inodes) {
    candidate.files.push_back({inode});
    ++waiting_inodes_[inode];
  }
  shared_.waiting_file_count += inodes.size();
  return true;
}

bool SegmentSwapPlanner::is_full() const { return waiting_inodes_.size() >= kMaxQueueFileCount; }

bool SegmentSwapPlanner::expects_task(const Candidate& candidate, InodeId inode) const {
  if (queue_.spec().is_recursive()) return is_discovering(queue_);
  // A rule's pass and a job's roots add tasks in inode order.
  return last_added_inode_ < inode && context_.get_time() < candidate.progress_time + kTaskTimeout;
}

bool SegmentSwapPlanner::collect_tasks(const Reader& store, SegmentId id, Candidate& candidate,
                                       int& budget) {
  TaskReader tasks(store, queue_);
  for (; candidate.checked_count < candidate.files.size(); ++candidate.checked_count) {
    if (--budget <= 0) return true;
    File& file = candidate.files[candidate.checked_count];
    if (const auto task = tasks.find_task(file.inode)) {
      file.generation = task->generation();
    } else if (find_inode(store, file.inode) &&
               find_segment_use(store, file.inode, id, budget).has_extent_inside) {
      candidate.next_check_time = context_.get_time() + kTickInterval / 2;
      return expects_task(candidate, file.inode);
    }
    if (candidate.checked_count % kFilesPerYield == 0)
      candidate.progress_time = context_.get_time();
  }
  candidate.stage = Stage::kCollected;
  return true;
}

bool SegmentSwapPlanner::validate_files(const Reader& store, SegmentId id, Candidate& candidate,
                                        int& budget) const {
  if (candidate.checked_count == 0) {
    // A snapshot may have added a reference between the listing and the preparation.
    const auto record = find_segment(store, id);
    if (!record || get_list_position(*record) != candidate.list_position) return false;
  }
  InodeReader inodes(store);
  for (; candidate.checked_count < candidate.files.size(); ++candidate.checked_count) {
    if (--budget <= 0) return true;
    if (candidate.checked_count % kFilesPerYield == 0) std::this_thread::yield();
    File& file = candidate.files[candidate.checked_count];
    const pb::Inode* inode = inodes.find_inode(file.inode);
    if (inode == nullptr) continue;
    const SegmentUse use = find_segment_use(store, file.inode, id, budget);
    if (use.has_extent_inside && (file.generation == 0 || inode->policy() != queue_.policy()))
      return false;
    file.is_contained = use.has_extent_inside && !use.has_extent_outside;
  }
  candidate.stage = Stage::kReady;
  return true;
}

void SegmentSwapPlanner::propose_preparation(SegmentId id, Candidate& candidate) {
  candidate.stage = Stage::kPreparing;
  pb::PreparedSwap request;
  request.set_segment(id);
  request.set_policy(queue_.policy());
  request.set_first_inode(candidate.files.front().inode);
  request.set_last_inode(candidate.files.back().inode);
  context_.propose(op::kPrepareSegmentSwap, request, pb::PRIORITY_MIGRATION,
                   [this, id, &candidate](const Result<pb::PreparedSwap>& reply) {
                     shared_.request_dispatch();
                     // An earlier preparation is reused, but ignores the inodes outside its range.
                     if (!reply || reply->first_inode() > candidate.files.front().inode ||
                         reply->last_inode() < candidate.files.back().inode) {
                       return reject_segment(id);
                     }
                     candidate.stage = Stage::kValidating;
                     candidate.checked_count = 0;
                     candidate.prepared_swap = reply->id();
                   });
}

bool SegmentSwapPlanner::check_segments() {
  if (candidates_.empty()) return false;
  const auto store = context_.get_snapshot();
  const TimePoint now = context_.get_time();
  auto prepared_count = std::ranges::count_if(candidates_, [](const auto& entry) {
    return entry.second.stage >= Stage::kPreparing && entry.second.stage <= Stage::kReady;
  });
  const size_t old_count = candidates_.size();
  bool has_new_order = false;
  int budget = kReadBudget;
  for (auto entry = candidates_.begin(); entry != candidates_.end() && budget > 0;) {
    auto& [id, candidate] = *entry++;
    if (candidate.stage == Stage::kPreparing || candidate.stage == Stage::kClaimed) continue;
    if (!is_enabled()) {
      erase_candidate(id);
      continue;
    }
    bool is_qualified = true;
    if (candidate.stage == Stage::kValidating) {
      is_qualified = validate_files(*store, id, candidate, budget);
      has_new_order |= candidate.stage == Stage::kReady;
    } else if (candidate.stage == Stage::kCollecting && now >= candidate.next_check_time) {
      is_qualified = collect_tasks(*store, id, candidate, budget);
    }
    if (!is_qualified) {
      reject_segment(id);
    } else if (candidate.stage == Stage::kCollected && prepared_count < kMaxPreparedCount) {
      ++prepared_count;
      propose_preparation(id, candidate);
    }
  }
  return budget <= 0 || has_new_order || candidates_.size() != old_count;
}

std::optional<pb::CopyOrder> SegmentSwapPlanner::plan_order(uint64_t max_bytes) {
  for (auto entry = candidates_.begin(); entry != candidates_.end() && is_enabled();) {
    auto& [id, candidate] = *entry++;
    if (candidate.stage != Stage::kReady || shared_.sources.is_claimed(id)) continue;
    const auto store = context_.get_snapshot();
    const auto record = find_segment(*store, id);
    const auto prepared = find_prepared_swap(*store, id);
    // Smaller orders fit in a space budget that will not grow to this segment's length.
    const bool lacks_space = candidate.length > max_bytes;
    if (!record || !is_swappable(*record) || !prepared ||
        prepared->id() != candidate.prepared_swap || (lacks_space && claimed_bytes_ == 0)) {
      reject_segment(id);
      continue;
    }
    if (lacks_space) break;
    candidate.stage = Stage::kClaimed;
    claimed_bytes_ += candidate.length;
    shared_.sources.of_segment_swaps.insert(id);
    pb::CopyOrder order;
    order.set_queue(queue_.id());
    order.set_policy(queue_.policy());
    order.set_prepared_swap(candidate.prepared_swap);
    *order.add_ranges()->mutable_source() = to_proto(Extent{0, candidate.length, id, 0});
    *order.add_segments() = record->segment();
    return order;
  }
  return std::nullopt;
}

void SegmentSwapPlanner::end_claim(SegmentId id) {
  claimed_bytes_ -= candidates_.at(id).length;
  shared_.sources.of_segment_swaps.erase(id);
}

void SegmentSwapPlanner::withdraw_order(SegmentId id) {
  end_claim(id);
  candidates_.at(id).stage = Stage::kReady;
}

std::vector<SegmentSwapPlanner::FinishedTask> SegmentSwapPlanner::finish_order(SegmentId id,
                                                                               bool has_failed) {
  end_claim(id);
  Candidate& candidate = candidates_.at(id);
  std::vector<FinishedTask> tasks;
  // The claim's result proves nothing: a reply may be lost, and an older migrator swaps nothing.
  const auto record = find_segment(*context_.get_snapshot(), id);
  if (!record || record->last_swap() != candidate.prepared_swap) {
    // A pause also ends the current claims, which says nothing about the segment.
    if (has_failed && (!is_enabled() || ++candidate.failure_count < kMaxFailureCount)) {
      candidate.stage = Stage::kReady;
    } else {
      reject_segment(id);
    }
    return tasks;
  }
  for (const File& file : candidate.files) {
    if (file.is_contained) tasks.push_back({file.inode, file.generation});
  }
  erase_candidate(id, /*is_swapped=*/true);
  return tasks;
}

void SegmentSwapPlanner::reject_segment(SegmentId id) {
  if (rejected_segments_.size() >= kMaxRejectedCount) rejected_segments_.clear();
  rejected_segments_.insert(id);
  erase_candidate(id);
}

void SegmentSwapPlanner::erase_candidate(SegmentId id, bool is_swapped) {
  const std::vector<File> files = std::move(candidates_.extract(id).mapped().files);
  for (const File& file : files) {
    const auto entry = waiting_inodes_.find(file.inode);
    if (--entry->second > 0) continue;
    waiting_inodes_.erase(entry);
    if (!is_swapped || !file.is_contained) released_inodes_.push_back(file.inode);
  }
  shared_.waiting_file_count -= files.size();
}

std::optional<InodeId> SegmentSwapPlanner::take_released_inode() {
  if (released_inodes_.empty()) return std::nullopt;
  const InodeId inode = released_inodes_.front();
  released_inodes_.pop_front();
  return inode;
}

InodeId SegmentSwapPlanner::get_first_inode() const {
  InodeId first_inode = released_inodes_.empty() ? kNoInode : std::ranges::min(released_inodes_);
  for (const auto& [id, candidate] : candidates_) {
    first_inode = std::min(first_inode, candidate.files.front().inode);
  }
  return first_inode;
}

}  // namespace exnode::meta
