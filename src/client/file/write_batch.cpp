#include "client/file/write_batch.h"

#include <algorithm>
#include <numeric>

namespace exnode::client {
namespace {

constexpr size_t kMaxArenaSize = kMiB;
/// Approximates the bookkeeping of one buffer, so that tiny files count against the budget too.
constexpr size_t kBufferOverhead = 512;

/// Returns for each of `ranges` an index that is at least its own, such that the first N ranges
/// overlap no later one if all their results are below N.
std::vector<size_t> list_last_overlaps(std::span<const FileRange> ranges) {
  std::vector<size_t> last_indexes(ranges.size());
  std::iota(last_indexes.begin(), last_indexes.end(), 0);
  std::vector<size_t> order = last_indexes;
  std::ranges::sort(order, {}, [&](size_t index) { return ranges[index].begin; });
  for (auto first = order.begin(); first != order.end();) {
    auto last = std::next(first);
    for (uint64_t end = ranges[*first].end; last != order.end() && ranges[*last].begin < end;
         ++last)
      end = std::max(end, ranges[*last].end);
    const auto [min_index, max_index] = std::minmax_element(std::exchange(first, last), last);
    last_indexes[*min_index] = *max_index;
  }
  return last_indexes;
}

/// Returns the part of `bytes` within `ranges`, moved down by `shift`.
ByteMap copy_ranges(const ByteMap& bytes, std::vector<FileRange> ranges, uint64_t shift = 0) {
  std::ranges::sort(ranges, {}, &FileRange::begin);
  ByteMap part;
  FileRange run{};
  for (const FileRange range : ranges) {
    if (range.begin > run.end) part.copy_range(bytes, std::exchange(run, range));
    run.end = std::max(run.end, range.end);
  }
  part.copy_range(bytes, run);
  if (shift == 0) return part;
  ByteMap shifted_part;
  for (const auto& [offset, piece] : part.get_pieces()) shifted_part.insert(offset - shift, piece);
  return shifted_part;
}

}  // namespace

void WriteBatch::charge_memory(uint64_t byte_count) {
  memory_bytes_ += byte_count + kBufferOverhead;
  const auto parity_bytes = static_cast<uint64_t>(parity_ratio_ * static_cast<double>(byte_count));
  charged_bytes_ += byte_count + kBufferOverhead + parity_bytes;
}

void WriteBatch::record_write(FileRange range) {
  if (conditions_.keeps_size || range.begin >= range.end) return;
  if (is_append_ && !write_ranges_.empty() &&
      write_ranges_.back().end - write_ranges_.back().begin < kMinSeparateSize) {
    write_ranges_.back().end = range.end;
    return;
  }
  write_ranges_.push_back(range);
  memory_bytes_ += sizeof range;
  charged_bytes_ += sizeof range;
}

void WriteBatch::add_bytes(uint64_t offset, std::string_view bytes, int64_t mtime_ns) {
  record_write({offset, offset + bytes.size()});
  if (arena_.size() - arena_used_ < bytes.size()) {
    arena_ = Buffer::allocate(std::max(bytes.size(), std::min(4 * arena_.size(), kMaxArenaSize)));
    charge_memory(arena_.size());
    arena_used_ = 0;
    run_length_ = 0;
  }
  if (offset != last_write_end_) run_length_ = 0;
  arena_used_ += bytes.copy(arena_.data() + arena_used_, bytes.size());
  run_length_ += bytes.size();
  last_write_end_ = offset + bytes.size();
  bytes_.insert(last_write_end_ - run_length_,
                arena_.get_slice(arena_used_ - run_length_, run_length_));
  mtime_ns_ = mtime_ns;
}

void WriteBatch::add_buffer(uint64_t offset, Buffer bytes, int64_t mtime_ns) {
  record_write({offset, offset + bytes.size()});
  charge_memory(bytes.size());
  run_length_ = 0;
  last_write_end_ = offset + bytes.size();
  bytes_.insert(offset, std::move(bytes));
  mtime_ns_ = mtime_ns;
}

std::unique_ptr<WriteBatch> WriteBatch::split_after(uint64_t length) {
  auto tail = std::make_unique<WriteBatch>(is_append_, parity_ratio_);
  tail->bytes_ = bytes_.split_after(length);
  tail->charge_memory(tail->bytes_.get_byte_count());
  tail->last_write_end_ = last_write_end_;
  tail->mtime_ns_ = mtime_ns_;
  const uint64_t split_offset = bytes_.get_end();
  tail->base_.copy_range(base_, {split_offset, tail->bytes_.get_end()});
  for (const auto& entry : pages_) {
    if (entry.second.end_offset > split_offset) tail->pages_.insert(tail->pages_.end(), entry);
  }
  pages_.erase(pages_.lower_bound(split_offset), pages_.end());
  tail->conditions_ = conditions_;
  for (FileRange& range : write_ranges_) {
    tail->record_write({std::max(range.begin, split_offset), range.end});
    range.end = std::min(range.end, split_offset);
  }
  std::erase_if(write_ranges_, [](FileRange range) { return range.begin >= range.end; });
  run_length_ = 0;
  return tail;
}

std::unique_ptr<WriteBatch> WriteBatch::split_for_commit(uint64_t length) {
  if (!conditions_.keeps_size) return split_after(length);
  const uint64_t offset = ByteMap(bytes_).split_after(length).get_pieces().begin()->first;
  ByteMap head;
  head.copy_range(bytes_, {0, offset - (offset % kSectorSize)});
  return split_after(head.get_byte_count() != 0 ? head.get_byte_count() : length);
}

std::unique_ptr<WriteBatch> WriteBatch::split_between_writes(uint64_t min_length) {
  const std::vector<size_t> last_overlaps = list_last_overlaps(write_ranges_);
  size_t count = 0;
  uint64_t length = 0;
  for (size_t min_count = 0; length < min_length || count < min_count; ++count) {
    if (count + 1 >= write_ranges_.size()) return nullptr;
    length += write_ranges_[count].end - write_ranges_[count].begin;
    min_count = std::max(min_count, last_overlaps[count] + 1);
  }
  const std::vector later_ranges(write_ranges_.begin() + count, write_ranges_.end());
  write_ranges_.resize(count);
  const uint64_t shift = is_append_ ? length : 0;
  auto tail = std::make_unique<WriteBatch>(is_append_, parity_ratio_);
  tail->conditions_ = conditions_;
  tail->mtime_ns_ = mtime_ns_;
  tail->bytes_ = copy_ranges(bytes_, later_ranges, shift);
  tail->charge_memory(tail->bytes_.get_byte_count());
  for (const auto [begin, end] : later_ranges) tail->record_write({begin - shift, end - shift});
  bytes_ = copy_ranges(bytes_, write_ranges_);
  return tail;
}

void WriteBatch::remove_refused_writes(std::set<uint64_t>& refused_end_offsets) {
  for (const FileRange range : std::exchange(write_ranges_, {})) {
    if (refused_end_offsets.contains(range.begin) || !bytes_.find_gaps(range).empty()) {
      refused_end_offsets.insert(range.end);
    } else {
      write_ranges_.push_back(range);
    }
  }
  bytes_ = copy_ranges(bytes_, write_ranges_);
}

std::unique_ptr<WriteBatch> WriteBatch::split_outside(std::span<const FileRange> ranges,
                                                      std::set<uint64_t>& refused_end_offsets) {
  const ByteMap all_bytes = std::exchange(bytes_, {});
  for (const FileRange range : ranges) bytes_.copy_range(all_bytes, range);
  if (!conditions_.keeps_size) remove_refused_writes(refused_end_offsets);
  auto others = std::make_unique<WriteBatch>(is_append_, parity_ratio_);
  for (const auto& [offset, piece] : all_bytes.get_pieces()) {
    for (const FileRange gap : bytes_.find_gaps({offset, offset + piece.size()})) {
      Buffer bytes = piece.get_slice(gap.begin - offset, gap.end - gap.begin);
      const bool is_unchanged =
          conditions_.has_whole_pages && bytes.get_view() == join_to_string(base_.read_range(gap));
      if (!is_unchanged) others->bytes_.insert(gap.begin, std::move(bytes));
    }
  }
  others->conditions_ = conditions_;
  return others;
}

void WriteBatch::add_base(FileRange range, const Buffer& bytes, StoreOrder order) {
  const uint64_t offset = range.begin;
  Page& page = pages_[offset];
  page = {std::max(range.end, page.end_offset), order};
  for (const auto& [begin, end] : base_.find_gaps({offset, offset + bytes.size()})) {
    base_.insert(begin, bytes.get_slice(begin - offset, end - begin));
    charged_bytes_ += end - begin;
  }
}

std::optional<StoreOrder> WriteBatch::find_order(uint64_t offset) const {
  const auto page = pages_.find(offset);
  if (page == pages_.end()) return std::nullopt;
  return page->second.order;
}

void WriteBatch::remove_unchanged_bytes() {
  ByteMap stores;
  for (const auto& [offset, piece] : bytes_.get_pieces()) {
    const std::string base = join_to_string(base_.read_range({offset, offset + piece.size()}));
    for (const auto& [begin, end] : find_differences(piece.get_view(), base)) {
      stores.insert(offset + begin, piece.get_slice(begin, end - begin));
    }
  }
  bytes_ = std::move(stores);
  conditions_.has_whole_pages = false;
}

std::vector<PageStores> WriteBatch::list_stores() const {
  std::vector<PageStores> pages;
  for (const auto& [page_offset, page] : pages_) {
    ByteMap bytes;
    bytes.copy_range(bytes_, {page_offset, page.end_offset});
    if (bytes.get_byte_count() == 0) continue;
    PageStores& entry = pages.emplace_back();
    for (const auto& [offset, piece] : bytes.get_pieces())
      entry.stores.push_back({offset, offset + piece.size()});
    entry.range = {entry.stores.front().begin, entry.stores.back().end};
    entry.base = join_to_string(base_.read_range(entry.range));
    entry.order = {std::max(page.order.data_version, conditions_.base_data_version.value_or(0)),
                   page.order.evidence};
  }
  return pages;
}

std::unique_ptr<WriteBatch> WriteBatch::extract_stores(std::span<const FileRange> ranges) {
  auto extracted = std::make_unique<WriteBatch>(is_append_, parity_ratio_);
  extracted->conditions_ = conditions_;
  for (const FileRange range : ranges) extracted->bytes_.copy_range(bytes_, range);
  const ByteMap all_bytes = std::exchange(bytes_, {});
  for (const FileRange gap : extracted->bytes_.find_gaps({0, all_bytes.get_end()}))
    bytes_.copy_range(all_bytes, gap);
  return extracted;
}

std::vector<FileRange> find_differences(std::string_view bytes, std::string_view base) {
  std::vector<FileRange> ranges;
  for (size_t index = 0; index < bytes.size(); ++index) {
    if (index < base.size() && bytes[index] == base[index]) continue;
    append_offset(ranges, index);
  }
  return ranges;
}

}  // namespace exnode::client
