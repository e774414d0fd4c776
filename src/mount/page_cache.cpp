#include "mount/page_cache.h"

#include <algorithm>

#include "common/error.h"
#include "common/hash_tables.h"

namespace exnode::mount {

PageCache::OpenFile& PageCache::Stripe::activate_file(OpenFile& file) {
  if (file.is_idle()) active_inodes.insert(file.inode);
  file.activation_time = Clock::now();
  return file;
}

void PageCache::open_file(InodeId inode, Access access) {
  Stripe& stripe = get_stripe(inode);
  const std::lock_guard lock(stripe.mutex);
  OpenFile& state = stripe.open_files.try_emplace(inode, OpenFile{inode}).first->second;
  stripe.activate_file(state);
  ++state.open_count;
  if (access.can_read) ++state.reader_count;
  if (access.can_write) ++state.writer_count;
  if (access.can_read && access.can_write) ++state.read_write_count;
}

void PageCache::close_file(InodeId inode, Access access) {
  Stripe& stripe = get_stripe(inode);
  std::unique_lock lock(stripe.mutex);
  const auto get_state = [&]() -> OpenFile& { return stripe.open_files.at(inode); };
  while (get_state().open_count == 1 && get_state().has_pages()) {
    lock.unlock();
    drop_pages(inode);
    lock.lock();
  }
  OpenFile& state = get_state();
  if (access.can_read) --state.reader_count;
  if (access.can_write) --state.writer_count;
  if (access.can_read && access.can_write) --state.read_write_count;
  if (--state.open_count > 0) return;
  stripe.open_files.erase(inode);
  stripe.active_inodes.erase(inode);
  shrink_sparse_table(stripe.open_files);
}

void PageCache::record_fill(InodeId inode) {
  Stripe& stripe = get_stripe(inode);
  const std::lock_guard lock(stripe.mutex);
  stripe.activate_file(stripe.open_files.at(inode)).last_fill = ++stripe.fill_count;
}

void PageCache::mark_outdated(InodeId inode) {
  Stripe& stripe = get_stripe(inode);
  const std::lock_guard lock(stripe.mutex);
  stripe.activate_file(stripe.open_files.at(inode)).data_version.reset();
}

bool PageCache::has_outdated_pages(const pb::Inode& record) {
  const auto file = find_open_file(record.id());
  return file && file->has_pages() && file->data_version < record.data_version();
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

bool PageCache::invalidate_attributes(InodeId inode) {
  bool is_known = true;
  for (const NodeId node : nodes_.list_nodes(inode)) {
    is_known &= fuse_lowlevel_notify_inval_inode(session_, node, -1, 0) == 0;
  }
  return is_known;
}

std::optional<PageCache::OpenFile> PageCache::find_open_file(InodeId inode) {
  Stripe& stripe = get_stripe(inode);
  const std::lock_guard lock(stripe.mutex);
  const auto entry = stripe.open_files.find(inode);
  if (entry == stripe.open_files.end()) return std::nullopt;
  return entry->second;
}

std::vector<PageCache::OpenFile> PageCache::list_open_files(std::optional<ShardId> shard) {
  std::vector<OpenFile> files;
  for (Stripe& stripe : stripes_) {
    const std::lock_guard lock(stripe.mutex);
    for (const auto& [inode, state] : stripe.open_files) {
      if (!shard || get_shard(inode) == *shard) files.push_back(state);
    }
  }
  return files;
}

void PageCache::activate_file(InodeId inode) {
  Stripe& stripe = get_stripe(inode);
  const std::lock_guard lock(stripe.mutex);
  const auto entry = stripe.open_files.find(inode);
  if (entry != stripe.open_files.end()) stripe.activate_file(entry->second);
}

bool PageCache::deactivate_file(InodeId inode, TimePoint limit) {
  Stripe& stripe = get_stripe(inode);
  const std::lock_guard lock(stripe.mutex);
  const auto entry = stripe.open_files.find(inode);
  if (entry == stripe.open_files.end() || entry->second.activation_time > limit) return false;
  entry->second.activation_time = {};
  stripe.active_inodes.erase(inode);
  return true;
}

std::vector<PageCache::OpenFile> PageCache::list_active_files() {
  std::vector<OpenFile> files;
  for (Stripe& stripe : stripes_) {
    const std::lock_guard lock(stripe.mutex);
    for (const InodeId inode : stripe.active_inodes) files.push_back(stripe.open_files.at(inode));
  }
  return files;
}

}  // namespace exnode::mount
