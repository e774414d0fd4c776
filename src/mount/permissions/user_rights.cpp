#include "mount/permissions/user_rights.h"

#include <linux/capability.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>

namespace exnode::mount {
namespace {

/// Returns whether the caller has `capability` in its own user namespace, which any user can
/// create.
bool has_namespace_capability(const Request& request, int capability) {
  if (request.is_squashed) return false;
  // The ID is 0 for a caller outside the mount's PID namespace, and would name this thread.
  if (request.caller.pid == 0) return false;
  __user_cap_header_struct header{_LINUX_CAPABILITY_VERSION_3, request.caller.pid};
  std::array<__user_cap_data_struct, _LINUX_CAPABILITY_U32S_3> sets{};
  return syscall(SYS_capget, &header, sets.data()) == 0 &&
         (sets[CAP_TO_INDEX(capability)].effective & CAP_TO_MASK(capability)) != 0;
}

}  // namespace

bool has_effective_capability(const Request& request, int capability) {
  return has_namespace_capability(request, capability) && request.inspector.shares_user_namespace();
}

bool has_inode_capability(const Request& request, const pb::Inode& record, int capability) {
  if (!has_namespace_capability(request, capability)) return false;
  // inode_owner_or_capable (fs/inode.c) needs no mapping of the group.
  return request.inspector.shares_user_namespace() ||
         (request.inspector.is_id_mapped("uid_map", record.uid()) &&
          (capability == CAP_FOWNER || request.inspector.is_id_mapped("gid_map", record.gid())));
}

bool can_read_credentials(const Request& request) {
  // The IDs differ while the kernel overrides the credentials.
  return request.is_squashed || request.inspector.has_file_system_user(request.caller.uid);
}

client::CallOptions make_user_call_options(Request& request, const op::Descriptor& operation) {
  const uid_t user = request.caller.uid;
  client::CallOptions options{.stop_token = request.get_stop_token(), .user = user};
  pb::UserRights& rights = options.user_rights;
  if (user == 0) {
    rights.set_lacks_administration(!has_effective_capability(request, CAP_SYS_ADMIN));
    rights.set_lacks_file_override(rights.lacks_administration() &&
                                   !has_effective_capability(request, CAP_FOWNER));
  } else if (user == geteuid() && (operation.callers & op::kRootUser) != 0) {
    options.user = 0;  // The user who runs a mount holds its key, and root cannot reach that mount.
  }
  if (operation.kind == op::Kind::kQuery) {
    std::vector<gid_t> groups(NGROUPS_MAX);
    const int count = request.is_squashed ? 0
                                          : fuse_req_getgroups(request.get_fuse_request(),
                                                               NGROUPS_MAX, groups.data());
    rights.mutable_groups()->Add(groups.begin(), groups.begin() + std::max(count, 0));
    rights.add_groups(request.caller.gid);
  }
  return options;
}

}  // namespace exnode::mount
