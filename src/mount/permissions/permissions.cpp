#include "mount/permissions/permissions.h"

#include <linux/capability.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <fstream>

#include "exnode/posix_acl.h"
#include "mount/permissions/root_squash.h"
#include "mount/permissions/user_rights.h"

namespace exnode::mount {
namespace {

constexpr uint32_t kSetIdBits = S_ISUID | S_ISGID;
constexpr std::array kChownCalls{
#ifdef SYS_chown
    SYS_chown, SYS_lchown,
#endif
    SYS_fchown, SYS_fchownat};

/// Root has CAP_FSETID unless the mount can see that it lacks it.
bool has_fsetid_capability(const Request& request) {
  return (request.caller.uid == 0 && request.caller.pid == 0) ||
         has_effective_capability(request, CAP_FSETID);
}

/// Returns the setuid and setgid bits that a write by the caller clears.
uint32_t get_cleared_bits(const Request& request, const pb::Inode& record) {
  if (S_ISDIR(record.mode()) || (record.mode() & kSetIdBits) == 0 ||
      has_fsetid_capability(request)) {
    return 0;
  }
  return request.is_in_group(record.gid()) || has_inode_capability(request, record, CAP_FSETID)
             ? get_privilege_bits(record.mode())
             : record.mode() & kSetIdBits;
}

/// Makes `change` clear `bits`, and keep the rest of whichever mode the shard has.
void set_cleared_bits(pb::SetAttributesRequest& change, const pb::Inode& record, uint32_t bits) {
  change.clear_mode();
  if (bits == 0) return;
  change.set_cleared_mode_bits(bits);
  change.set_mode(record.mode() & ALLPERMS & ~bits);  // For a shard below format version 3.
}

Status check_mode_change(PermissionCheck& check, pb::SetAttributesRequest& change) {
  TRY(check.repeat_ownership_check(change.inode()));
  if ((change.mode() & S_ISGID) && !TRY(check.can_set_setgid(change.inode()))) {
    change.set_mode(change.mode() & ~S_ISGID);
  }
  return {};
}

/// The kernel sends a SETATTR without fields for chown(-1, -1), and before a fallocate or a copy.
/// Those two clear the bits in their own requests.
Status check_empty_change(Request& request, PermissionCheck& check,
                          pb::SetAttributesRequest& change) {
  const pb::Inode& record = *TRY(check.get_record(change.inode()));
  const uint32_t write_bits = get_cleared_bits(request, record);
  const uint32_t chown_bits = get_privilege_bits(record.mode()) | write_bits;
  if (chown_bits == 0) return {};
  if (const auto call = request.inspector.get_call_number();
      call && std::ranges::count(kChownCalls, *call) > 0) {
    TRY(check.check_ownership(record.id()));
    // The kernel has checked nothing, so root may lack the capability.
    if (request.caller.uid == 0)
      TRY(PermissionCheck(request, pb::Preconditions{}).check_ownership(record.id()));
    set_cleared_bits(change, record, chown_bits);
  } else if (check.is_owner(record)) {
    set_cleared_bits(change, record, write_bits);  // All three calls clear these.
  }
  return {};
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

Result<pb::SetAttributesRequest> check_attribute_change(Request& request, PermissionCheck& check,
                                                        pb::SetAttributesRequest change,
                                                        int fields) {
  const InodeId inode = change.inode();
  if (change.has_uid() || change.has_gid()) {
    TRY(check.check_owner_change(inode,
                                 change.has_uid() ? std::optional(change.uid()) : std::nullopt,
                                 change.has_gid() ? std::optional(change.gid()) : std::nullopt));
    const pb::Inode& record = *TRY(check.get_record(inode));
    set_cleared_bits(change, record,
                     get_privilege_bits(record.mode()) | get_cleared_bits(request, record));
  } else if (change.has_mode()) {
    TRY(check_mode_change(check, change));
  } else if (fields == 0) {
    TRY(check_empty_change(request, check, change));
  }
  if (change.has_atime_ns() || change.has_mtime_ns()) {
    constexpr int kTouchFields = FUSE_SET_ATTR_ATIME_NOW | FUSE_SET_ATTR_MTIME_NOW;
    const bool is_touch = (fields & kTouchFields) == kTouchFields;
    Status status = is_touch ? check.check_ownership(inode) : check.repeat_ownership_check(inode);
    if (!status && is_touch) status = check.check_access(inode, W_OK);
    TRY(std::move(status));
  }
  *change.mutable_preconditions() = check.get_preconditions();
  return change;
}

Status check_create_open(Request& request, InodeId directory, const pb::Inode& record, int flags) {
  const pb::Inode parent = TRY(request.mount.names.get_inode(directory, request.get_stop_token()));
  if (is_protected(request, parent, record)) return make_posix_error(EACCES);
  const uint32_t access = ((flags & O_ACCMODE) != O_WRONLY ? R_OK : 0) |
                          ((flags & O_ACCMODE) != O_RDONLY || (flags & O_TRUNC) ? W_OK : 0);
  PermissionCheck check(request, pb::Preconditions{});
  Status status = check.check_access(record.id(), access);
  if (status && (flags & O_NOATIME)) status = check.check_ownership(record.id());
  if (status || can_read_credentials(request)) return status;
  return request.caller.uid == 0 ? Status() : make_posix_error(EEXIST);
}

Status check_open(Request& request, InodeId inode, int flags) {
  MountState& mount = request.mount;
  if (request.is_squashed) return check_squashed_open(request, inode, flags);
  if (request.caller.uid == 0 || request.is_internal()) return {};
  const bool may_hold_revoked_access =
      mount.kernel_inodes.may_hold_revoked_access(inode, ACCESSPERMS);
  if (!may_hold_revoked_access && !mount.former_modes.may_have_had_acl(inode)) return {};
  PermissionCheck check(request);
  const auto found_record = check.get_record(inode);
  // A removed directory can be opened, and the open of a deleted file fails later.
  if (!found_record && found_record.error().posix_errno == ESTALE) return {};
  const pb::Inode& record = *TRY(Result<const pb::Inode*>(found_record));
  const auto has_other_mode = [&](const KernelAttributes& seen) {
    return seen.mode != record.mode();
  };
  if (check.is_owner(record) ||
      (!may_hold_revoked_access && !mount.kernel_inodes.may_have_checked(inode, has_other_mode)))
    return {};
  return check.check_access(inode, get_open_access(flags));
}

Status check_search(Request& request, InodeId directory) {
  if (request.is_squashed) return check_squashed_access(request, directory, X_OK);
  if (request.caller.uid == 0 || request.is_internal() ||
      !request.mount.kernel_inodes.may_hold_revoked_access(directory, S_IXUSR | S_IXGRP | S_IXOTH))
    return {};
  Status status = PermissionCheck(request).check_access(directory, X_OK);
  // A lookup in a removed directory finds nothing.
  return !status && status.error().posix_errno == ESTALE ? Status() : status;
}

Result<AccessState> get_access_state(Request& request, InodeId inode) {
  client::NamespaceClient& names = request.mount.names;
  for (pb::Inode record = TRY(names.get_inode(inode, request.get_stop_token()));;) {
    auto acl = TRY(find_xattr(request, record, kAccessAclName));
    pb::Inode later_record = TRY(names.get_inode(inode, request.get_stop_token()));
    if (later_record.mode() == record.mode()) return AccessState{std::move(record), std::move(acl)};
    record = std::move(later_record);
  }
}

bool may_keep_privileges(const Request& request, const pb::Inode& record) {
  return get_privilege_bits(record.mode()) == 0 ? request.caller.uid == 0
                                                : has_fsetid_capability(request);
}

Status save_before_privileges(Request& request, InodeId inode) {
  Status status = request.mount.file_io->flush_inode(inode, request.get_stop_token());
  // The next fsync or close reports a loss.
  return request.get_stop_token().stop_requested() ? status : Status();
}

Status clear_privileges(Request& request, const pb::Inode& record) {
  client::NamespaceClient& names = request.mount.names;
  if (const uint32_t bits = get_cleared_bits(request, record)) {
    pb::SetAttributesRequest change;
    change.set_inode(record.id());
    set_cleared_bits(change, record, bits);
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
