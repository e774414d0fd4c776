#include "mount/mapped_write_filter.h"

#include <algorithm>

#include "mount/page_digest.h"

namespace exnode::mount {
namespace {

using client::FileRange;

uint64_t get_page_offset(uint64_t offset) { return offset - offset % get_page_size(); }

bool has_overlap(const std::multimap<InodeId, FileRange>& ranges, InodeId inode, FileRange range) {
  const auto [first, last] = ranges.equal_range(inode);
  return std::any_of(first, last, [&](const auto& entry) {
    return entry.second.begin < range.end && range.begin < entry.second.end;
  });
}

/// Returns a new page that starts with `bytes` and is padded with zeros.
Buffer make_page(std::string_view bytes) {
  Buffer page = Buffer::allocate(get_page_size());
  std::fill(page.data() + bytes.copy(page.data(), page.size()), page.data() + page.size(), 0);
  return page;
}

MappedWriteFilter::Copy make_copy(std::string_view bytes) {
  const Buffer page = make_page(bytes);
  return {page, true, compute_page_digest(page.get_view())};
}

std::vector<MappedWriteFilter::Copy> split_pages(std::string_view bytes, uint64_t length) {
  std::vector<MappedWriteFilter::Copy> pages;
  for (uint64_t position = 0; position < length; position += get_page_size()) {
    pages.push_back(make_copy(bytes.substr(std::min(position, bytes.size()))));
  }
  return pages;
}

}  // namespace

MappedWriteFilter::Copy* MappedWriteFilter::find_copy(InodeId inode, uint64_t page_offset) {
  for (Copies& copies : generations_) {
    if (const auto entry = copies.find({inode, page_offset}); entry != copies.end())
      return &entry->second;
  }
  return nullptr;
}

uint64_t* MappedWriteFilter::find_digest(InodeId inode, uint64_t page_offset, bool may_insert) {
  const uint64_t page_index = page_offset / get_page_size();
  const std::pair key(inode, page_index / DigestGroup().size());
  const auto group = may_insert && digests_.size() < max_group_count_
                         ? digests_.try_emplace(key).first
                         : digests_.find(key);
  return group == digests_.end() ? nullptr : &group->second[page_index % DigestGroup().size()];
}

void MappedWriteFilter::start_generation() {
  const Copies oldest = std::exchange(generations_[1], std::exchange(generations_[0], {}));
  // A large mapping must not take the copies of the small ones, which mounts share most closely.
  for (auto first = oldest.begin(), last = first; first != oldest.end(); first = last) {
    last = oldest.lower_bound({first->first.first + 1, 0});
    const size_t count = std::distance(first, last);
    if (count <= generation_size_ / 8 && generations_[0].size() + count <= generation_size_ / 2)
      generations_[0].insert(first, last);
  }
}

void MappedWriteFilter::store_copy(InodeId inode, uint64_t page_offset, Copy copy) {
  if (generations_[0].size() >= generation_size_) start_generation();
  copy.is_current &= !has_overlap(changes_, inode, {page_offset, page_offset + get_page_size()});
  if (uint64_t* digest = find_digest(inode, page_offset, /*may_insert=*/true))
    *digest = copy.digest;
  generations_[1].erase({inode, page_offset});
  generations_[0][{inode, page_offset}] = std::move(copy);
}

void MappedWriteFilter::record_fill(InodeId inode, FileRange range, const BufferList& bytes) {
  std::vector<Copy> pages = split_pages(client::join_to_string(bytes), range.end - range.begin);
  const std::lock_guard lock(mutex_);
  for (size_t index = 0; index < pages.size(); ++index) {
    store_copy(inode, range.begin + index * get_page_size(), std::move(pages[index]));
  }
}

void MappedWriteFilter::remove_copies(InodeId inode, FileRange range) {
  const std::lock_guard lock(mutex_);
  for (Copies& copies : generations_) {
    copies.erase(copies.lower_bound({inode, range.begin}), copies.lower_bound({inode, range.end}));
  }
  const uint64_t group_size = get_page_size() * DigestGroup().size();
  digests_.erase(digests_.lower_bound({inode, range.begin / group_size}),
                 digests_.upper_bound({inode, (range.end - 1) / group_size}));
}

void MappedWriteFilter::clear_tail(InodeId inode, uint64_t offset) {
  const std::lock_guard lock(mutex_);
  Copy* copy = offset % get_page_size() == 0 ? nullptr : find_copy(inode, get_page_offset(offset));
  if (copy == nullptr) return;
  Copy head = make_copy(copy->bytes.get_view().substr(0, offset % get_page_size()));
  head.is_current = copy->is_current;
  store_copy(inode, get_page_offset(offset), std::move(head));
}

MappedWriteFilter::Hold MappedWriteFilter::start_change(InodeId inode, FileRange range) {
  std::unique_lock lock(mutex_);
  const auto change = changes_.emplace(inode, range);
  for (Copies& copies : generations_) {
    std::for_each(copies.lower_bound({inode, get_page_offset(range.begin)}),
                  copies.lower_bound({inode, range.end}),
                  [](auto& entry) { entry.second.is_current = false; });
  }
  write_finished_.wait(lock, [&] { return !has_overlap(writes_, inode, range); });
  return {nullptr, [this, change](void*) {
            const std::lock_guard guard(mutex_);
            changes_.erase(change);
          }};
}

Status MappedWriteFilter::write_pages(InodeId inode, uint64_t offset, std::string_view bytes,
                                      absl::FunctionRef<Status(std::span<Copy>)> write) {
  std::vector<Copy> pages = split_pages(bytes, bytes.size());
  const uint64_t page_size = get_page_size();
  const FileRange range{offset, offset + pages.size() * page_size};
  std::vector<Copy> copies;
  std::unique_lock lock(mutex_);
  for (uint64_t begin = range.begin; begin < range.end; begin += page_size) {
    const Copy* copy = find_copy(inode, begin);
    copies.push_back(copy != nullptr
                         ? *copy
                         : Copy{{}, !has_overlap(changes_, inode, {begin, begin + page_size})});
    if (const uint64_t* digest = find_digest(inode, begin)) copies.back().digest = *digest;
  }
  // Only a current page is written whole, and so delays a change.
  const bool has_current_page = std::ranges::any_of(copies, &Copy::is_current);
  const auto entry = writes_.emplace(inode, has_current_page ? range : FileRange());
  lock.unlock();
  Status status = write(copies);
  lock.lock();
  for (size_t index = 0; status && index < pages.size(); ++index) {
    // The kernel zeroes a page beyond its size, where the file may already have bytes.
    const size_t length = bytes.size() - index * page_size;
    const bool has_lost_tail =
        copies[index].bytes.get_view().find_first_not_of('\0', length) != std::string_view::npos;
    pages[index].is_current = copies[index].is_current && !has_lost_tail;
    store_copy(inode, offset + index * page_size, std::move(pages[index]));
  }
  writes_.erase(entry);
  write_finished_.notify_all();
  return status;
}

}  // namespace exnode::mount
