#include "mount/page_cache.h"

#include <linux/fuse.h>
#include <sys/uio.h>

#include <algorithm>
#include <utility>

#include "common/error.h"

namespace exnode::mount {
namespace {

constexpr Duration kMaxReplyDelay = 1s;

/// Sends a STORE notification for the byte before `size`, with an unreadable payload. The kernel
/// raises the size first and then fails with EFAULT, so no page is changed. A real byte could
/// overwrite a newer one in a writer's page.
void raise_kernel_size(fuse_session* session, InodeId inode, uint64_t size) {
  struct {
    fuse_out_header header;
    fuse_notify_store_out store;
  } message{{.len = sizeof(message) + 1, .error = FUSE_NOTIFY_STORE},
            {.nodeid = inode, .offset = size - 1, .size = 1}};
  const std::array<iovec, 2> parts{{{&message, sizeof(message)}, {nullptr, 1}}};
  std::ignore = writev(fuse_session_fd(session), parts.data(), parts.size());
}

}  // namespace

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
  if (--state.open_count > 0) return;
  state.has_reader = false;
  if (state.has_pages()) stripe.closed_files[inode] = state;
  stripe.open_files.erase(entry);
}

void PageCache::forget_file(InodeId inode) {
  Stripe& stripe = get_stripe(inode);
  const std::lock_guard lock(stripe.mutex);
  stripe.closed_files.erase(inode);
  stripe.kernel_sizes.erase(inode);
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

void PageCache::record_reported_size(InodeId inode, uint64_t size, bool is_forced) {
  Stripe& stripe = get_stripe(inode);
  const std::lock_guard lock(stripe.mutex);
  KernelSize& kernel_size = stripe.kernel_sizes.try_emplace(inode, KernelSize{size}).first->second;
  kernel_size.lower_bound = std::min(kernel_size.lower_bound, size);
  kernel_size.upper_bound = is_forced ? size : std::max(kernel_size.upper_bound, size);
  const bool has_shrunk = size < std::exchange(kernel_size.last_reported, size);
  if (is_forced || has_shrunk) kernel_size.unstable_until = Clock::now() + kMaxReplyDelay;
}

void PageCache::record_written_size(InodeId inode, uint64_t size) {
  Stripe& stripe = get_stripe(inode);
  const std::lock_guard lock(stripe.mutex);
  uint64_t& upper_bound = stripe.kernel_sizes[inode].upper_bound;
  upper_bound = std::max(upper_bound, size);
}

uint64_t PageCache::get_size_limit(InodeId inode) {
  Stripe& stripe = get_stripe(inode);
  const std::lock_guard lock(stripe.mutex);
  const auto entry = stripe.kernel_sizes.find(inode);
  return entry == stripe.kernel_sizes.end() ? 0 : entry->second.upper_bound;
}

void PageCache::lower_size_limit(InodeId inode, uint64_t old_limit, uint64_t size) {
  Stripe& stripe = get_stripe(inode);
  const std::lock_guard lock(stripe.mutex);
  uint64_t& upper_bound = stripe.kernel_sizes[inode].upper_bound;
  if (upper_bound == old_limit) upper_bound = size;
}

void PageCache::fence_extensions(InodeId inode, uint64_t version) {
  Stripe& stripe = get_stripe(inode);
  std::unique_lock lock(stripe.mutex);
  stripe.kernel_sizes[inode].fenced_version = version;
  // An extension that has raised the size can wait for a page whose write-back this request blocks.
  stripe.extension_finished.wait_for(lock, kMaxReplyDelay, [&] {
    return std::ranges::count(stripe.extending_inodes, inode) == 0;
  });
}

void PageCache::extend_file(InodeId inode, uint64_t size, uint64_t version) {
  Stripe& stripe = get_stripe(inode);
  std::unique_lock lock(stripe.mutex);
  auto entry = stripe.kernel_sizes.find(inode);
  const uint64_t lower_bound = entry == stripe.kernel_sizes.end() ? 0 : entry->second.lower_bound;
  if (size <= lower_bound) return;
  lock.unlock();
  // The zeros that pad the old last page must not become readable.
  drop_pages(inode, lower_bound);
  lock.lock();
  entry = stripe.kernel_sizes.find(inode);
  if (entry != stripe.kernel_sizes.end()) {
    if (version < entry->second.fenced_version) return;
    entry->second.upper_bound = std::max(entry->second.upper_bound, size);
  }
  stripe.extending_inodes.push_back(inode);
  lock.unlock();
  const TimePoint start_time = Clock::now();
  raise_kernel_size(session_, inode, size);
  lock.lock();
  stripe.extending_inodes.erase(std::ranges::find(stripe.extending_inodes, inode));
  stripe.extension_finished.notify_all();
  lock.unlock();
  // The notification leaves an empty page, which would split the next readahead.
  fuse_lowlevel_notify_inval_inode(session_, inode, static_cast<off_t>(size - 1), 1);
  lock.lock();
  entry = stripe.kernel_sizes.find(inode);
  if (entry == stripe.kernel_sizes.end() || start_time < entry->second.unstable_until) return;
  entry->second.lower_bound = std::max(entry->second.lower_bound, size);
}

void PageCache::prepare_growth(const pb::Inode& record, uint64_t size) {
  const std::array<uint32_t, 3> permissions{record.mode(), record.uid(), record.gid()};
  Stripe& stripe = get_stripe(record.id());
  std::unique_lock lock(stripe.mutex);
  const auto entry = stripe.kernel_sizes.find(record.id());
  if (entry == stripe.kernel_sizes.end()) return;
  if (std::exchange(entry->second.permissions, permissions) != permissions) return;
  const auto file = stripe.open_files.find(record.id());
  if (file == stripe.open_files.end() || !file->second.has_pages()) return;
  lock.unlock();
  extend_file(record.id(), size, record.version());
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
