#pragma once

#include <absl/container/flat_hash_set.h>
#include <absl/container/node_hash_map.h>

#include <set>

#include "exnode/extent_map.h"
#include "meta/layout/segment_table.h"
#include "meta/work/queues/locality.h"
#include "meta/work/queues/task_queue.h"

namespace exnode::meta {

using SegmentSet = absl::flat_hash_set<SegmentId>;

/// The sources of a shard's unfinished orders. Tasks and compaction never share one, because the
/// later swap would discard its copy.
struct SourceSegments {
  std::multiset<SegmentId> of_tasks;
  SegmentSet of_compaction;
  SegmentSet of_segment_swaps;

  /// Returns true if an order is moving all the live bytes of segment `id`.
  bool is_moving_whole(SegmentId id) const {
    return of_compaction.contains(id) || of_segment_swaps.contains(id);
  }
  bool is_claimed(SegmentId id) const { return is_moving_whole(id) || of_tasks.contains(id); }
};

struct FileRange {
  InodeId inode = 0;  ///< 0 for a whole segment, which is then the one element of `sources`.
  uint64_t begin = 0;
  uint64_t end = 0;
  uint64_t byte_count = 0;      ///< Of the extents to copy.
  std::vector<Extent> sources;  ///< Those extents, in ascending order.
};

/// Selects the extents that a queue's tasks must copy and collects them, with bounded effort, into
/// one order.
class OrderBuilder {
 public:
  /// With `max_bytes` = 0 it takes nothing, and so only passes over what needs no copy.
  /// `unrepairable_segments` are those that a rewrite must leave. The order ends before an
  /// extent in a segment that one of `claimed_sources` moves as a whole.
  OrderBuilder(const Reader& store, const ClusterView& cluster, const pb::WorkQueue& queue,
               uint64_t max_bytes, const SegmentSet& unrepairable_segments,
               const SourceSegments& claimed_sources);

  struct Selection {
    std::vector<FileRange> added_ranges;
    /// With the hosts that hold a copy. Their names are valid as long as the ClusterView.
    std::vector<std::pair<DeferredRange, HostList>> deferred_ranges;
    bool has_misplaced_extent = false;  ///< A job must wait until repair has moved a fragment.
    bool awaits_segment_swap = false;   ///< An extent was left to the swap of its whole segment.
  };
  using SegmentPredicate = std::function<bool(const pb::SegmentRecord&)>;

  /// Defers all but the shortest mirrored extents instead of adding them, so that the caller can
  /// select those that one migrator reads locally.
  void start_deferring() { is_deferring_ = true; }
  /// Also renews the budget.
  void stop_deferring();
  void limit_size(uint64_t max_bytes) { max_bytes_ = std::min(max_bytes_, max_bytes); }
  /// Leaves out the extents of the segments that need a copy and for which `predicate` holds.
  void exclude_segments(SegmentPredicate predicate) { awaits_segment_swap_ = std::move(predicate); }
  /// Adds or defers selected extents of [begin, end), and appends their ranges to `selection`.
  /// Returns the offset below which none is left.
  uint64_t add_file_range(InodeId inode, uint64_t begin, uint64_t end, Selection& selection);
  /// Accounts for `count` store reads.
  void spend_budget(int count) { budget_ -= count; }

  bool is_full() const { return is_full_; }
  bool is_out_of_budget() const { return budget_ <= 0; }
  bool can_continue() const { return !is_full() && !is_out_of_budget(); }
  uint64_t get_byte_count() const { return byte_count_; }
  /// The ranges are in file order. The segments have no capabilities.
  pb::CopyOrder take_order();

 private:
  struct Source {
    pb::SegmentRecord record;
    bool is_in_order = false;
    bool awaits_segment_swap = false;
    bool is_misplaced = false;  ///< Set only for a job, and if the segment needs no copy.
  };

  Source& load_source(SegmentId id);
  bool needs_copy(const pb::SegmentRecord& record) const;
  std::vector<bool> select_extents(const std::vector<Extent>& extents);
  /// Returns the number of leading bytes of `extent` that fit.
  uint64_t add_extent(InodeId inode, const Extent& extent);

  const Reader& store_;
  const ClusterView& cluster_;
  const QueueKind kind_;
  uint64_t max_bytes_;
  const SegmentSet& unrepairable_segments_;
  const SourceSegments& claimed_sources_;
  SegmentPredicate awaits_segment_swap_;
  absl::node_hash_map<SegmentId, Source> sources_;
  bool is_deferring_ = false;
  pb::CopyOrder order_;
  uint64_t byte_count_ = 0;
  int budget_;
  bool is_full_ = false;
};

}  // namespace exnode::meta
