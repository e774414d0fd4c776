#include "mount/permissions.h"

#include <linux/capability.h>
#include <unistd.h>

#include <fstream>

#include "exnode/posix_acl.h"
#include "mount/root_squash.h"
#include "mount/user_rights.h"

namespace exnode::mount {
namespace {

bool has_capability(const Request& request, int capability) {
  return request.caller.uid == 0 || has_effective_capability(request, capability);
}

/// Returns the permission bits that remain after a write by an unprivileged caller.
uint32_t get_unprivileged_mode(const Request& request, const pb::Inode& record) {
  const bool clears_setgid = (record.mode() & S_ISGID) &&
                             ((record.mode() & S_IXGRP) || !request.is_in_group(record.gid()));
  return record.mode() & ALLPERMS & ~(S_ISUID | (clears_setgid ? S_ISGID : 0));
}

Result<std::optional<std::string>> find_xattr(Request& request, const pb::Inode& record,
                                              std::string_view name) {
  if (!record.has_xattrs()) return std::nullopt;
  const auto xattrs = TRY(request.mount.names.get_xattrs(record.id(), request.get_stop_token()));
  const auto xattr = std::ranges::find(xattrs->xattrs(), name, &pb::Xattr::name);
  return xattr == xattrs->xattrs().end() ? std::nullopt : std::optional(xattr->value());
}

/// Returns whether the mode and ACL of `record` grant `access`, a combination of R_OK and W_OK.
Result<bool> is_access_granted(Request& request, const pb::Inode& record, uint32_t access) {
  const auto grants = [&](uint32_t bits) { return (bits & access) == access; };
  if (record.uid() == request.caller.uid) return grants(record.mode() >> 6);
  const uint32_t group_bits = record.mode() >> 3 & 7;  // With an ACL, its mask.
  const auto acl = TRY(find_xattr(request, record, kAccessAclName));
  if (!acl || group_bits == 0)
    return grants(request.is_in_group(record.gid()) ? group_bits : record.mode());
  return TRY(PosixAcl::parse(*acl))
      .grants_access(access, request.caller.uid, record.gid(),
                     std::bind_front(&Request::is_in_group, &request));
}

/// Applies fs.protected_regular, which forbids O_CREAT on foreign files in shared sticky
/// directories.
bool is_protected(const Request& request, const pb::Inode& directory, const pb::Inode& record) {
  if ((directory.mode() & S_ISVTX) == 0 || record.uid() == directory.uid() ||
      record.uid() == request.caller.uid) {
    return false;
  }
  int level = 2;
  std::ifstream("/proc/sys/fs/protected_regular") >> level;
  return (level >= 1 && (directory.mode() & S_IWOTH)) ||
         (level >= 2 && (directory.mode() & S_IWGRP));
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
  const uint32_t cleared_bits = record.mode() & ALLPERMS & ~values.st_mode;
  const bool clears_privileges = cleared_bits != 0 &&
                                 (values.st_mode & ALLPERMS & ~record.mode()) == 0 &&
                                 (cleared_bits & ~(S_ISUID | S_ISGID)) == 0;
  const bool needs_ownership = sets_time || (sets_mode && !clears_privileges);
  if ((sets_owner && !has_capability(request, CAP_CHOWN)) ||
      (needs_ownership && !has_capability(request, CAP_FOWNER))) {
    return make_posix_error(EPERM);
  }
  return {};
}

Status clear_privileges_on_chown(Request& request, pb::SetAttributesRequest& change) {
  if (request.caller.uid == 0) return {};
  const pb::Inode record =
      TRY(request.mount.names.get_inode(change.inode(), request.get_stop_token()));
  const uint32_t mode = get_unprivileged_mode(request, record);
  if (!S_ISDIR(record.mode()) && mode != (record.mode() & ALLPERMS) &&
      !has_capability(request, CAP_FSETID)) {
    change.set_mode(mode);
  }
  return {};
}

Status check_create_open(Request& request, InodeId directory, const pb::Inode& record, int flags) {
  const pb::Inode parent = TRY(request.mount.names.get_inode(directory, request.get_stop_token()));
  if (is_protected(request, parent, record)) return make_posix_error(EACCES);
  const uint32_t access = ((flags & O_ACCMODE) != O_WRONLY ? R_OK : 0) |
                          ((flags & O_ACCMODE) != O_RDONLY || (flags & O_TRUNC) ? W_OK : 0);
  if (!TRY(is_access_granted(request, record, access)) &&
      !has_capability(request, CAP_DAC_OVERRIDE) &&
      (access != R_OK || !has_capability(request, CAP_DAC_READ_SEARCH))) {
    return make_posix_error(EACCES);
  }
  return (flags & O_NOATIME) ? check_ownership(request, record.id()) : Status();
}

Status clear_privileges(Request& request, const pb::Inode& record) {
  client::NamespaceClient& names = request.mount.names;
  const uint32_t mode = get_unprivileged_mode(request, record);
  if (mode != (record.mode() & ALLPERMS) && !has_capability(request, CAP_FSETID)) {
    pb::SetAttributesRequest change;
    change.set_inode(record.id());
    change.set_mode(mode);
    TRY(names.set_attributes(change, request.get_stop_token()));
    request.mount.pages.invalidate_attributes(record.id());
  }
  if (!TRY(find_xattr(request, record, kCapabilityXattr))) return {};
  pb::SetXattrRequest removal;
  removal.set_inode(record.id());
  removal.set_name(std::string(kCapabilityXattr));
  return names.set_xattr(removal, request.get_stop_token());
}

}  // namespace exnode::mount
