#include "meta/registry.h"

#include "meta/namespace/inode_table.h"

namespace exnode::meta {

Status Registry::check_owner(const Reader& store, const Caller& caller, InodeId id) {
  if (caller.has_file_override()) return {};
  const uint32_t owner = TRY(load_inode(store, id)).uid();
  if (caller.can_access(owner)) return {};
  return make_error(ErrorCode::kPermissionDenied,
                    "permission denied: inode {} belongs to user {}, not to user {}", id, owner,
                    caller.user.value_or(0));
}

}  // namespace exnode::meta
