#include "mount/inode_synchronizer.h"

#include <algorithm>

namespace exnode::mount {
namespace {

using SizeCheck = KernelInodes::SizeCheck;

/// Concurrent renames can make the records of a directory's ancestors appear to form a cycle.
constexpr size_t kMaxPathDepth = 4096;
/// The walk may wait for the very lookup that waits for it, which then takes a new node instead.
constexpr Duration kMoveTimeout = 100ms;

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
  return !pages_.has_outdated_pages(record) && has_current_attributes(record);
}

void InodeSynchronizer::synchronize_inode(const pb::Inode& record,
                                          const std::stop_token& stop_token) {
  pages_.validate_pages(record);
  if (!has_current_attributes(record)) synchronize_attributes(record, stop_token);
}

void InodeSynchronizer::synchronize_attributes(const pb::Inode& record,
                                               const std::stop_token& stop_token) {
  const KernelAttributes attributes = get_attributes(record);
  if (kernel_inodes_.is_current(record.id(), attributes, SizeCheck::kExact)) return;
  // A second name would make the kernel move a directory.
  const auto path = S_ISDIR(record.mode()) ? find_directory_path(record.id(), stop_token)
                                           : self_client_.get_index_path(record.id());
  if (!path) return;
  kernel_inodes_.refresh_attributes(record.id(), attributes, record.version(), [&] {
    return self_client_.walk_path(*path, stop_token).transform([](const struct stat& status) {
      return KernelAttributes(status);
    });
  });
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
