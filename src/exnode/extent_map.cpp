#include "exnode/extent_map.h"

#include <algorithm>

#include "common/error.h"

namespace exnode {
namespace {

bool can_coalesce(const Extent& left, const Extent& right) {
  return left.get_end() == right.offset && left.segment == right.segment &&
         left.segment_offset + left.length == right.segment_offset;
}

Extent coalesce(Extent left, const Extent& right) {
  left.length += right.length;
  return left;
}

}  // namespace

Extent Extent::clip(uint64_t begin, uint64_t end) const {
  const uint64_t clipped_begin = std::max(begin, offset);
  return {clipped_begin, std::min(end, get_end()) - clipped_begin, segment,
          segment_offset + (clipped_begin - offset)};
}

Extent from_proto(const pb::Extent& extent) {
  return {extent.offset(), extent.length(), extent.segment(), extent.segment_offset()};
}

pb::Extent to_proto(const Extent& extent) {
  pb::Extent message;
  message.set_offset(extent.offset);
  message.set_length(extent.length);
  message.set_segment(extent.segment);
  message.set_segment_offset(extent.segment_offset);
  return message;
}

void ExtentMap::insert(const Extent& extent) {
  CHECK(extent.get_end() > extent.offset);
  if (empty() || extents_.rbegin()->first < extent.offset ||
      (extents_.rbegin()->first == extent.offset &&
       !can_coalesce(extents_.rbegin()->second, extent))) {
    extents_.emplace_hint(extents_.end(), extent.get_end(), extent);
    return;
  }
  erase(extent.offset, extent.get_end());
  Extent merged = extent;
  auto next = extents_.lower_bound(extent.offset);
  if (next != extents_.end() && next->first == extent.offset) {
    if (can_coalesce(next->second, merged)) {
      merged = coalesce(next->second, merged);
      next = extents_.erase(next);
    } else {
      ++next;
    }
  }
  if (next != extents_.end() && can_coalesce(merged, next->second)) {
    next->second = coalesce(merged, next->second);
  } else {
    extents_.emplace_hint(next, merged.get_end(), merged);
  }
}

void ExtentMap::erase(uint64_t begin, uint64_t end, Visitor on_removed) {
  if (begin >= end) return;
  auto entry = extents_.upper_bound(begin);
  while (entry != extents_.end() && entry->second.offset < end) {
    const Extent extent = entry->second;
    on_removed(extent.clip(begin, end));
    if (extent.get_end() > end) {
      entry->second = extent.clip(end, kEndOfOffsets);
    } else {
      entry = extents_.erase(entry);
    }
    if (extent.offset < begin) {
      entry = std::next(extents_.emplace_hint(entry, begin, extent.clip(0, begin)));
    }
  }
}

void ExtentMap::erase(uint64_t begin, uint64_t end) {
  erase(begin, end, [](const Extent&) {});
}

void ExtentMap::visit(uint64_t begin, uint64_t end, Visitor visitor) const {
  if (begin >= end) return;
  for (auto entry = extents_.upper_bound(begin);
       entry != extents_.end() && entry->second.offset < end; ++entry) {
    visitor(entry->second.clip(begin, end));
  }
}

std::vector<Extent> ExtentMap::query(uint64_t begin, uint64_t end) const {
  std::vector<Extent> extents;
  visit(begin, end, [&](const Extent& extent) { extents.push_back(extent); });
  return extents;
}

const Extent* ExtentMap::find_next(uint64_t offset) const {
  const auto entry = extents_.upper_bound(offset);
  return entry == extents_.end() ? nullptr : &entry->second;
}

}  // namespace exnode
