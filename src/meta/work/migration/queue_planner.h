#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include "meta/leader_service.h"
#include "meta/work/migration/segment_swap_planner.h"
#include "meta/work/queues/order_builder.h"

namespace exnode::meta {

/// What a shard's queues have yet to copy.
struct Backlog {
  /// The remaining bytes of the files that have a pass. A file in several queues counts once.
  absl::flat_hash_map<InodeId, uint64_t> examined_files;
  uint64_t other_file_count = 0;
  uint64_t other_byte_count = 0;
};

/// Walks the tasks of one queue in inode order and makes one pass over each file. The cursors are
/// in memory only: a new leader restarts a pass, which skips the extents that already conform.
class QueuePlanner {
 public:
  struct Plan {
    pb::CopyOrder order;
    std::vector<FileRange> ranges;  ///< To be passed to release_ranges.
    uint64_t byte_count = 0;
    bool is_out_of_budget = false;  ///< Another call may find more.
  };

  /// No task has an inode below `first_inode`.
  QueuePlanner(LeaderContext& context, SharedPlanState& shared, InodeId first_inode);

  void update_queue(const pb::WorkQueue& queue, InodeId first_added_inode);
  const pb::WorkQueue& get_queue() const { return queue_; }

  /// Claims about `max_bytes` of the next ranges, preferably with copies on `host`. With 0, only
  /// finishes the tasks that need no copy.
  Plan plan_order(uint64_t max_bytes, std::string_view host);
  /// Returns true if enough ranges for an order are known to have copies on `host`.
  bool has_local_ranges(std::string_view host) const;
  /// Claims a packed segment of at most `max_bytes`, if one is ready to be swapped as a whole.
  std::optional<Plan> plan_segment_swap(uint64_t max_bytes);
  /// See SegmentSwapPlanner.
  bool check_segments() { return segment_swaps_.check_segments(); }
  /// Ends a claim. Unless `is_swapped`, its ranges are planned again at once. The unreadable
  /// files of `result` get another pass after a delay, unless a job's file has lost its bytes.
  void release_ranges(const std::vector<FileRange>& ranges, bool is_swapped,
                      const pb::ClaimResult& result);
  /// Marks the claimed `ranges` as revoked, unless their passes have revoked one of them before.
  bool try_mark_revoked(const std::vector<FileRange>& ranges);

  /// Ends `task` without waiting for its turn, if its file is deleted or has another policy.
  void drop_stale_task(InodeId inode, const pb::Task& task);
  /// Returns a batch of the tasks whose passes have ended, for op::kCompleteTasks.
  std::optional<pb::CompleteTasksRequest> take_completed_tasks();
  /// `remaining_inodes` are those of `request` whose tasks still exist.
  void forget_tasks(const pb::CompleteTasksRequest& request,
                    const google::protobuf::RepeatedField<uint64_t>& remaining_inodes);

  /// An estimate, which includes extents that need no copy.
  uint64_t get_unplanned_bytes() const {
    const uint64_t planned_bytes = planned_bytes_ + segment_swaps_.get_claimed_bytes();
    return queue_.task_bytes() - std::min(queue_.task_bytes(), planned_bytes);
  }
  /// Returns an inode below which the queue has no task.
  InodeId get_first_inode() const;
  void add_backlog(Backlog& backlog) const;
  bool has_claims() const { return claimed_range_count_ > 0; }
  /// Returns true if a recent pass ended with fragments that repair has yet to move.
  bool is_waiting_for_repair() const { return context_.get_time() < repair_wait_deadline_; }
  /// Returns true while a claim or a proposal may refer to the planner.
  bool is_busy() const { return !passes_.empty() || segment_swaps_.has_segments(); }

 private:
  using ByteRanges = absl::InlinedVector<std::pair<uint64_t, uint64_t>, 1>;

