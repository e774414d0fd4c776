#pragma once

#include <absl/container/btree_set.h>

#include "meta/layout/segment_table.h"
#include "proto/work_claims.pb.h"

namespace exnode::meta {

/// Collects, in bounded steps, the live bytes of whole segments of one policy for one order. An
/// order that empties its sources frees more than it takes, and one that fails takes nothing.
class CompactionBatch {
 public:
  struct Source {
    pb::Segment segment;
    /// If false, the source is dropped once a file with another policy is found to use it.
    bool allows_other_policy = false;
  };

  explicit CompactionBatch(bool is_target_staged) : is_target_staged_(is_target_staged) {}

  /// Sources that do not fit in the order are dropped, the last one first.
  void add_source(const Reader& store, const pb::SegmentRecord& record, bool allows_other_policy);
  bool is_full() const;

  /// Takes one step. Returns true once the order is complete.
  bool collect_ranges(const Reader& store);
  /// The segments have no capabilities.
  pb::CopyOrder make_order() const;
  /// Returns true if the only source has more ranges than the order holds.
  bool is_truncated() const { return is_truncated_; }
  /// Returns the sources that were dropped because of `allows_other_policy`.
  const std::vector<SegmentId>& get_other_policy_segments() const { return other_policy_segments_; }

 private:
  /// Continues at `offset_`, and deducts the extents that it visits from `budget`. Returns true at
  /// the end of the file.
  bool collect_file_ranges(const Reader& store, InodeId inode_id, int& budget);
  void drop_source(SegmentId id);

  bool is_target_staged_;
  std::map<SegmentId, Source> sources_;
  std::vector<SegmentId> source_order_;
  absl::btree_set<InodeId> remaining_inodes_;
  uint64_t offset_ = 0;  ///< In the first of `remaining_inodes_`.
  std::vector<pb::CopyRange> ranges_;
  std::vector<SegmentId> other_policy_segments_;
  bool is_truncated_ = false;
};

}  // namespace exnode::meta
