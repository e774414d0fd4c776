#pragma once

#include "exnode/extent_map.h"
#include "proto/data_change_pages.pb.h"
#include "protocol/operations/operation.h"

namespace exnode::op {

inline constexpr uint32_t kChangePageFormatVersion = 5;

inline constexpr Operation<pb::ListDataChangePageRequest, pb::ListDataChangePageReply>
    kListDataChangePage{{1148, "list_data_change_page", Kind::kQuery, kMount}};

/// The union of byte ranges, as a ListDataChangesReply has it.
class ByteRangeUnion {
 public:
  void add_range(uint64_t begin, uint64_t end) { ranges_.insert({begin, end - begin, 0, begin}); }

  /// Appends the sorted and disjoint ranges to `target`.
  void append_ranges(google::protobuf::RepeatedPtrField<pb::ByteRange>& target) const {
    ranges_.visit(0, kEndOfOffsets, [&](const Extent& extent) {
      pb::ByteRange& range = *target.Add();
      range.set_begin(extent.offset);
      range.set_end(extent.get_end());
    });
  }

 private:
  ExtentMap ranges_;  ///< Maps each offset to itself.
};

}  // namespace exnode::op
