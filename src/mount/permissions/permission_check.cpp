#include "mount/permissions/permission_check.h"

#include <linux/capability.h>
#include <unistd.h>

#include <fstream>

#include "exnode/posix_acl.h"
#include "exnode/privilege_bits.h"
#include "mount/permissions/user_rights.h"

namespace exnode::mount {
namespace {

Result<std::optional<std::string>> find_xattr(client::NamespaceClient& names,
                                              const pb::Inode& record, std::string_view name,
                                              const std::stop_token& stop_token) {
  if (!record.has_xattrs()) return std::nullopt;
  const auto xattrs = TRY(names.get_xattrs(record.id(), stop_token));
  const auto xattr = std::ranges::find(xattrs->xattrs(), name, &pb::Xattr::name);
  return xattr == xattrs->xattrs().end() ? std::nullopt : std::optional(xattr->value());
}

}  // namespace

int get_open_access(int flags) {
  constexpr int kExecuteFlag = 040;  // __FMODE_EXEC, which the kernel passes for execve.
  if (flags & kExecuteFlag) return X_OK;
  const int mode = flags & O_ACCMODE;
  return (mode != O_WRONLY ? R_OK : 0) | (mode != O_RDONLY ? W_OK : 0);
}

Result<std::optional<std::string>> find_xattr(Request& request, const pb::Inode& record,
                                              std::string_view name) {
  return find_xattr(request.mount.names, record, name, request.get_stop_token());
}

Result<const pb::Inode*> PermissionCheck::get_record(InodeId inode) {
  if (const auto entry = records_.find(inode); entry != records_.end()) return &entry->second;
  pb::Inode record = TRY(names_.get_inode(inode, request_.get_stop_token()));
  return &records_.emplace(inode, std::move(record)).first->second;
}

Result<const pb::Inode*> PermissionCheck::find_child(const LeaseKey& entry) {
  const auto child = TRY(names_.look_up(entry, request_.get_stop_token()));
  pb::EntryPrecondition& precondition = *preconditions_.add_entries();
  precondition.set_directory(entry.inode);
  precondition.set_name(entry.name);
  if (!child) return nullptr;
  precondition.set_inode(child->id());
  return &records_.try_emplace(child->id(), *child).first->second;
}

pb::InodePrecondition& PermissionCheck::get_precondition(const pb::Inode& record) {
  for (pb::InodePrecondition& precondition : *preconditions_.mutable_inodes()) {
    if (precondition.inode() == record.id()) return precondition;
  }
  pb::InodePrecondition& precondition = *preconditions_.add_inodes();
  precondition.set_inode(record.id());
  return precondition;
}

void erase_cached_state(Request& request, const pb::Preconditions& preconditions) {
  client::MetadataCache& cache = request.mount.names.get_cache();
  for (const auto& inode : preconditions.inodes()) cache.erase({inode.inode()});
  for (const auto& entry : preconditions.entries()) cache.erase({entry.directory(), entry.name()});
}

uint32_t PermissionCheck::get_mode_bits(const pb::Inode& record, uint32_t mask) {
  pb::InodePrecondition& precondition = get_precondition(record);
  precondition.set_mode_mask(precondition.mode_mask() | mask);
  precondition.set_mode(record.mode() & precondition.mode_mask());
  return record.mode() & mask;
}

bool PermissionCheck::is_owner(const pb::Inode& record) {
  get_precondition(record).set_uid(record.uid());
  return record.uid() == request_.caller.uid;
}

bool PermissionCheck::is_in_file_group(const pb::Inode& record) {
  get_precondition(record).set_gid(record.gid());
  return request_.is_in_group(record.gid());
}

bool PermissionCheck::is_privileged_root(int capability) const {
  return request_.caller.uid == 0 &&
         (repeats_kernel_check_ || has_effective_capability(request_, capability));
}

bool PermissionCheck::has_capability(const pb::Inode& record, int capability) {
  if (is_privileged_root(capability)) return true;
  if (!has_inode_capability(request_, record, capability)) return false;
  get_precondition(record).set_uid(record.uid());
  get_precondition(record).set_gid(record.gid());
  return true;
}

bool PermissionCheck::relies_on_kernel(const pb::Inode& record) {
  const pb::InodePrecondition& current = get_precondition(record);
  const auto is_unchanged = [&](const pb::InodePrecondition& seen) {
    return seen.inode() == record.id() && (!seen.has_uid() || seen.uid() == record.uid()) &&
           (!seen.has_gid() || seen.gid() == record.gid()) &&
           seen.mode() == (record.mode() & seen.mode_mask()) &&
           (!current.has_access_acl() || seen.access_acl() == current.access_acl());
  };
  return (!kernel_state_ || std::ranges::any_of(kernel_state_->inodes(), is_unchanged)) &&
         !can_read_credentials(request_);
}

bool PermissionCheck::lacks_groups() const {
  return !repeats_kernel_check_ && !request_.has_known_groups();
}

Result<bool> PermissionCheck::is_access_granted(const pb::Inode& record, uint32_t access) {
  const auto grants = [&](int shift) {
    return get_mode_bits(record, access << shift) == access << shift;
  };
  if (is_owner(record)) return grants(6);
  const auto acl = TRY(find_xattr(names_, record, kAccessAclName, request_.get_stop_token()));
  get_precondition(record).set_access_acl(acl.value_or(""));
  // With an ACL, the group bits are its mask.
  if (!acl || get_mode_bits(record, S_IRWXG) == 0) {
    if (grants(3) == grants(0)) return grants(0);
    return is_in_file_group(record) ? grants(3) : grants(0) && !lacks_groups();
  }
  get_precondition(record).set_gid(record.gid());
  const PosixAcl list = TRY(PosixAcl::parse(*acl));
  if (lacks_groups())
    return list.always_grants_access(access, request_.caller.uid, record.gid(),
                                     request_.caller.gid);
  return list.grants_access(access, request_.caller.uid, record.gid(),
                            std::bind_front(&Request::is_in_group, &request_));
}

Status PermissionCheck::check_access(InodeId inode, uint32_t access) {
  if (is_privileged_root(CAP_DAC_OVERRIDE)) return {};
  const pb::Inode& record = *TRY(get_record(inode));
  const bool is_read_or_search = S_ISDIR(record.mode()) ? (access & W_OK) == 0 : access == R_OK;
  if (TRY(is_access_granted(record, access)) || has_capability(record, CAP_DAC_OVERRIDE) ||
      (is_read_or_search && has_capability(record, CAP_DAC_READ_SEARCH)) ||
      relies_on_kernel(record)) {
    return {};
  }
  // The ACL was read after the mode, and may have been removed together with it.
  if (record.has_xattrs() &&
      TRY(names_.get_inode(inode, request_.get_stop_token())).mode() != record.mode()) {
    PermissionCheck later_check = *this;
    later_check.records_.clear();
    later_check.preconditions_.Clear();
    TRY(later_check.check_access(inode, access));
    // The shard refuses both modes at once, so a command is checked again.
    preconditions_.MergeFrom(later_check.preconditions_);
    return {};
  }
  if (!lacks_groups()) return make_posix_error(EACCES);
  return make_posix_error(EACCES,
                          "the mount cannot read the groups of a caller outside its PID namespace");
}

Status PermissionCheck::check_ancestors(InodeId directory) {
  constexpr int kMaxDepth = 65536;
  if (is_privileged_root(CAP_DAC_OVERRIDE)) return {};
  for (int depth = 0; directory != kRootInode; ++depth) {
    if (depth == kMaxDepth) return make_posix_error(ELOOP);
    directory = TRY(get_record(directory))->parent();
    if (directory == 0) return make_posix_error(ENOTDIR);
    TRY(check_access(directory, X_OK));
  }
  return {};
}

Status PermissionCheck::check_ownership(InodeId inode) {
  if (is_privileged_root(CAP_FOWNER)) return {};
  const pb::Inode& record = *TRY(get_record(inode));
  return is_owner(record) || has_capability(record, CAP_FOWNER) ? Status()
                                                                : make_posix_error(EPERM);
}

bool PermissionCheck::has_implied_capability(const pb::Inode& record) {
  const auto is_inconclusive = [&](const KernelAttributes& seen) {
    return seen.uid == request_.caller.uid || seen.uid != record.uid();
  };
  return relies_on_kernel(record) &&
         !request_.mount.kernel_inodes.may_have_checked(record.id(), is_inconclusive);
}

Status PermissionCheck::repeat_ownership_check(InodeId inode) {
  Status status = check_ownership(inode);
  if (status || status.error().posix_errno != EPERM) return status;
  return has_implied_capability(*TRY(get_record(inode))) ? Status() : status;
}

Status PermissionCheck::check_sticky_bit(InodeId directory) {
  if (is_privileged_root(CAP_FOWNER)) return {};
  const pb::Inode& record = *TRY(get_record(directory));
  if (!S_ISDIR(record.mode()) || get_mode_bits(record, S_ISVTX) == 0) return {};
  Status status = check_ownership(directory);
  if (status || status.error().posix_errno != EPERM) return status;
  return has_checked_sticky_bit(record) && has_implied_capability(record) ? Status() : status;
}

bool PermissionCheck::has_checked_sticky_bit(const pb::Inode& directory) {
  return !request_.mount.kernel_inodes.may_have_checked(
      directory.id(), [&](const KernelAttributes& seen) {
        return (seen.mode & S_ISVTX) == 0 || seen.uid == request_.caller.uid;
      });
}

Status PermissionCheck::check_owner_change(InodeId inode, std::optional<uid_t> user,
                                           std::optional<gid_t> group) {
  if (is_privileged_root(CAP_CHOWN)) return {};
  const pb::Inode& record = *TRY(get_record(inode));
  get_precondition(record).set_gid(record.gid());
  const bool is_permitted = is_owner(record) && user.value_or(record.uid()) == record.uid() &&
                            (!group || *group == record.gid() || request_.is_in_group(*group) ||
                             relies_on_kernel(record));
  return is_permitted || has_capability(record, CAP_CHOWN) || has_implied_capability(record)
             ? Status()
             : make_posix_error(EPERM);
}

Result<bool> PermissionCheck::can_set_setgid(InodeId inode) {
  if (is_privileged_root(CAP_FSETID)) return true;
  const pb::Inode& record = *TRY(get_record(inode));
  return is_in_file_group(record) || has_capability(record, CAP_FSETID) || relies_on_kernel(record);
}

Result<bool> PermissionCheck::can_create_setgid_file(InodeId directory) {
  if (is_privileged_root(CAP_FSETID) || get_mode_bits(*TRY(get_record(directory)), S_ISGID) == 0)
    return true;
  return can_set_setgid(directory);
}

Status PermissionCheck::check_addition(InodeId directory) {
  Status status = check_access(directory, W_OK | X_OK);
  if (!status && status.error().posix_errno == ESTALE) return make_posix_error(ENOENT);
  return status;
}

Status PermissionCheck::check_removal(const LeaseKey& entry) {
  if (is_privileged_root(CAP_DAC_OVERRIDE) && is_privileged_root(CAP_FOWNER)) return {};
  TRY(check_addition(entry.inode));
  const pb::Inode& directory = *TRY(get_record(entry.inode));
  if (is_owner(directory) || get_mode_bits(directory, S_ISVTX) == 0) return {};
  const pb::Inode* child = TRY(find_child(entry));
  if (child == nullptr) return {};
  Status status = check_ownership(child->id());
  if (status || status.error().posix_errno != EPERM) return status;
  // The request names no inode, and the kernel may have checked an earlier one of that name.
  MountState& mount = request_.mount;
  const bool has_fowner =
      has_checked_sticky_bit(directory) && has_implied_capability(*child) &&
      mount.synchronizer.find_locked_entry(entry, request_.get_stop_token()) == child->id() &&
      mount.directory_nodes.list_nodes(entry.inode).size() == 1;
  return has_fowner ? Status() : status;
}

Status PermissionCheck::check_parent_change(const LeaseKey& entry) {
  if (is_privileged_root(CAP_DAC_OVERRIDE)) return {};
  const pb::Inode* child = TRY(find_child(entry));
  return child != nullptr && S_ISDIR(child->mode()) ? check_access(child->id(), W_OK) : Status();
}

Status PermissionCheck::check_link_source(InodeId inode) {
  Status ownership = check_ownership(inode);
  if (ownership || ownership.error().posix_errno != EPERM) return ownership;
  int level = 1;
  std::ifstream("/proc/sys/fs/protected_hardlinks") >> level;
  if (level == 0 || relies_on_kernel(*TRY(get_record(inode)))) return {};
  const uint32_t mode =
      get_mode_bits(*TRY(get_record(inode)), S_IFMT | S_ISUID | S_ISGID | S_IXGRP);
  if (!S_ISREG(mode) || get_privilege_bits(mode) != 0) return ownership;
  Status access = check_access(inode, R_OK | W_OK);
  return !access && access.error().posix_errno == EACCES ? ownership : access;
}

}  // namespace exnode::mount
