#pragma once

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>

#include <cstdint>
#include <limits>
#include <vector>

#include "common/ids.h"
#include "proto/exnode.pb.h"

namespace exnode {

inline constexpr uint64_t kMaxFileSize = std::numeric_limits<int64_t>::max();
/// An exclusive upper bound that is above every file offset.
inline constexpr uint64_t kEndOfOffsets = std::numeric_limits<uint64_t>::max();

/// Maps `length` bytes of a file at `offset` to the bytes of `segment` at `segment_offset`.
struct Extent {
  uint64_t offset = 0;
  uint64_t length = 0;
  SegmentId segment = 0;
  uint64_t segment_offset = 0;

  uint64_t get_end() const { return offset + length; }
  /// Returns the part within the file range [begin, end), which must overlap this extent.
  Extent clip(uint64_t begin, uint64_t end) const;

  bool operator==(const Extent&) const = default;
};

Extent from_proto(const pb::Extent& extent);
pb::Extent to_proto(const Extent& extent);

/// Disjoint extents of one file. Extents that are adjacent in both file and segment coalesce.
/// Ranges are half-open: [begin, end).
class ExtentMap {
 public:
  using Visitor = absl::FunctionRef<void(const Extent&)>;

  /// Maps a non-empty extent, replacing whatever it overlaps.
  void insert(const Extent& extent);
  /// Unmaps a range. `on_removed` receives the removed parts in order.
  void erase(uint64_t begin, uint64_t end, Visitor on_removed);
  void erase(uint64_t begin, uint64_t end);
  void clear() { extents_.clear(); }

  /// Visits the extents that overlap a range, clipped to it, in order.
  void visit(uint64_t begin, uint64_t end, Visitor visitor) const;
  /// Returns what visit() would visit.
  std::vector<Extent> query(uint64_t begin = 0, uint64_t end = kEndOfOffsets) const;
  /// Returns the first extent that ends after `offset`, or null. Valid until the next change.
  const Extent* find_next(uint64_t offset) const;

  size_t size() const { return extents_.size(); }
  bool empty() const { return extents_.empty(); }

 private:
  absl::btree_map<uint64_t, Extent> extents_;  ///< Keyed by Extent::get_end().
};

}  // namespace exnode
