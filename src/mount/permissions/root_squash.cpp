#include "mount/permissions/root_squash.h"

#include <sys/syscall.h>

#include "client/restrictions.h"
#include "mount/permissions/permission_check.h"

namespace exnode::mount {
namespace {

using client::kNobodyId;

}  // namespace

bool squashes_root(const MountState& mount) {
  const auto cluster = mount.meta.get_cluster();
  return client::get_restriction(cluster->get_map(), mount.credentials.get_identity().name)
      .squashes_root();
}

Status check_squashed_access(Request& request, InodeId inode, int access) {
  if (!request.is_squashed) return {};
  return PermissionCheck(request).check_access(inode, access);
}

Status check_squashed_open(Request& request, InodeId inode, int flags) {
  // For an inode that it holds, the kernel sends no request for handle_export_lookup to refuse.
  if (request.is_squashed && request.inspector.get_call_number() == SYS_open_by_handle_at)
    return make_posix_error(EPERM);
  if (request.is_squashed && (flags & O_NOATIME))
    TRY(PermissionCheck(request).check_ownership(inode));
  return check_squashed_access(request, inode, get_open_access(flags));
}

void adjust_squashed_create_reply(const Request& request, fuse_entry_param& reply) {
  if (!request.is_squashed || reply.attr.st_uid != kNobodyId) return;
  reply.attr.st_uid = 0;
  reply.attr.st_mode &= ~S_ISUID;  // The kernel must never hold it as a setuid file of root.
  reply.attr_timeout = 0;
}

Status check_squashed_xattr(Request& request, InodeId inode, std::string_view name, int access) {
  if (!request.is_squashed) return {};
  if (name.starts_with("user.")) return check_squashed_access(request, inode, access);
  if (name.starts_with("trusted.")) return make_posix_error(access == R_OK ? ENODATA : EPERM);
  if (name.starts_with("security.") && access == W_OK) return make_posix_error(EPERM);
  return {};
}

}  // namespace exnode::mount
