#include "mount/cache/inode_synchronizer.h"

#include <algorithm>
#include <future>
#include <thread>

#include "mount/cache/hidden_size.h"

namespace exnode::mount {
namespace {

using SizeCheck = KernelInodes::SizeCheck;

/// Concurrent renames can make the records of a directory's ancestors appear to form a cycle.
constexpr size_t kMaxPathDepth = 4096;
/// The walk may wait for the very lookup that waits for it, which then takes a new node instead.
constexpr Duration kMoveTimeout = 100ms;
constexpr Duration kMaxResizePollInterval = 100ms;
/// This mount's resize keeps the kernel from lowering its size, and may wait for another mount that
/// is in the same state. After this long a revocation relies on lower_size instead.
constexpr Duration kMaxResizeDelay = 100ms;
/// The holder of the inode's lock may be waiting for the caller.
constexpr Duration kMaxLockDelay = 20ms;
constexpr Duration kLockPollInterval = 200us;
/// The names under which lower_size walks to one file.
constexpr int kIndexAliasCount = 4;

uint64_t get_xattr_version(const pb::Inode& record) {
  return record.has_xattrs() ? record.version() : 0;
}

KernelAttributes make_kernel_attributes(const pb::Inode& record) {
  KernelAttributes attributes;
  if (S_ISREG(record.mode())) attributes.size = record.size();
  attributes.mode = record.mode();
  attributes.uid = record.uid();
  attributes.gid = record.gid();
  return attributes;
}

}  // namespace

pb::Inode InodeSynchronizer::overlay_record(pb::Inode record) {
  if (S_ISREG(record.mode())) file_io_.overlay_attributes(record);
  return record;
}

pb::Inode InodeSynchronizer::get_known_record(InodeId inode) {
  pb::Inode record;
  record.set_id(inode);
  file_io_.overlay_attributes(record);
  return record;
}

KernelAttributes InodeSynchronizer::get_attributes(pb::Inode record) {
  return make_kernel_attributes(overlay_record(std::move(record)));
}

bool InodeSynchronizer::has_current_attributes(const pb::Inode& record) {
  const auto file = pages_.find_open_file(record.id());
  const SizeCheck size_check = !file                    ? SizeCheck::kNone
                               : file->reader_count > 0 ? SizeCheck::kExact
                                                        : SizeCheck::kUnderLock;
  return kernel_inodes_.is_current(record.id(), get_attributes(record), size_check);
}

bool InodeSynchronizer::is_synchronized(const pb::Inode& record) {
  return !pages_.has_outdated_pages(record) && has_current_attributes(record) &&
         !kernel_inodes_.has_outdated_acl(record.id(), get_xattr_version(record));
}

void InodeSynchronizer::validate_pages(const pb::Inode& record, const std::stop_token& stop_token) {
  const InodeId inode = record.id();
  const auto file = pages_.find_open_file(inode);
  if (!file) return;
  if (file->has_pages()) {
    // A drop loses what the kernel later writes into a page that it has pinned, as for a direct
    // read. So a page that may be dirty is dropped only if it has changed.
    const Duration timeout = file->may_have_dirty_pages() ? client::kCacheLeaseDuration : 0s;
    const auto changes =
        file->validated_count < file->outdated_count
            ? std::nullopt
            : file_io_.list_data_changes(record, file->data_version, stop_token, timeout);
    if (!changes || !changes->empty()) pages_.record_remote_change(inode);
    uint64_t dropped_end = 0;
    for (auto [begin, end] : changes.value_or(std::vector<client::FileRange>{{0, INT64_MAX}})) {
      begin = std::max(begin, dropped_end);
      if (begin >= end) continue;
      // Another mount waits for this drop, and must not depend on this one's depots.
      const PageCache::Hold hold = pages_.stop_delayed_writes(inode, {begin, end});
      const auto change = mapped_writes_.start_change(inode, {begin, end});
      pages_.drop_pages(inode, begin, changes ? end - begin : 0);
      dropped_end = (end + get_page_size() - 1) / get_page_size() * get_page_size();
    }
  }
  pages_.record_validation(*file, record.data_version());
}

bool InodeSynchronizer::synchronize_inode(const pb::Inode& record,
                                          const std::stop_token& stop_token) {
  validate_pages(overlay_record(record), stop_token);
  const bool is_applied =
      has_current_attributes(record) || synchronize_attributes(record, stop_token);
  validate_acls(record);
  return is_applied;
}

void InodeSynchronizer::confirm_inode(const pb::Inode& record, const std::stop_token& stop_token) {
  const InodeId inode = record.id();
  for (Duration delay = 100us;
       !synchronize_inode(record, stop_token) && !stop_token.stop_requested();
       delay = std::min(2 * delay, kMaxResizePollInterval)) {
    const auto file = pages_.find_open_file(inode);
    if (!file || file->reader_count == 0) return;
    // A larger size matters only for pages.
    if (overlay_record(record).size() <= kernel_inodes_.get_min_size(inode) &&
        (file->last_fill == 0 ||
         pages_.find_activity_age(inode, PageCache::Activity::kResize) > kMaxResizeDelay)) {
      return;
    }
    std::this_thread::sleep_for(delay);
  }
}

void InodeSynchronizer::extend_size(const pb::Inode& record, const std::stop_token& stop_token) {
  const InodeId inode = record.id();
  if (!S_ISREG(record.mode()) || !pages_.find_open_file(inode) ||
      !kernel_inodes_.may_be_shorter(inode, record.size()))
    return;
  validate_pages(record, stop_token);
  // During a truncation, this drop would block on a dirty page.
  if (!pages_.find_activity_age(inode, PageCache::Activity::kResize))
    drop_padding(inode, record.size());
  const uint64_t old_size = kernel_inodes_.get_min_size(inode);
  kernel_inodes_.raise_size(inode, record.size(), record.version(), [&](uint64_t size) {
    pages_.raise_size(inode, size);
    // Until now, a write-back has zeroed the last page beyond the old size, also after a new fill.
    if (old_size < size && pages_.may_have_dirty_pages(inode))
      pages_.drop_pages(inode, old_size, size - old_size);
  });
}

void InodeSynchronizer::hide_size(InodeId inode) {
  const auto can_hide = [&] {
    const auto file = pages_.find_open_file(inode);
    return file && file->writer_count == 0 && !file->has_pages() &&
           !names_.get_cache().find_inode(inode);
  };
  if (!can_hide()) return;
  if (const auto file = pages_.find_open_file(inode);
      file && file->finished_seek_count < file->seek_count) {
    std::packaged_task<void()> finish_seeks(
        [this, inode, count = file->seek_count] { pages_.finish_seeks(inode, count); });
    const auto completion = finish_seeks.get_future();
    self_client_.wait_for_file_lock(inode, std::move(finish_seeks));
    // The periodic check tries again.
    if (completion.wait_for(client::kCacheLeaseDuration) != std::future_status::ready) return;
  }
  const uint64_t hidden_size = make_hidden_size(get_known_record(inode).size());
  // An open, fill or seek that follows the second check finds the size uncertain, and corrects it.
  kernel_inodes_.raise_size(inode, hidden_size, UINT64_MAX, [&](uint64_t size) {
    if (const auto hold = pages_.try_start_hiding(inode); hold && can_hide()) {
      kernel_inodes_.set_last_hidden_size(inode, size);
      pages_.raise_size(inode, size);
    }
  });
}

Status InodeSynchronizer::prepare_seek(const pb::Inode& record, const std::stop_token& stop_token,
                                       bool waits_for_forced_reply) {
  pages_.start_seek(record.id());
  while (!synchronize_attributes(record, stop_token, waits_for_forced_reply) &&
         kernel_inodes_.may_be_longer(record.id(), kMinHiddenSize - 1)) {
    if (stop_token.stop_requested()) return make_error(ErrorCode::kCancelled, "lseek cancelled");
    std::this_thread::sleep_for(kLockPollInterval);
  }
  return {};
}

bool InodeSynchronizer::is_size_hidden(InodeId inode) {
  return kernel_inodes_.get_min_size(inode) >= kMinHiddenSize;
}

void InodeSynchronizer::drop_padding(InodeId inode, uint64_t size) {
  if (!pages_.may_have_dirty_pages(inode)) return;
  const uint64_t old_size = kernel_inodes_.get_min_size(inode);
  if (old_size < size && old_size % get_page_size() != 0) pages_.drop_pages(inode, old_size, 1);
}

void InodeSynchronizer::schedule_expiry(InodeId inode, uint64_t change_count) {
  if (const std::lock_guard lock(mutex_);
      !scheduled_expiries_.insert_or_assign(inode, change_count).second)
    return;
  self_client_.wait_for_file_lock(inode, [this, inode, change_count] {
    const bool is_valid = kernel_inodes_.expire_recent_sizes(inode, change_count);
    std::unique_lock lock(mutex_);
    const uint64_t last_count = scheduled_expiries_.extract(inode).mapped();
    lock.unlock();
    if (is_valid && last_count != change_count) schedule_expiry(inode, last_count);
  });
}

bool InodeSynchronizer::expire_recent_sizes(InodeId inode, Duration timeout) {
  if (!kernel_inodes_.find_recent_change(inode) ||
      pages_.find_open_file(inode).value_or(PageCache::CachedFile()).writer_count == 0)
    return true;
  const uint64_t change_count = kernel_inodes_.get_confirmed_change(inode);
  // Synchronous appenders hold the lock while they wait for each other's revocations.
  const auto is_saving_known_writes = [&] {
    return kernel_inodes_.has_only_known_writes(inode) &&
           pages_.find_activity_age(inode, PageCache::Activity::kFlush);
  };
  if (timeout == 0s || is_saving_known_writes()) {
    schedule_expiry(inode, change_count);
    return true;
  }
  const auto is_valid = std::make_shared<std::atomic<bool>>(true);
  std::packaged_task<void()> expire([this, inode, is_valid, change_count] {
    *is_valid = kernel_inodes_.expire_recent_sizes(inode, change_count);
  });
  const auto completion = expire.get_future();
  self_client_.wait_for_file_lock(inode, std::move(expire));
  const TimePoint deadline = Clock::now() + timeout;
  while (completion.wait_for(kLockPollInterval) != std::future_status::ready) {
    if (Clock::now() > deadline || is_saving_known_writes()) break;
  }
  return *is_valid;
}

bool InodeSynchronizer::synchronize_attributes(const pb::Inode& saved_record,
                                               const std::stop_token& stop_token,
                                               bool waits_for_forced_reply) {
  const pb::Inode record = overlay_record(saved_record);
  const KernelAttributes attributes = make_kernel_attributes(record);
  if (kernel_inodes_.is_current(record.id(), attributes, SizeCheck::kExact)) return true;
  // A second name would make the kernel move a directory.
  const auto path = S_ISDIR(record.mode()) ? find_directory_path(record.id(), stop_token)
                                           : self_client_.get_index_path(record.id());
  if (!path) return true;
  std::optional<struct stat> status;
  const auto probe = [&] {
    extend_size(record, stop_token);
    status = self_client_.walk_path(*path, stop_token);
    return std::optional<KernelAttributes>(status);
  };
  if (!kernel_inodes_.refresh_attributes(record.id(), attributes, record.version(), probe,
                                         waits_for_forced_reply))
    return false;
  if (!status || expire_recent_sizes(record.id(), waits_for_forced_reply ? kMaxLockDelay : 0s))
    return true;
  return synchronize_attributes(saved_record, stop_token, waits_for_forced_reply);
}

Status InodeSynchronizer::wait_for_valid_size(InodeId inode, const std::stop_token& stop_token) {
  for (Duration delay = 100us; !kernel_inodes_.has_valid_size(inode);
       delay = std::min(2 * delay, kMaxResizePollInterval)) {
    const pb::Inode record = TRY(names_.get_inode(inode, stop_token));
    const bool is_applied =
        synchronize_attributes(record, stop_token, /*waits_for_forced_reply=*/false);
    if (stop_token.stop_requested()) return make_error(ErrorCode::kCancelled, "stat cancelled");
    if (is_applied) break;
    std::this_thread::sleep_for(delay);
  }
  return {};
}

std::optional<bool> InodeSynchronizer::lower_size(InodeId inode, uint64_t end_offset,
                                                  const std::stop_token& stop_token,
                                                  Duration timeout, int attempt) {
  const pb::Inode record = get_known_record(inode);
  kernel_inodes_.limit_raises(inode, record.size(), record.version());
  if (!kernel_inodes_.may_be_longer(inode, end_offset)) return true;
  if (record.size() > end_offset) return std::nullopt;
  // The walk that sets the size then waits for the pages of this READ, so only the next one
  // returns. If that was the first lookup of its name, later ones of the name wait for it too
  // (d_alloc_parallel in fs/dcache.c).
  const auto status = self_client_.walk_path(
      self_client_.get_index_path(inode, attempt % kIndexAliasCount), stop_token, timeout);
  return status && std::cmp_less_equal(status->st_size, end_offset);
}

void InodeSynchronizer::start_copy(InodeId inode, const std::stop_token& stop_token) {
  kernel_inodes_.finish_writes(inode);
  kernel_inodes_.start_copy(inode, [&] {
    const auto record = names_.lease_inode(inode, stop_token);
    return record && synchronize_attributes(*record, stop_token);
  });
}

bool InodeSynchronizer::invalidate_attributes(InodeId inode) {
  bool is_known = false;
  kernel_inodes_.invalidate_attributes(inode,
                                       [&] { is_known = pages_.invalidate_attributes(inode); });
  return is_known;
}

Result<client::MetadataCache::Xattrs> InodeSynchronizer::get_acl_xattrs(
    InodeId inode, const std::stop_token& stop_token) {
  // Recorded first, so that a reply from a later record gets no timeout while this thread is
  // delayed.
  kernel_inodes_.record_acl(inode, get_xattr_version(TRY(names_.lease_inode(inode, stop_token))));
  auto xattrs = TRY(names_.get_xattrs(inode, stop_token));
  kernel_inodes_.record_acl(inode, xattrs->inode_version());
  return xattrs;
}

bool InodeSynchronizer::validate_acls(const pb::Inode& record) {
  if (!kernel_inodes_.has_outdated_acl(record.id(), get_xattr_version(record))) return true;
  // The kernel ignores the replies that overlap an invalidation, and then checks its old mode.
  if (kernel_inodes_.is_current(record.id(), get_attributes(record), SizeCheck::kNone)) {
    invalidate_attributes(record.id());
  }
  return false;
}

bool InodeSynchronizer::drop_acls(const pb::Inode& record, const std::stop_token& stop_token) {
  if (!kernel_inodes_.is_current(record.id(), get_attributes(record), SizeCheck::kNone)) {
    if (pages_.find_open_file(record.id())) return false;
    if (!synchronize_attributes(record, stop_token)) return true;
  }
  invalidate_attributes(record.id());
  return true;
}

bool InodeSynchronizer::walk_to_directory(InodeId directory, const std::stop_token& stop_token) {
  const auto path = find_directory_path(directory, stop_token);
  const auto status = path ? self_client_.walk_path(*path, stop_token, kMoveTimeout) : std::nullopt;
  return status && status->st_ino == directory;
}

InodeId InodeSynchronizer::find_locked_entry(const client::LeaseKey& entry,
                                             const std::stop_token& stop_token) {
  auto path = find_directory_path(entry.inode, stop_token);
  if (!path) return 0;
  path->push_back(entry.name);
  const auto status = self_client_.walk_path(std::move(*path), stop_token);
  return status ? status->st_ino : 0;
}

Result<SelfClient::Path> InodeSynchronizer::find_directory_path(InodeId directory,
                                                                const std::stop_token& stop_token) {
  SelfClient::Path path;
  while (directory != kRootInode) {
    const pb::Inode record = TRY(names_.get_inode(directory, stop_token));
    if (record.link_count() == 0 || path.size() == kMaxPathDepth) return make_posix_error(ENOENT);
    path.push_back(record.link_name());
    directory = record.parent();
  }
  std::ranges::reverse(path);
  return path;
}

}  // namespace exnode::mount
