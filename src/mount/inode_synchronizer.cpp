#include "mount/inode_synchronizer.h"

#include <algorithm>
#include <thread>

namespace exnode::mount {
namespace {

using SizeCheck = KernelInodes::SizeCheck;

/// Concurrent renames can make the records of a directory's ancestors appear to form a cycle.
constexpr size_t kMaxPathDepth = 4096;
/// The walk may wait for the very lookup that waits for it, which then takes a new node instead.
constexpr Duration kMoveTimeout = 100ms;
constexpr Duration kMaxResizePollInterval = 100ms;
/// The walk sets the size, and then waits for the pages of the READ that waits for it.
constexpr Duration kLowerSizeTimeout = 250ms;

uint64_t get_xattr_version(const pb::Inode& record) {
  return record.has_xattrs() ? record.version() : 0;
}

}  // namespace

KernelAttributes InodeSynchronizer::get_attributes(pb::Inode record) {
  KernelAttributes attributes;
  if (S_ISREG(record.mode())) {
    file_io_.overlay_attributes(record);
    attributes.size = record.size();
  }
  attributes.mode = record.mode();
  attributes.uid = record.uid();
  attributes.gid = record.gid();
  return attributes;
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

void InodeSynchronizer::synchronize_inode(const pb::Inode& record,
                                          const std::stop_token& stop_token) {
  pages_.validate_pages(record);
  if (!has_current_attributes(record)) synchronize_attributes(record, stop_token);
  validate_acls(record);
}

bool InodeSynchronizer::synchronize_attributes(const pb::Inode& record,
                                               const std::stop_token& stop_token,
                                               bool waits_for_forced_reply) {
  const KernelAttributes attributes = get_attributes(record);
  if (kernel_inodes_.is_current(record.id(), attributes, SizeCheck::kExact)) return true;
  // A second name would make the kernel move a directory.
  const auto path = S_ISDIR(record.mode()) ? find_directory_path(record.id(), stop_token)
                                           : self_client_.get_index_path(record.id());
  if (!path) return true;
  const auto probe = [&] {
    return self_client_.walk_path(*path, stop_token).transform([](const struct stat& status) {
      return KernelAttributes(status);
    });
  };
  return kernel_inodes_.refresh_attributes(record.id(), attributes, record.version(), probe,
                                           waits_for_forced_reply);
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

void InodeSynchronizer::lower_size(InodeId inode, uint64_t end_offset,
                                   const std::stop_token& stop_token) {
  if (kernel_inodes_.list_possible_sizes(inode).back() <= end_offset) return;
  self_client_.walk_path(self_client_.get_index_path(inode), stop_token, kLowerSizeTimeout);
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

bool InodeSynchronizer::walk_to_directory(InodeId directory, const std::stop_token& stop_token) {
  const auto path = find_directory_path(directory, stop_token);
  const auto status = path ? self_client_.walk_path(*path, stop_token, kMoveTimeout) : std::nullopt;
  return status && status->st_ino == directory;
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
