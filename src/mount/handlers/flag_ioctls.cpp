#include "mount/handlers/flag_ioctls.h"

#include <linux/capability.h>
#include <linux/fs.h>

#include <cstring>

#include "exnode/inode_flags.h"
#include "mount/permissions/permission_check.h"
#include "mount/permissions/user_rights.h"

namespace exnode::mount {
namespace {

static_assert(kImmutableFlag == FS_IMMUTABLE_FL && kAppendOnlyFlag == FS_APPEND_FL);

/// The capabilities of a caller outside the mount's PID namespace cannot be read.
bool is_untraceable_root(const Request& request) {
  return request.caller.uid == 0 && request.caller.pid == 0;
}

/// From Linux 5.13 on, the kernel has made the same check against the flags that it has read.
Status check_flag_capability(Request& request) {
  if (is_untraceable_root(request) || has_effective_capability(request, CAP_LINUX_IMMUTABLE))
    return {};
  return make_posix_error(EPERM);
}

Status set_flags(Request& request, InodeId inode, uint32_t flags) {
  MountState& mount = request.mount;
  const std::stop_token stop_token = request.get_stop_token();
  if ((flags & ~kSupportedInodeFlags) != 0) return make_posix_error(EOPNOTSUPP);
  const pb::Inode record = TRY(mount.names.get_inode(inode, stop_token));
  if (record.flags() == flags) return {};
  if (mount.meta.get_cluster()->get_map().format_version() < kInodeFlagsFormatVersion)
    return make_posix_error(EOPNOTSUPP);
  TRY(check_flag_capability(request));
  if (S_ISREG(record.mode())) {
    // The shard would refuse the earlier writes.
    if (mount.pages.may_have_dirty_pages(inode)) mount.pages.drop_pages(inode);
    TRY(mount.file_io->flush_inode(inode, stop_token));
  }
  pb::SetAttributesRequest change;
  change.set_inode(inode);
  change.set_flags(flags);
  const auto check_change = [&](PermissionCheck& check, const pb::SetAttributesRequest&) {
    return check.check_ownership(inode);
  };
  // Before Linux 5.13, the kernel has not checked the ownership.
  const auto kernel_state =
      is_untraceable_root(request) ? std::nullopt : std::optional(pb::Preconditions());
  TRY(mount.names.set_attributes(
      change, stop_token,
      make_authorizer<pb::SetAttributesRequest>(request, check_change, kernel_state)));
  mount.synchronizer.invalidate_attributes(inode);  // For the ctime.
  return {};
}

template <typename Value>
Status reply_with_value(Request& request, const Value& value, size_t output_size) {
  fuse_reply_ioctl(request.prepare_reply(), 0, &value, std::min(sizeof value, output_size));
  return {};
}

}  // namespace

Status handle_flag_ioctl(Request& request, InodeId inode, unsigned command, std::string_view input,
                         size_t output_size) {
  if (command == FS_IOC_SETFLAGS) {
    uint32_t flags = 0;
    if (input.size() < sizeof flags) return make_posix_error(EINVAL);
    std::memcpy(&flags, input.data(), sizeof flags);
    TRY(set_flags(request, inode, flags));
    return reply_with_value(request, flags, 0);
  }
  if (command != FS_IOC_GETFLAGS && command != FS_IOC_FSGETXATTR) return make_posix_error(ENOTTY);
  const uint32_t flags =
      TRY(request.mount.names.get_inode(inode, request.get_stop_token())).flags();
  if (command == FS_IOC_GETFLAGS) return reply_with_value(request, flags, output_size);
  // vfs_fileattr_set (fs/ioctl.c) reads the old flags in this form.
  const fsxattr attributes{.fsx_xflags = ((flags & kImmutableFlag) != 0 ? FS_XFLAG_IMMUTABLE : 0U) |
                                         ((flags & kAppendOnlyFlag) != 0 ? FS_XFLAG_APPEND : 0U)};
  return reply_with_value(request, attributes, output_size);
}

Status check_open_flags(const pb::Inode& record, int open_flags) {
  if ((open_flags & O_ACCMODE) == O_RDONLY) return {};
  return check_inode_flags(record, (open_flags & (O_APPEND | O_TRUNC)) == O_APPEND);
}

}  // namespace exnode::mount
