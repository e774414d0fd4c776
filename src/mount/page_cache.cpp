#include "mount/page_cache.h"

#include "common/error.h"

namespace exnode::mount {

void PageCache::open_file(const pb::Inode& record, Access access) {
  Stripe& stripe = get_stripe(record.id());
  std::unique_lock lock(stripe.mutex);
  OpenFile& state = stripe.open_files[record.id()];
  if (state.open_count == 0) {
    auto node = stripe.closed_files.extract(record.id());
    // A FORGET need not release the kernel's last reference, so an unknown file may have pages.
    state = node ? node.mapped() : OpenFile{.inode = record.id(), .last_fill = ++stripe.fill_count};
  }
  ++state.open_count;
  state.has_reader = state.has_reader || access == Access::kRead;
  if (access != Access::kRead) ++state.writer_count;
  if (access == Access::kCachedWrite) ++state.cached_writer_count;
  lock.unlock();
  fuse_lowlevel_notify_inval_inode(session_, record.id(), -1, 0);
  validate_pages(record);
}

void PageCache::close_file(InodeId inode, Access access) {
  Stripe& stripe = get_stripe(inode);
  const std::lock_guard lock(stripe.mutex);
  const auto entry = stripe.open_files.find(inode);
  CHECK(entry != stripe.open_files.end());
  OpenFile& state = entry->second;
  if (access != Access::kRead) --state.writer_count;
  if (access == Access::kCachedWrite) --state.cached_writer_count;
  if (--state.open_count > 0) return;
  state.has_reader = false;
  if (state.has_pages()) stripe.closed_files[inode] = state;
  stripe.open_files.erase(entry);
}

void PageCache::forget_file(InodeId inode) {
  Stripe& stripe = get_stripe(inode);
  const std::lock_guard lock(stripe.mutex);
  stripe.closed_files.erase(inode);
}

void PageCache::record_fill(InodeId inode, bool is_read) {
  Stripe& stripe = get_stripe(inode);
  const std::lock_guard lock(stripe.mutex);
  OpenFile& state = stripe.open_files.at(inode);
  state.last_fill = ++stripe.fill_count;
  state.has_reader = state.has_reader || is_read;
}

void PageCache::mark_outdated(InodeId inode) {
  Stripe& stripe = get_stripe(inode);
  const std::lock_guard lock(stripe.mutex);
  stripe.open_files.at(inode).data_version.reset();
}

void PageCache::validate_pages(const pb::Inode& record) {
  const auto file = find_open_file(record.id());
  if (!file || file->data_version >= record.data_version()) return;
  drop_pages(record.id());
  Stripe& stripe = get_stripe(record.id());
  const std::lock_guard lock(stripe.mutex);
  const auto entry = stripe.open_files.find(record.id());
  if (entry == stripe.open_files.end() || entry->second.data_version >= record.data_version()) {
    return;
  }
  entry->second.data_version = record.data_version();
  entry->second.size = record.size();
}

void PageCache::drop_pages(InodeId inode, uint64_t offset, uint64_t length) {
  Stripe& stripe = get_stripe(inode);
  std::unique_lock lock(stripe.mutex);
  auto entry = stripe.open_files.find(inode);
  if (entry == stripe.open_files.end() || !entry->second.has_pages()) return;
  const uint64_t last_fill = entry->second.last_fill;
  lock.unlock();
  fuse_lowlevel_notify_inval_inode(session_, inode, static_cast<off_t>(offset),
                                   static_cast<off_t>(length));
  if (offset != 0 || length != 0) return;
  lock.lock();
  entry = stripe.open_files.find(inode);
  if (entry == stripe.open_files.end()) return;
  entry->second.last_dropped_fill = std::max(entry->second.last_dropped_fill, last_fill);
}

void PageCache::extend_file(InodeId inode, uint64_t size, char last_byte) {
  fuse_bufvec range{.count = 1, .buf = {{.size = 1, .mem = &last_byte}}};
  fuse_lowlevel_notify_store(session_, inode, static_cast<off_t>(size - 1), &range,
                             FUSE_BUF_NO_SPLICE);
  fuse_lowlevel_notify_inval_inode(session_, inode, static_cast<off_t>(size - 1), 1);
}

std::optional<PageCache::OpenFile> PageCache::find_open_file(InodeId inode) {
  Stripe& stripe = get_stripe(inode);
  const std::lock_guard lock(stripe.mutex);
  const auto entry = stripe.open_files.find(inode);
  if (entry == stripe.open_files.end()) return std::nullopt;
  return entry->second;
}

std::vector<PageCache::OpenFile> PageCache::list_open_files() {
  std::vector<OpenFile> files;
  for (Stripe& stripe : stripes_) {
    const std::lock_guard lock(stripe.mutex);
    for (const auto& [inode, state] : stripe.open_files) files.push_back(state);
  }
  return files;
}

}  // namespace exnode::mount
