#include "mount/cache/directory_pages.h"

namespace exnode::mount {
namespace {

/// Approximate memory for the allocations of one directory entry, without its name.
constexpr size_t kEntryOverhead = sizeof(pb::DirectoryEntry) + 64;

}  // namespace

DirectoryPages::PagePointer DirectoryPages::find_page(uint64_t handle) {
  const std::lock_guard lock(mutex_);
  const auto position = entries_by_handle_.find(handle);
  if (position == entries_by_handle_.end()) return nullptr;
  entries_.splice(entries_.begin(), entries_, position->second);
  return entries_.front().page;
}

DirectoryPages::PagePointer DirectoryPages::store_page(uint64_t handle, Page page) {
  size_t size_bytes = sizeof(Entry) + sizeof(Page);
  for (pb::DirectoryEntry& entry : *page.listing.mutable_entries()) {
    entry.clear_record();
    size_bytes += kEntryOverhead + entry.name().size();
  }
  auto shared_page = std::make_shared<const Page>(std::move(page));
  std::list<Entry> removed_entries;  // Freed outside the lock.
  const std::lock_guard lock(mutex_);
  remove_entry(handle, removed_entries);
  entries_by_handle_[handle] = entries_.insert(entries_.begin(), {handle, shared_page, size_bytes});
  used_bytes_ += size_bytes;
  while (used_bytes_ > capacity_bytes_) remove_entry(entries_.back().handle, removed_entries);
  return shared_page;
}

void DirectoryPages::erase_page(uint64_t handle) {
  std::list<Entry> removed_entries;  // Freed outside the lock.
  const std::lock_guard lock(mutex_);
  remove_entry(handle, removed_entries);
}

void DirectoryPages::remove_entry(uint64_t handle, std::list<Entry>& removed_entries) {
  const auto node = entries_by_handle_.extract(handle);
  if (!node) return;
  used_bytes_ -= node.mapped()->size_bytes;
  removed_entries.splice(removed_entries.end(), entries_, node.mapped());
}

}  // namespace exnode::mount
