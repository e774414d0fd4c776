#pragma once

#include "meta/work/compaction/compaction_batch.h"
#include "meta/work/compaction/compaction_candidates.h"
#include "meta/work/compaction/small_segment_scan.h"
#include "meta/work/migration/queue_scheduler.h"
#include "meta/work/queues/pending_bytes.h"

namespace exnode::meta {

/// Plans the orders that move the live bytes of partly dead segments, emptiest first, to new
/// segments of the same layout. It uses no task or queue, so the state of a file or of its
/// migration cannot keep dead bytes from being freed. It yields only to a migration in progress.
/// While no segment needs that, it merges small ones.
class Compactor {
 public:
  /// What finish_order needs to know of an order.
  struct Sources {
    SegmentLayout layout;
    std::vector<SegmentId> segments;
    uint64_t byte_count = 0;
    bool is_truncated = false;  ///< See CompactionBatch.
  };
  struct Plan {
    pb::Claim claim;  ///< Its segments have read capabilities.
    Sources sources;
  };

  /// `request_dispatch` asks for another call of plan_order, later.
  Compactor(LeaderContext& context, QueueScheduler& queues, std::function<void()> request_dispatch)
      : context_(context),
        queues_(queues),
        request_dispatch_(std::move(request_dispatch)),
        candidates_(context),
        small_segments_(context) {}

  void tick() {
    candidates_.tick();
    small_segments_.tick();
  }
  void note_sparse_segment() { candidates_.note_sparse_segment(); }
  /// Makes one attempt to copy a segment that the Rewriter has accepted, if the policy of one of
  /// its files is too weak or cannot be placed, or an open segment that the Rewriter has refused.
  void note_unrepairable_segment(SegmentId id);

  std::optional<Plan> plan_order();
  /// Also ends a plan that no migrator has taken, with an empty `result`.
  void finish_order(const Sources& sources, const pb::ClaimResult& result);
  /// Returns why orders fail, or an empty string.
  std::string get_delay_reason() const;

 private:
  struct LayoutState {
    PendingBytes pending;
    TimePoint next_order_time;
  };

  /// Fills `batch_` with the first due candidate that the budget allows, and others of its layout.
  void start_batch(const Reader& store);
  /// Fills `batch_` with the next of `unrepairable_segments_`, if it has live bytes and no claim.
  void start_unrepairable_batch(const Reader& store);
  /// Fills `batch_` with small segments of the next group, unless their tier is short of space.
  void start_merge(const Reader& store);
  /// Returns true if `layout` may get an order of `byte_count` bytes now.
  bool is_within_budget(SegmentLayout layout, uint64_t byte_count);
  Plan start_order(pb::CopyOrder order, bool is_truncated);
  bool is_claimed(SegmentId id) const { return queues_.get_sources().is_claimed(id); }
  void back_off(SegmentId id);

  LeaderContext& context_;
  QueueScheduler& queues_;
  std::function<void()> request_dispatch_;
  CompactionCandidates candidates_;
  SmallSegmentScan small_segments_;
  absl::btree_set<SegmentId> unrepairable_segments_;
  std::optional<CompactionBatch> batch_;
  bool is_merge_ = false;  ///< Of `batch_`.
  SegmentLayout batch_layout_;
  std::map<SegmentLayout, LayoutState> layouts_;
  int failure_count_ = 0;  ///< Of consecutive orders.
  std::string last_error_;
};

}  // namespace exnode::meta
