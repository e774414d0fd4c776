#pragma once

#include <absl/container/btree_map.h>

#include <deque>

#include "meta/layout/exnode_table.h"
#include "meta/leader_service.h"
#include "meta/work/queues/order_builder.h"

namespace exnode::meta {

/// Adds rewrite tasks for fragmented files, and for the files of segments that cannot be repaired
/// in place.
class Rewriter {
 public:
  /// Maintains `unrepairable_segments`.
  Rewriter(LeaderContext& context, SegmentSet& unrepairable_segments)
      : context_(context), unrepairable_segments_(unrepairable_segments) {}

  /// `pending_task_count` is the length of the rewrite queues.
  void tick(uint64_t pending_task_count);

  void note_fragmented_file(const ExnodeFragmented& event);
  void note_unrepairable_segment(SegmentId id);

 private:
  using FileRanges = absl::btree_map<InodeId, std::pair<uint64_t, uint64_t>>;

  bool can_recode_damaged_segment(const Reader& store, SegmentId id) const;
  void forget_repaired_segments();
  void add_segment_files(const Reader& store, SegmentId id);
  void propose_tasks();

  LeaderContext& context_;
  SegmentSet& unrepairable_segments_;
  TimePoint next_check_time_;
  TimePoint next_defragmentation_time_;
  std::deque<SegmentId> due_segments_;
  FileRanges fragmented_files_;
  FileRanges due_files_;
  bool is_proposal_pending_ = false;
};

}  // namespace exnode::meta
