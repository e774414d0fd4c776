// Extended attributes, POSIX ACLs and the policy attribute.
#include <linux/capability.h>

#include "exnode/posix_acl.h"
#include "mount/control/metadata_probe.h"
#include "mount/control/policy_change.h"
#include "mount/fuse/fuse_channel.h"
#include "mount/handlers/ambiguous_truncations.h"
#include "mount/handlers/page_transfers.h"
#include "mount/permissions/permissions.h"
#include "mount/permissions/root_squash.h"
#include "mount/permissions/user_rights.h"
#include "protocol/control_protocol.h"
#include "protocol/operations/work.h"
#include "protocol/session_error.h"

namespace exnode::mount {
namespace {

/// Never listed, so that `cp -a` and `rsync -X` do not copy it.
constexpr std::string_view kPolicyXattr = "user.exnode.policy";

Status check_name(std::string_view name) {
  // FUSE mounts have no per-file SELinux labels. After EOPNOTSUPP, `ls -l` stops asking for them.
  const bool is_supported = name.starts_with("user.") || name.starts_with("trusted.") ||
                            (name.starts_with("security.") && name != "security.selinux") ||
                            name == kAccessAclName || name == kDefaultAclName;
  if (!is_supported) return make_posix_error(EOPNOTSUPP);
  return {};
}

/// A `capacity` of 0 asks for the size.
Status reply_with_value(Request& request, std::string_view value, size_t capacity) {
  if (capacity == 0) {
    fuse_reply_xattr(request.prepare_reply(), value.size());
  } else if (value.size() <= capacity) {
    fuse_reply_buf(request.prepare_reply(), value.data(), value.size());
  } else {
    return make_posix_error(ERANGE);
  }
  return {};
}

/// An ACL takes precedence over the mode that a permission check has read earlier. So if that mode
/// may be outdated, the reply is the ACL that equals the current mode.
Status reply_for_absent_acl(Request& request, InodeId inode, size_t capacity) {
  MountState& mount = request.mount;
  if (!mount.former_modes.may_have_had_acl(inode)) return make_posix_error(ENODATA);
  const auto [record, acl] = TRY(get_access_state(request, inode));
  if (acl) return reply_with_value(request, *acl, capacity);
  if (!mount.former_modes.has_other_mode(record)) return make_posix_error(ENODATA);
  // The kernel would cache this reply for all users, unless an invalidation overlaps its request
  // (__get_acl in fs/posix_acl.c).
  mount.pages.invalidate_attributes(inode);
  // No ACL restricts these.
  if (record.uid() == request.caller.uid ||
      (request.caller.uid == 0 && has_effective_capability(request, CAP_DAC_OVERRIDE))) {
    return make_posix_error(ENODATA);
  }
  return reply_with_value(request, PosixAcl::create_minimal(record.mode()).serialize(), capacity);
}

/// Finds a policy by ID or name, also one that is newer than the cached cluster map.
template <typename Key>
Result<pb::Policy> find_policy(client::MetaClient& meta, Key key) {
  auto cluster = meta.get_cluster();
  if (cluster->find_policy(key) == nullptr) cluster = TRY(meta.refresh_cluster(5s));
  const pb::Policy* policy = cluster->find_policy(key);
  if (policy == nullptr) return make_posix_error(EINVAL);
  return *policy;
}

Status set_policy(Request& request, InodeId inode, std::string_view name) {
  pb::SetPolicyRequest change;
  change.set_inode(inode);
  change.set_policy(TRY(find_policy(request.mount.meta, name)).id());
  const auto reply = client::convert_session_error(
      set_explicit_policy(request.mount.meta, get_shard(inode), change,
                          make_user_call_options(request, op::kSetPolicy)));
  if (reply) return {};
  if (reply.error().code == ErrorCode::kPermissionDenied) return make_posix_error(EPERM);
  return std::unexpected(reply.error());
}

Status handle_getxattr(Request& request, fuse_ino_t inode, const char* name, size_t capacity) {
  if (std::string_view(name) == kMetadataHealthXattr) {
    MountState& mount = request.mount;
    const auto health = probe_metadata(mount.meta, mount.runtime, mount.credentials);
    return reply_with_value(request, health.SerializeAsString(), capacity);
  }
  if (name == kCapabilityXattr && capacity == 0) {
    prepare_resize(request, inode);
    if (start_privilege_check(request, inode)) {
      fuse_reply_xattr(request.prepare_reply(), XATTR_CAPS_SZ);
      return {};
    }
  }
  TRY(check_squashed_xattr(request, inode, name, R_OK));
  TRY(check_name(name));
  client::NamespaceClient& names = request.mount.names;
  if (name == kPolicyXattr) {
    const PolicyId policy = TRY(names.fetch_inode(inode, request.get_stop_token())).policy();
    return reply_with_value(request, TRY(find_policy(request.mount.meta, policy)).name(), capacity);
  }
  const bool is_acl = name == kAccessAclName || name == kDefaultAclName;
  if (is_acl) request.mount.invalidator.get_acl_expiry().add_inode(inode);
  auto result = is_acl ? request.mount.synchronizer.get_acl_xattrs(inode, request.get_stop_token())
                       : names.get_xattrs(inode, request.get_stop_token());
  // A permission check in a deleted directory asks for its ACL.
  if (!result && result.error().posix_errno == ESTALE &&
      request.mount.kernel_inodes.find_special_status(inode)) {
    return make_posix_error(ENODATA);
  }
  const auto xattrs = TRY(std::move(result));
  for (const pb::Xattr& xattr : xattrs->xattrs()) {
    if (xattr.name() == name) return reply_with_value(request, xattr.value(), capacity);
  }
  if (name == kAccessAclName) return reply_for_absent_acl(request, inode, capacity);
  return make_posix_error(ENODATA);
}

Status handle_listxattr(Request& request, fuse_ino_t inode, size_t capacity) {
  const auto xattrs = TRY(request.mount.names.get_xattrs(inode, request.get_stop_token()));
  std::string list;
  for (const pb::Xattr& xattr : xattrs->xattrs()) {
    if (xattr.name().starts_with("trusted.") && request.caller.uid != 0) continue;
    list.append(xattr.name()).push_back('\0');
  }
  return reply_with_value(request, list, capacity);
}

Status change_xattr(Request& request, pb::SetXattrRequest change) {
  const InodeId inode = change.inode();
  const bool is_acl = change.name() == kAccessAclName || change.name() == kDefaultAclName;
  const auto check_change = [&](PermissionCheck& check, pb::SetXattrRequest& command) -> Status {
    if (is_acl) TRY(check.repeat_ownership_check(inode));
    if (change.name().starts_with("user.")) {
      TRY(check.check_sticky_bit(inode));
      TRY(check.check_access(inode, W_OK));
    }
    if (change.name() == kAccessAclName && !TRY(check.can_set_setgid(inode))) {
      command.set_clears_setgid(true);
    }
    return {};
  };
  TRY(request.mount.names.set_xattr(change, request.get_stop_token(),
                                    make_authorizer<pb::SetXattrRequest>(request, check_change)));
  if (is_acl) request.mount.invalidator.update_other_nodes(request.node);
  return {};
}

Status handle_setxattr(Request& request, fuse_ino_t inode, const char* name, const char* value,
                       size_t size, int flags) {
  TRY(check_squashed_xattr(request, inode, name, W_OK));
  TRY(check_name(name));
  if (name == kPolicyXattr) return set_policy(request, inode, {value, size});
  if (name == kCapabilityXattr) TRY(save_before_privileges(request, inode));
  pb::SetXattrRequest change;
  change.set_inode(inode);
  change.set_name(name);
  change.set_value(value, size);
  change.set_flags(flags);
  change.set_clears_setgid(must_clear_setgid());
  return change_xattr(request, std::move(change));
}

Status handle_removexattr(Request& request, fuse_ino_t inode, const char* name) {
  if (name == kCapabilityXattr) {
    TRY(prepare_capability_removal(request, inode));
    // The kernel removes it under the identity of any writer.
    if (!check_squashed_access(request, inode, W_OK)) return make_posix_error(EPERM);
  } else {
    TRY(check_squashed_xattr(request, inode, name, W_OK));
  }
  TRY(check_name(name));
  if (name == kPolicyXattr) return make_posix_error(EPERM);
  pb::SetXattrRequest change;
  change.set_inode(inode);
  change.set_name(name);
  return change_xattr(request, std::move(change));
}

}  // namespace

void add_xattr_handlers(fuse_lowlevel_ops& operations) {
  operations.getxattr = serve_inode<handle_getxattr>;
  operations.listxattr = serve_inode<handle_listxattr>;
  operations.setxattr = serve_inode<handle_setxattr>;
  operations.removexattr = serve_inode<handle_removexattr>;
}

}  // namespace exnode::mount