  struct Pass {
    uint64_t generation = 0;
    ByteRanges unplanned_ranges;   ///< The last is next.
    uint64_t deferred_length = 0;  ///< Of its ranges in `deferred_ranges_`.
    std::vector<std::pair<uint64_t, uint64_t>> revoked_ranges;
    uint64_t planned_bytes = 0;
    int claimed_range_count = 0;
    bool has_unreadable_range = false;  ///< Another pass may read it.
    bool has_lost_range = false;
    bool has_misplaced_extent = false;  ///< Another pass must confirm its repair.
    bool awaits_segment_swap = false;   ///< Another pass must follow that swap.
    bool has_missed_release = false;    ///< That swap ended during the pass.
    bool is_segment_swapped = false;    ///< A segment swap has done all its work.
    bool is_dropped = false;            ///< It ended with unexamined ranges.
    uint64_t counted_bytes = 0;         ///< Of its task.
    uint64_t claimed_bytes = 0;         ///< The part of `planned_bytes` that is not swapped yet.

    bool is_planned() const { return unplanned_ranges.empty() && deferred_length == 0; }
  };

  /// Starts passes for the next tasks. Returns false if there are none for now.
  bool load_tasks(const Reader& store, OrderBuilder& builder);
  /// Starts passes for the next files that have stopped waiting for a segment swap.
  void load_released_tasks(const Reader& store, OrderBuilder& builder);
  void start_pass(InodeId inode, const pb::Task& task);
  void finish_segment_swap(SegmentId segment, bool has_failed);
  bool is_waiting_for_scan() const;
  bool is_cool(const pb::Task& task) const;
  void schedule_retry(InodeId inode);
  void plan_passes(const Reader& store, OrderBuilder& builder, Plan& plan,
                   absl::FunctionRef<bool()> can_continue);
  void plan_local_order(const Reader& store, uint64_t max_bytes, std::string_view host,
                        OrderBuilder& builder, Plan& plan);
  /// Adds the deferred ranges on `host`, or on any host, until the order is full.
  void plan_deferred_ranges(const Reader& store, std::optional<std::string_view> host,
                            OrderBuilder& builder, Plan& plan);
  /// Removes and returns the parts of `ranges` that must wait for other queues' claims.
  ByteRanges take_blocked_ranges(InodeId inode, ByteRanges& ranges) const;
  /// Adds or defers `ranges`, and moves what remains of them to the pass's unplanned ranges.
  void plan_file(const Reader& store, InodeId inode, ByteRanges ranges, OrderBuilder& builder,
                 Plan& plan);
  /// Ends the planning of `pass` and returns true, if its task needs no further copy.
  bool drop_pass_if_stale(const Reader& store, InodeId inode, Pass& pass);
  /// Returns true if a job must stop waiting for `range`, whose read has just failed.
  bool is_range_lost(const FileRange& range, bool has_met_damage) const;
  void end_pass_if_done(InodeId inode);
  void erase_pass(InodeId inode);

  LeaderContext& context_;
  SharedPlanState& shared_;
  pb::WorkQueue queue_;
  SegmentSwapPlanner segment_swaps_{context_, shared_};
  absl::flat_hash_map<InodeId, Pass> passes_;
  absl::btree_set<InodeId> unplanned_inodes_;
  DeferredRanges deferred_ranges_;
  std::vector<InodeId> completed_inodes_;
  size_t claimed_range_count_ = 0;
  uint64_t planned_bytes_ = 0;  ///< The sum over `passes_`.
  bool skips_cooling_ = false;  ///< The backlog is near the StagingLimit, at which writers wait.

  InodeId cursor_;
  InodeId restart_inode_ = kNoInode;  ///< Where the cursor goes next, for tasks added behind it.
  InodeId retry_inode_ = kNoInode;    ///< Likewise from `retry_time_` on, for deferred tasks.
  TimePoint retry_time_;
  TimePoint repair_wait_deadline_;
};

}  // namespace exnode::meta
