#include "meta/layout/exnode_table.h"

#include <span>

#include "meta/layout/keys.h"
#include "proto/layout_records.pb.h"

namespace exnode::meta {
namespace {

constexpr size_t kMaxPageExtents = 128;
constexpr size_t kTargetPageExtents = 96;
constexpr size_t kMinPageExtents = 32;
constexpr int kFieldsPerExtent = 4;

/// Returns false if `visitor` did.
bool decode_extents(const pb::ExtentPage& record, InodeId inode,
                    absl::FunctionRef<bool(const Extent&)> visitor) {
  uint64_t position = record.start_offset();
  for (int index = 0; index < record.fields_size(); index += kFieldsPerExtent) {
    const Extent extent{position + record.fields(index), record.fields(index + 1),
                        make_id(get_shard(inode), record.fields(index + 2) * kMaxFragmentCount),
                        record.fields(index + 3)};
    if (!visitor(extent)) return false;
    position = extent.get_end();
  }
  return true;
}

pb::ExtentPage encode_page(uint64_t start_offset, std::span<const Extent> extents) {
  pb::ExtentPage record;
  record.set_start_offset(start_offset);
  record.mutable_fields()->Reserve(static_cast<int>(kFieldsPerExtent * extents.size()));
  uint64_t position = start_offset;
  for (const Extent& extent : extents) {
    record.add_fields(extent.offset - position);
    record.add_fields(extent.length);
    record.add_fields((extent.segment - make_id(get_shard(extent.segment), 0)) / kMaxFragmentCount);
    record.add_fields(extent.segment_offset);
    position = extent.get_end();
  }
  return record;
}

/// A file without extents has no record, which reads as one empty page.
pb::ExtentPage load_page_record(const Reader& store, LayoutTable table, InodeId inode,
                                uint64_t end_offset) {
  auto record = store.load<pb::ExtentPage>(make_layout_key(table, inode, end_offset));
  CHECK(record || end_offset == kEndOfOffsets);
  return std::move(record).value_or(pb::ExtentPage{});
}

/// Returns the end offset and record of the stored page that holds `offset`.
std::pair<uint64_t, pb::ExtentPage> seek_page(const Reader& store, LayoutTable table, InodeId inode,
                                              uint64_t offset) {
  std::pair<uint64_t, pb::ExtentPage> page;
  store.scan(make_layout_key(table, inode), make_layout_key(table, inode, offset + 1),
             [&](std::string_view key, std::string_view value) {
               page = {get_key_number(key, 1), parse_record<pb::ExtentPage>(value)};
               return false;
             });
  CHECK(page.second.start_offset() <= offset && offset < page.first);
  return page;
}

/// Stores `page`, as several pages if it is too large.
void store_page(Transaction& store, LayoutTable table, InodeId inode, const ExtentPage& page) {
  const std::vector<Extent> extents = page.extents.query();
  if (extents.empty() && page.start_offset == 0 && page.end_offset == kEndOfOffsets) {
    store.erase(make_layout_key(table, inode, kEndOfOffsets));
    return;
  }
  std::span<const Extent> remaining = extents;
  uint64_t start_offset = page.start_offset;
  while (remaining.size() > kMaxPageExtents) {
    const uint64_t end_offset = remaining[kTargetPageExtents].offset;
    store.store(make_layout_key(table, inode, end_offset),
                encode_page(start_offset, remaining.first(kTargetPageExtents)));
    remaining = remaining.subspan(kTargetPageExtents);
    start_offset = end_offset;
  }
  store.store(make_layout_key(table, inode, page.end_offset), encode_page(start_offset, remaining));
}

}  // namespace

void scan_extents(const Reader& store, InodeId inode, uint64_t begin, uint64_t end,
                  absl::FunctionRef<bool(const Extent&)> visitor, LayoutTable table) {
  if (begin >= end) return;
  const auto visit_clipped = [&](const Extent& extent) {
    return extent.get_end() <= begin || (extent.offset < end && visitor(extent.clip(begin, end)));
  };
  const pb::ExtentPage last_page = load_page_record(store, table, inode, kEndOfOffsets);
  for (uint64_t position = begin; position < last_page.start_offset();) {
    const auto [end_offset, page] = seek_page(store, table, inode, position);
    if (!decode_extents(page, inode, visit_clipped) || end_offset >= end) return;
    position = end_offset;
  }
  decode_extents(last_page, inode, visit_clipped);
}

void ExnodeEditor::visit(uint64_t begin, uint64_t end,
                         absl::FunctionRef<bool(const Extent&)> visitor) {
  for (uint64_t position = begin; position < end;) {
    const CachedPage& page = load_page(position);
    for (const Extent* extent = page.extents.find_next(position);
         extent != nullptr && extent->offset < end;
         extent = page.extents.find_next(extent->get_end())) {
      if (!visitor(extent->clip(begin, end))) return;
    }
    position = page.end_offset;
  }
}

void ExnodeEditor::map(const Extent& extent, ExtentMap::Visitor on_removed) {
  for (uint64_t position = extent.offset; position < extent.get_end();) {
    CachedPage& page = load_page(position);
    const Extent part = extent.clip(position, page.end_offset);
    page.extents.erase(part.offset, part.get_end(), on_removed);
    page.extents.insert(part);
    page.is_changed = true;
    position = page.end_offset;
  }
}

uint64_t ExnodeEditor::unmap_backward(uint64_t begin, uint64_t end, size_t page_limit,
                                      ExtentMap::Visitor on_removed) {
  for (size_t page_count = 0; begin < end && page_count < page_limit; ++page_count) {
    CachedPage& page = load_page(end - 1);
    page.extents.erase(begin, end, [&](const Extent& removed) {
      page.is_changed = true;
      on_removed(removed);
    });
    end = std::max(begin, page.start_offset);
  }
  return end;
}

std::vector<ExnodeFragmented> ExnodeEditor::flush() {
  for (auto& [end_offset, page] : pages_) {
    if (page.is_changed) merge_with_previous(page);
  }
  std::vector<ExnodeFragmented> split_ranges;
  for (const auto& [end_offset, page] : pages_) {
    if (!page.is_changed) continue;
    store_page(store_, table_, inode_, page);
    if (page.extents.size() > kMaxPageExtents) {
      const std::vector<Extent> extents = page.extents.query();
      split_ranges.push_back(
          {inode_, extents.front().offset, extents.back().get_end() - extents.front().offset});
    }
  }
  return split_ranges;
}

ExnodeEditor::CachedPage& ExnodeEditor::load_page(uint64_t offset) {
  const auto next = pages_.upper_bound(offset);
  if (next != pages_.end() && next->second.start_offset <= offset) return next->second;

  // A get is far cheaper than a seek, and suffices for the last page and a loaded page's neighbor.
  uint64_t end_offset = next == pages_.end() ? kEndOfOffsets : next->second.start_offset;
  pb::ExtentPage record;
  if (next == pages_.end() || end_offset == offset + 1) {
    record = load_page_record(store_, table_, inode_, end_offset);
  } else {
    std::tie(end_offset, record) = seek_page(store_, table_, inode_, offset);
  }
  CachedPage& page = pages_[end_offset];
  page.start_offset = record.start_offset();
  page.end_offset = end_offset;
  decode_extents(record, inode_, [&](const Extent& extent) {
    page.extents.insert(extent);
    return true;
  });
  return page.start_offset <= offset ? page : load_page(offset);
}

void ExnodeEditor::merge_with_previous(CachedPage& page) {
  if (page.start_offset == 0 || page.extents.size() >= kMinPageExtents) return;
  CachedPage& previous = load_page(page.start_offset - 1);
  if (!page.extents.empty() && previous.extents.size() + page.extents.size() > kTargetPageExtents) {
    return;
  }
  page.extents.visit(0, kEndOfOffsets,
                     [&](const Extent& extent) { previous.extents.insert(extent); });
  page.extents = std::move(previous.extents);
  const uint64_t previous_end = std::exchange(page.start_offset, previous.start_offset);
  store_.erase(make_layout_key(table_, inode_, previous_end));
  pages_.erase(previous_end);
}

}  // namespace exnode::meta
