#include "mount/cache/mapped_write_filter.h"

#include <algorithm>

#include "mount/cache/page_digest.h"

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

MappedWriteFilter::DigestGroup* MappedWriteFilter::find_group(InodeId inode, uint64_t page_offset,
                                                              bool may_insert) {
  const std::pair key(inode, page_offset / DigestGroup::get_size());
  const auto group = may_insert && digests_.size() < max_group_count_
                         ? digests_.try_emplace(key).first
                         : digests_.find(key);
  return group == digests_.end() ? nullptr : &group->second;
}

void MappedWriteFilter::start_generation() {
  const Copies oldest = std::exchange(generations_[1], std::exchange(generations_[0], {}));
  // A large mapping must not take the copies of the small ones, which mounts share most closely.
  for (auto first = oldest.begin(), last = first; first != oldest.end(); first = last) {
    last = oldest.lower_bound({first->first.first + 1, 0});
    const size_t count = std::distance(first, last);
    const bool is_kept =
        count <= generation_size_ / 8 && generations_[0].size() + count <= generation_size_ / 2;
    generations_[is_kept ? 0 : 2].insert(first, last);
  }
}

void MappedWriteFilter::spill_copies(size_t added_count) {
  Copies& evicted_copies = generations_[2];
  if (const std::lock_guard lock(mutex_); evicted_copies.empty()) return;
  const std::lock_guard spill_lock(spill_mutex_);
  std::unique_lock lock(mutex_);
  // At twice the rate of additions, since a generation can start half full.
  for (size_t count = 0; count < 2 * added_count && !evicted_copies.empty(); ++count) {
    const auto [key, copy] = *evicted_copies.begin();
    const auto [inode, page_offset] = key;
    if (spill_file_ && find_group(inode, page_offset) != nullptr) {
      lock.unlock();
      spill_file_->add_page(inode, page_offset, copy.bytes.get_view());
      lock.lock();
    }
    const auto entry = evicted_copies.find(key);
    if (entry != evicted_copies.end() && entry->second.bytes.data() == copy.bytes.data())
      evicted_copies.erase(entry);
  }
}

std::vector<MappedWriteFilter::Copy> MappedWriteFilter::load_copies(
    std::unique_lock<std::mutex>& lock, InodeId inode, FileRange range) {
  const uint64_t page_size = get_page_size();
  std::vector<Copy> copies;
  for (uint64_t offset = range.begin; offset < range.end; offset += page_size) {
    if (const Copy* copy = find_copy(inode, offset)) {
      copies.push_back(*copy);
      continue;
    }
    Copy& copy =
        copies.emplace_back(Copy{{}, !has_overlap(changes_, inode, {offset, offset + page_size})});
    const DigestGroup* group = find_group(inode, offset);
    if (group == nullptr) continue;
    copy.digest = group->digests[DigestGroup::get_index(offset)];
    const bool is_current = group->current_pages[DigestGroup::get_index(offset)];
    if (!spill_file_) continue;
    lock.unlock();
    copy.bytes = spill_file_->find_page(inode, offset, copy.digest);
    lock.lock();
    if (!copy.bytes.empty()) copy.is_current = is_current;
  }
  return copies;
}

void MappedWriteFilter::store_copy(InodeId inode, uint64_t page_offset, Copy copy) {
  if (generations_[0].size() >= generation_size_) start_generation();
  copy.is_current &= !has_overlap(changes_, inode, {page_offset, page_offset + get_page_size()});
  if (DigestGroup* group = find_group(inode, page_offset, /*may_insert=*/true)) {
    group->digests[DigestGroup::get_index(page_offset)] = copy.digest;
    group->current_pages[DigestGroup::get_index(page_offset)] = copy.is_current;
  }
  generations_[1].erase({inode, page_offset});
  generations_[2].erase({inode, page_offset});
  generations_[0][{inode, page_offset}] = std::move(copy);
}

void MappedWriteFilter::record_fill(InodeId inode, FileRange range, const BufferList& bytes) {
  std::vector<Copy> pages = split_pages(client::join_to_string(bytes), range.end - range.begin);
  std::unique_lock lock(mutex_);
  for (size_t index = 0; index < pages.size(); ++index) {
    store_copy(inode, range.begin + index * get_page_size(), std::move(pages[index]));
  }
  lock.unlock();
  spill_copies(pages.size());
}

void MappedWriteFilter::remove_copies(InodeId inode, FileRange range) {
  std::unique_lock lock(mutex_);
  for (Copies& copies : generations_) {
    copies.erase(copies.lower_bound({inode, range.begin}), copies.lower_bound({inode, range.end}));
  }
  const auto first = digests_.lower_bound({inode, range.begin / DigestGroup::get_size()});
  const auto last = digests_.upper_bound({inode, (range.end - 1) / DigestGroup::get_size()});
  if (first == last) return;
  digests_.erase(first, last);
  if (!spill_file_) return;
  lock.unlock();
  const std::lock_guard spill_lock(spill_mutex_);
  lock.lock();
  if (digests_.lower_bound({inode, 0}) != digests_.lower_bound({inode + 1, 0})) return;
  lock.unlock();
  spill_file_->remove_pages(inode);
}

void MappedWriteFilter::clear_tail(InodeId inode, uint64_t offset) {
  const uint64_t page_offset = get_page_offset(offset);
  if (offset == page_offset) return;
  std::unique_lock lock(mutex_);
  Copy copy = load_copies(lock, inode, {page_offset, offset}).front();
  // A fill, write or change may have run during the load.
  if (const Copy* newer_copy = find_copy(inode, page_offset)) {
    copy = *newer_copy;
  } else {
    copy.is_current = false;
  }
  if (copy.bytes.empty()) return;
  Copy head = make_copy(copy.bytes.get_view().substr(0, offset - page_offset));
  head.is_current = copy.is_current;
  store_copy(inode, page_offset, std::move(head));
}

MappedWriteFilter::Hold MappedWriteFilter::start_change(InodeId inode, FileRange range) {
  std::unique_lock lock(mutex_);
  const auto change = changes_.emplace(inode, range);
  for (Copies& copies : generations_) {
    std::for_each(copies.lower_bound({inode, get_page_offset(range.begin)}),
                  copies.lower_bound({inode, range.end}),
                  [](auto& entry) { entry.second.is_current = false; });
  }
  const uint64_t group_size = DigestGroup::get_size();
  for (auto entry = digests_.lower_bound({inode, range.begin / group_size}),
            last = digests_.upper_bound({inode, range.end / group_size});
       entry != last; ++entry) {
    const uint64_t group_offset = entry->first.second * group_size;
    for (uint64_t offset = std::max(get_page_offset(range.begin), group_offset);
         offset < std::min(range.end, group_offset + group_size); offset += get_page_size()) {
      entry->second.current_pages.reset(DigestGroup::get_index(offset));
    }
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
  std::unique_lock lock(mutex_);
  const auto entry = writes_.emplace(inode, range);
  std::vector<Copy> copies = load_copies(lock, inode, range);
  // Only a current page is written whole, and so delays a change.
  if (std::ranges::none_of(copies, &Copy::is_current)) {
    entry->second = {};
    write_finished_.notify_all();
  }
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
  lock.unlock();
  spill_copies(pages.size());
  return status;
}

}  // namespace exnode::mount
