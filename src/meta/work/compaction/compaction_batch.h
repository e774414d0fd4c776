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

  /// Returns true if the file's bytes are about to leave the segments of other policies.
  using MigrationPredicate = std::function<bool(const Reader&, const pb::Inode&)>;

  explicit CompactionBatch(bool is_target_staged) : is_target_staged_(is_target_staged) {}

  /// Sources that do not fit in the order are dropped, the last one first.
  void add_source(const Reader& store, const pb::SegmentRecord& record, bool allows_other_policy);
  void drop_source(SegmentId id);
  std::vector<SegmentId> list_sources() const { return source_order_; }
  bool is_full() const;

  /// Takes one step. Returns true once the order is complete. Drops the sources of the files that
  /// satisfy `is_migrating`.
  bool collect_ranges(const Reader& store, const MigrationPredicate& is_migrating);
  /// The segments have no capabilities.
  pb::CopyOrder make_order() const;
  /// Returns true if the only source has more ranges than the order holds.
  bool is_truncated() const { return is_truncated_; }
  /// Returns the sources that were dropped because of `allows_other_policy`.
  const std::vector<SegmentId>& get_other_policy_segments() const { return other_policy_segments_; }
  /// Returns the sources that were dropped because of `is_migrating`.
  const std::vector<SegmentId>& get_migrating_segments() const { return migrating_segments_; }

 private:
  /// Continues at `offset_`, and deducts the extents that it visits from `budget`. Returns true at
  /// the end of the file.
  bool collect_file_ranges(const Reader& store, InodeId inode_id,
                           const MigrationPredicate& is_migrating, int& budget);

  bool is_target_staged_;
  std::map<SegmentId, Source> sources_;
  std::vector<SegmentId> source_order_;
  absl::btree_set<InodeId> remaining_inodes_;
  uint64_t offset_ = 0;  ///< In the first of `remaining_inodes_`.
  std::vector<pb::CopyRange> ranges_;
  std::vector<SegmentId> other_policy_segments_;
  std::vector<SegmentId> migrating_segments_;
  bool is_truncated_ = false;
};

}  // namespace exnode::meta
