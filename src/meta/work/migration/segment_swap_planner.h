#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "meta/leader_service.h"
#include "meta/work/migration/shared_plan_state.h"

namespace exnode::meta {

/// Plans the swaps of whole packed segments for one queue. A segment qualifies if every file that
/// references it has a task in that queue and the queue's policy. Its files wait meanwhile. They
/// are released to the QueuePlanner if the segment does not qualify or its copies fail.
class SegmentSwapPlanner {
 public:
  struct FinishedTask {
    InodeId inode = 0;
    uint64_t generation = 0;
  };

  SegmentSwapPlanner(LeaderContext& context, SharedPlanState& shared)
      : context_(context), shared_(shared) {}

  void update_queue(const pb::WorkQueue& queue, InodeId first_added_inode);
  /// Returns true if the files of `record`, which needs a copy, must wait for its swap.
  bool offer_segment(const Reader& store, const pb::SegmentRecord& record);
  bool is_waiting(InodeId inode) const { return waiting_inodes_.contains(inode); }
  /// Returns true if the queue must offer no further files for now.
  bool is_full() const;
  /// Checks a bounded number of files. Returns true if another call or a plan may progress.
  bool check_segments();

  /// Claims a segment of at most `max_bytes`. The order's segment has no capabilities.
  std::optional<pb::CopyOrder> plan_order(uint64_t max_bytes);
  /// Undoes plan_order.
  void withdraw_order(SegmentId id);
  /// Returns the tasks whose files the order has migrated completely, and releases the others.
  /// A segment whose order `has_failed` is planned again a few times first.
  std::vector<FinishedTask> finish_order(SegmentId id, bool has_failed);

  /// Returns the next file that has stopped waiting and may still have a task.
  std::optional<InodeId> take_released_inode();
  void release_inode(InodeId inode) { released_inodes_.push_back(inode); }
  bool has_released_inodes() const { return !released_inodes_.empty(); }
  /// Returns the lowest waiting or released inode, or kNoInode.
  InodeId get_first_inode() const;
  uint64_t get_claimed_bytes() const { return claimed_bytes_; }
  /// The planner must not be moved or destroyed while this holds.
  bool has_segments() const { return !candidates_.empty(); }

 private:
  enum class Stage : uint8_t {
    kCollecting,  ///< Waits until every file has its task.
    kCollected,
    kPreparing,
    kValidating,  ///< Checks the files' policies, which the prepared swap then protects.
    kReady,
    kClaimed,
  };
  struct File {
    InodeId inode = 0;
    uint64_t generation = 0;    ///< Of its task; 0 if it no longer references the segment.
    bool is_contained = false;  ///< All its extents are in the segment.
  };
  struct Candidate {
    std::vector<File> files;  ///< In inode order.
    Stage stage = Stage::kCollecting;
    size_t checked_count = 0;  ///< The files that have passed the current stage.
    TimePoint progress_time;
    TimePoint next_check_time;
    uint64_t prepared_swap = 0;
    uint64_t length = 0;
    int failure_count = 0;
    std::pair<uint32_t, int> list_position;  ///< The end of the segment's inode list.
  };

  bool is_enabled() const;
  bool is_swappable(const pb::SegmentRecord& record) const;
  /// Returns true if `inode` may still get a task.
  bool expects_task(const Candidate& candidate, InodeId inode) const;
  /// Both deduct their store reads from `budget`, and return false if the segment does not qualify.
  bool collect_tasks(const Reader& store, SegmentId id, Candidate& candidate, int& budget);
  bool validate_files(const Reader& store, SegmentId id, Candidate& candidate, int& budget) const;
  void propose_preparation(SegmentId id, Candidate& candidate);
  void end_claim(SegmentId id);
  void reject_segment(SegmentId id);
  /// Releases the files of the candidate, except the contained ones if `is_swapped`.
  void erase_candidate(SegmentId id, bool is_swapped = false);

  LeaderContext& context_;
  SharedPlanState& shared_;
  pb::WorkQueue queue_;
  InodeId last_added_inode_ = 0;
  std::map<SegmentId, Candidate> candidates_;
  SegmentSet rejected_segments_;
  absl::flat_hash_map<InodeId, uint32_t> waiting_inodes_;  ///< With their numbers of candidates.
  std::deque<InodeId> released_inodes_;
  uint64_t claimed_bytes_ = 0;
};

}  // namespace exnode::meta
