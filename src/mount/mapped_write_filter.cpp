#include "mount/mapped_write_filter.h"

#include <openssl/sha.h>

#include <algorithm>

namespace exnode::mount {
namespace {

uint64_t get_page_offset(uint64_t offset) { return offset - offset % get_page_size(); }

/// Returns the first of the sorted `boundaries` after `offset`, or UINT64_MAX.
uint64_t find_next_boundary(const std::vector<uint64_t>& boundaries, uint64_t offset) {
  const auto boundary = std::ranges::upper_bound(boundaries, offset);
  return boundary == boundaries.end() ? UINT64_MAX : *boundary;
}

bool is_in_divided_page(const std::vector<uint64_t>& boundaries, uint64_t offset) {
  const uint64_t page_offset = get_page_offset(offset);
  return find_next_boundary(boundaries, page_offset) < page_offset + get_page_size();
}

}  // namespace

MappedWriteFilter::Digest MappedWriteFilter::compute_digest(std::string_view bytes) {
  Digest digest{};
  SHA256(reinterpret_cast<const unsigned char*>(bytes.data()), bytes.size(), digest.data());
  return digest;
}

void MappedWriteFilter::record_fill(InodeId inode, client::FileRange range,
                                    const BufferList& bytes) {
  const std::lock_guard lock(mutex_);
  parts_.erase(parts_.lower_bound({inode, range.begin}), parts_.lower_bound({inode, range.end}));
  if (const std::vector<uint64_t> boundaries = list_boundaries_(inode); !boundaries.empty()) {
    client::ByteMap pages;
    pages.insert(range.begin, bytes);
    for (uint64_t begin = range.begin, end = 0; begin < pages.get_end(); begin = end) {
      end = std::min({find_next_boundary(boundaries, begin),
                      get_page_offset(begin) + get_page_size(), pages.get_end()});
      if (!is_in_divided_page(boundaries, begin)) continue;
      std::string part_bytes;
      for (const Buffer& buffer : pages.read_range({begin, end})) part_bytes += buffer.get_view();
      parts_[{inode, begin}] = {end, compute_digest(part_bytes)};
    }
  }
  is_empty_ = parts_.empty();
}

std::vector<client::FileRange> MappedWriteFilter::take_changed_ranges(InodeId inode,
                                                                      uint64_t offset,
                                                                      std::string_view bytes) {
  const uint64_t end = offset + bytes.size();
  std::vector<client::FileRange> ranges{{offset, end}};
  if (is_empty_) return ranges;
  const std::lock_guard lock(mutex_);
  for (auto entry = parts_.lower_bound({inode, offset}), last = parts_.lower_bound({inode, end});
       entry != last; ++entry) {
    const uint64_t begin = entry->first.second;
    Part& part = entry->second;
    // A part that the end of the file has shortened gets another digest, and so is written.
    const Digest digest = compute_digest(bytes.substr(begin - offset, part.end - begin));
    part.end = std::min(part.end, end);
    if (std::exchange(part.digest, digest) != digest) continue;
    ranges.back().end = begin;
    ranges.push_back({part.end, end});
  }
  std::erase_if(ranges, [](const client::FileRange& range) { return range.begin == range.end; });
  return ranges;
}

void MappedWriteFilter::remove_unlocked_pages(InodeId inode) {
  if (is_empty_) return;
  const std::lock_guard lock(mutex_);
  const std::vector<uint64_t> boundaries = list_boundaries_(inode);
  for (auto entry = parts_.lower_bound({inode, 0});
       entry != parts_.end() && entry->first.first == inode;) {
    entry = is_in_divided_page(boundaries, entry->first.second) ? std::next(entry)
                                                                : parts_.erase(entry);
  }
  is_empty_ = parts_.empty();
}

}  // namespace exnode::mount
