#include "mount/root_squash.h"

#include "client/restrictions.h"

namespace exnode::mount {
namespace {

using client::kNobodyId;

/// The kernel's __FMODE_EXEC, which it passes in the flags of an open for execve.
constexpr int kExecuteFlag = 040;

Result<pb::Inode> get_record(Request& request, InodeId inode) {
  return request.mount.names.get_inode(inode, request.get_stop_token());
}

Status check_mode(const pb::Inode& record, int access) {
  const int shift = record.uid() == kNobodyId ? 6 : record.gid() == kNobodyId ? 3 : 0;
  if ((static_cast<int>(record.mode() >> shift) & access) == access) return {};
  return make_posix_error(EACCES);
}

}  // namespace

bool squashes_root(const MountState& mount) {
  const auto cluster = mount.meta.get_cluster();
  return client::get_restriction(cluster->get_map(), mount.credentials.get_identity().name)
      .squashes_root();
}

Status check_squashed_access(Request& request, InodeId inode, int access) {
  if (!request.is_squashed) return {};
  return check_mode(TRY(get_record(request, inode)), access);
}

Status check_squashed_open(Request& request, InodeId inode, int flags) {
  const int mode = flags & O_ACCMODE;
  const int access = (mode != O_WRONLY ? R_OK : 0) | (mode != O_RDONLY ? W_OK : 0);
  return check_squashed_access(request, inode, (flags & kExecuteFlag) != 0 ? X_OK : access);
}

void adjust_squashed_create_reply(const Request& request, fuse_entry_param& reply) {
  if (!request.is_squashed || reply.attr.st_uid != kNobodyId) return;
  reply.attr.st_uid = 0;
  reply.attr.st_mode &= ~S_ISUID;  // The kernel must never hold it as a setuid file of root.
  reply.attr_timeout = 0;
}

Status check_squashed_entry_change(Request& request, const LeaseKey& entry) {
  if (!request.is_squashed) return {};
  const pb::Inode directory = TRY(get_record(request, entry.inode));
  TRY(check_mode(directory, W_OK | X_OK));
  if ((directory.mode() & S_ISVTX) == 0 || directory.uid() == kNobodyId) return {};
  const auto child = TRY(request.mount.names.look_up(entry, request.get_stop_token()));
  if (child && child->uid() != kNobodyId) return make_posix_error(EPERM);
  return {};
}

Status check_squashed_attribute_change(Request& request, InodeId inode, const struct stat& values,
                                       int fields) {
  if (!request.is_squashed) return {};
  const pb::Inode record = TRY(get_record(request, inode));
  const bool is_owner = record.uid() == kNobodyId;
  const bool is_foreign_group = values.st_gid != record.gid() && values.st_gid != kNobodyId;
  const bool sets_setgid =
      (fields & FUSE_SET_ATTR_MODE) && (values.st_mode & ~record.mode() & S_ISGID);
  if (((fields & FUSE_SET_ATTR_UID) && values.st_uid != record.uid()) ||
      ((fields & FUSE_SET_ATTR_GID) && is_foreign_group) ||
      (sets_setgid && record.gid() != kNobodyId)) {
    return make_posix_error(EPERM);
  }
  if (is_owner) return {};
  Status is_writable = check_mode(record, W_OK);
  if (!is_writable && (fields & (FUSE_SET_ATTR_MODE | FUSE_SET_ATTR_UID | FUSE_SET_ATTR_GID))) {
    return make_posix_error(EPERM);
  }
  return is_writable;
}

Status check_squashed_xattr(Request& request, InodeId inode, std::string_view name, int access) {
  if (!request.is_squashed) return {};
  if (name.starts_with("user.")) return check_squashed_access(request, inode, access);
  if (name.starts_with("trusted.")) return make_posix_error(access == R_OK ? ENODATA : EPERM);
  if (name.starts_with("security.") && access == W_OK) return make_posix_error(EPERM);
  return {};
}

}  // namespace exnode::mount
