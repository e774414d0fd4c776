#include "mount/permissions.h"

#include <linux/capability.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <filesystem>

#include "mount/root_squash.h"

namespace exnode::mount {
namespace {

constexpr std::string_view kCapabilityXattr = "security.capability";

bool has_capability(const Request& request, int capability) {
  if (request.caller.uid == 0) return true;
  if (request.is_squashed) return false;
  // The ID is 0 for a caller outside the mount's PID namespace, and would name this thread.
  if (request.caller.pid == 0) return false;
  __user_cap_header_struct header{_LINUX_CAPABILITY_VERSION_3, request.caller.pid};
  std::array<__user_cap_data_struct, _LINUX_CAPABILITY_U32S_3> sets{};
  if (syscall(SYS_capget, &header, sets.data()) != 0 ||
      (sets[CAP_TO_INDEX(capability)].effective & CAP_TO_MASK(capability)) == 0) {
    return false;
  }
  // capget reports capabilities within the caller's user namespace, which any user can create.
  std::error_code error;
  return std::filesystem::equivalent(fmt::format("/proc/{}/ns/user", request.caller.pid),
                                     "/proc/self/ns/user", error);
}

/// Returns the permission bits that remain after a write by an unprivileged user.
uint32_t get_unprivileged_mode(const pb::Inode& record) {
  return record.mode() & ALLPERMS & ~(S_ISUID | (record.mode() & S_IXGRP ? S_ISGID : 0));
}

}  // namespace

Status check_ownership(Request& request, InodeId inode) {
  if (request.caller.uid == 0) return {};
  const pb::Inode record = TRY(request.mount.names.get_inode(inode, request.get_stop_token()));
  if (record.uid() == request.caller.uid || has_capability(request, CAP_FOWNER)) return {};
  return make_posix_error(EPERM);
}

Status check_attribute_change(Request& request, InodeId inode, const struct stat& values,
                              int fields) {
  TRY(check_squashed_attribute_change(request, inode, values, fields));
  const bool sets_owner = fields & (FUSE_SET_ATTR_UID | FUSE_SET_ATTR_GID);
  const bool sets_mode = fields & FUSE_SET_ATTR_MODE;
  const bool sets_time = ((fields & FUSE_SET_ATTR_ATIME) && !(fields & FUSE_SET_ATTR_ATIME_NOW)) ||
                         ((fields & FUSE_SET_ATTR_MTIME) && !(fields & FUSE_SET_ATTR_MTIME_NOW));
  if (request.caller.uid == 0 || !(sets_owner || sets_mode || sets_time)) return {};
  const pb::Inode record = TRY(request.mount.names.get_inode(inode, request.get_stop_token()));
  if (record.uid() == request.caller.uid) return {};
  // The kernel clears setuid bits under the identity of any writer.
  const bool clears_privileges = (values.st_mode & ALLPERMS) == get_unprivileged_mode(record) &&
                                 (values.st_mode & ALLPERMS) != (record.mode() & ALLPERMS);
  const bool needs_ownership = sets_time || (sets_mode && !clears_privileges);
  if ((sets_owner && !has_capability(request, CAP_CHOWN)) ||
      (needs_ownership && !has_capability(request, CAP_FOWNER))) {
    return make_posix_error(EPERM);
  }
  return {};
}

Status clear_privileges(Request& request, const pb::Inode& record) {
  client::NamespaceClient& names = request.mount.names;
  const uint32_t mode = get_unprivileged_mode(record);
  if (mode != (record.mode() & ALLPERMS) && !has_capability(request, CAP_FSETID)) {
    pb::SetAttributesRequest change;
    change.set_inode(record.id());
    change.set_mode(mode);
    TRY(names.set_attributes(change, request.get_stop_token()));
  }
  if (!record.has_xattrs()) return {};
  const auto xattrs = TRY(names.get_xattrs(record.id(), request.get_stop_token()));
  if (std::ranges::count(xattrs->xattrs(), kCapabilityXattr, &pb::Xattr::name) == 0) return {};
  pb::SetXattrRequest removal;
  removal.set_inode(record.id());
  removal.set_name(std::string(kCapabilityXattr));
  return names.set_xattr(removal, request.get_stop_token());
}

}  // namespace exnode::mount
