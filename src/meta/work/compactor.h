#pragma once

#include <absl/container/btree_map.h>

#include <deque>

#include "meta/layout/exnode_table.h"
#include "meta/leader_service.h"
#include "meta/work/order_builder.h"

namespace exnode::meta {

/// Adds rewrite tasks for the files of mostly dead segments, for fragmented files, and for the
/// files of segments that cannot be repaired in place.
class Compactor {
 public:
  /// Maintains `unrepairable_segments`.
  Compactor(LeaderContext& context, SegmentSet& unrepairable_segments)
      : context_(context), unrepairable_segments_(unrepairable_segments) {}

  /// `pending_task_count` is the length of the rewrite queues.
  void tick(uint64_t pending_task_count);

  void note_sparse_segment() { has_sparse_segments_ = true; }
  void note_fragmented_file(const ExnodeFragmented& event);
  void note_unrepairable_segment(SegmentId id);

 private:
  using FileRanges = absl::btree_map<InodeId, std::pair<uint64_t, uint64_t>>;

  bool can_recode_damaged_segment(const Reader& store, SegmentId id) const;
  void start_interval();
  void add_segment_files(const Reader& store, SegmentId id);
  void propose_tasks();

  LeaderContext& context_;
  SegmentSet& unrepairable_segments_;
  bool has_sparse_segments_ = true;
  SegmentId cursor_ = 0;
  TimePoint next_interval_time_;
  TimePoint next_defragmentation_time_;
  /// Sparse segments wait for one interval, in which those that are being emptied anyway die.
  std::vector<SegmentId> waiting_segments_;
  std::deque<SegmentId> due_segments_;
  FileRanges fragmented_files_;
  FileRanges due_files_;
  bool is_proposal_pending_ = false;
};

}  // namespace exnode::meta
