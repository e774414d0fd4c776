#pragma once

#include <absl/container/flat_hash_set.h>
#include <absl/container/node_hash_map.h>

#include "exnode/extent_map.h"
#include "meta/layout/segment_table.h"
#include "meta/work/task_queue.h"

namespace exnode::meta {

using SegmentSet = absl::flat_hash_set<SegmentId>;

/// Selects the extents that a queue's tasks must copy and collects them, with bounded effort, into
/// one order.
class OrderBuilder {
 public:
  /// With `max_bytes` = 0 it takes nothing, and so only passes over what needs no copy.
  /// `unrepairable_segments` are those that a rewrite must leave.
  OrderBuilder(const Reader& store, const pb::WorkQueue& queue, uint64_t max_bytes,
               const SegmentSet& unrepairable_segments);

  /// Adds selected extents of [begin, end). Returns the offset below which none is left.
  uint64_t add_file_range(InodeId inode, uint64_t begin, uint64_t end);
  /// Accounts for `count` store reads.
  void spend_budget(int count) { budget_ -= count; }

  bool is_full() const { return is_full_; }
  bool is_out_of_budget() const { return budget_ <= 0; }
  bool can_continue() const { return !is_full() && !is_out_of_budget(); }
  int get_range_count() const { return order_.ranges_size(); }
  uint64_t get_byte_count() const { return byte_count_; }
  /// The segments have no capabilities.
  pb::CopyOrder take_order() { return std::move(order_); }

 private:
  struct Source {
    pb::SegmentRecord record;
    bool is_in_order = false;
  };

  Source& load_source(SegmentId id);
  bool needs_copy(const pb::SegmentRecord& record) const;
  std::vector<bool> select_extents(const std::vector<Extent>& extents);
  /// Returns the number of leading bytes of `extent` that fit.
  uint64_t add_extent(InodeId inode, const Extent& extent);

  const Reader& store_;
  const QueueKind kind_;
  const uint64_t max_bytes_;
  const SegmentSet& unrepairable_segments_;
  absl::node_hash_map<SegmentId, Source> sources_;
  pb::CopyOrder order_;
  uint64_t byte_count_ = 0;
  int budget_;
  bool is_full_ = false;
};

}  // namespace exnode::meta
