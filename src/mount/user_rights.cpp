#include "mount/user_rights.h"

#include <linux/capability.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <filesystem>
#include <fstream>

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

bool shares_user_namespace(const Request& request) {
  std::error_code error;
  return std::filesystem::equivalent(fmt::format("/proc/{}/ns/user", request.caller.pid),
                                     "/proc/self/ns/user", error);
}

/// `map_name` is uid_map or gid_map.
bool is_id_mapped(const Request& request, std::string_view map_name, uint64_t id) {
  std::ifstream map(fmt::format("/proc/{}/{}", request.caller.pid, map_name));
  for (uint64_t inner_id = 0, outer_id = 0, count = 0; map >> inner_id >> outer_id >> count;) {
    if (outer_id <= id && id < outer_id + count) return true;
  }
  return false;
}

}  // namespace

bool has_effective_capability(const Request& request, int capability) {
  return has_namespace_capability(request, capability) && shares_user_namespace(request);
}

bool has_inode_capability(const Request& request, const pb::Inode& record, int capability) {
  if (!has_namespace_capability(request, capability)) return false;
  // inode_owner_or_capable (fs/inode.c) needs no mapping of the group.
  return shares_user_namespace(request) ||
         (is_id_mapped(request, "uid_map", record.uid()) &&
          (capability == CAP_FOWNER || is_id_mapped(request, "gid_map", record.gid())));
}

bool can_read_credentials(const Request& request) {
  if (request.is_squashed) return true;
  std::ifstream status(fmt::format("/proc/{}/status", request.caller.pid));
  for (std::string line; std::getline(status, line);) {
    // The last ID is that for file systems. It differs while the kernel overrides the credentials.
    if (line.starts_with("Uid:")) return line.ends_with(fmt::format("\t{}", request.caller.uid));
  }
  return false;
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
    const int count = fuse_req_getgroups(request.get_fuse_request(), NGROUPS_MAX, groups.data());
    rights.mutable_groups()->Add(groups.begin(), groups.begin() + std::max(count, 0));
    rights.add_groups(request.caller.gid);
  }
  return options;
}

}  // namespace exnode::mount
