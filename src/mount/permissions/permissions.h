// What the kernel leaves to the mount: it clears no setuid bit, and checks
// nothing after CREATE.
#pragma once

#include <sys/stat.h>

#include "exnode/privilege_bits.h"
#include "mount/permissions/permission_check.h"

namespace exnode::mount {

/// Checks `change`, which sets the FUSE_SET_ATTR_* `fields`, and returns the command for it.
Result<pb::SetAttributesRequest> check_attribute_change(Request& request, PermissionCheck& check,
                                                        pb::SetAttributesRequest change,
                                                        int fields);

/// Fails as open(2) with O_CREAT in `flags` does on the existing `record` in `directory`.
/// Fails with EEXIST if only the kernel can decide.
Status check_create_open(Request& request, InodeId directory, const pb::Inode& record, int flags);

/// Repeats the kernel's check of an OPEN or OPENDIR with `flags`: for squashed root, and if that
/// check may have used an old mode or owner, or combined one version's mode with another's ACL.
Status check_open(Request& request, InodeId inode, int flags);

/// Repeats the kernel's check of a LOOKUP in `directory`: for squashed root, and if that check may
/// have used an old mode or owner.
Status check_search(Request& request, InodeId directory);

struct AccessState {
  pb::Inode record;
  std::optional<std::string> acl;
};
/// Returns a record of `inode` and the access ACL that it has had with that mode.
Result<AccessState> get_access_state(Request& request, InodeId inode);

/// Returns whether a write by the caller keeps the setuid bit. Only for a `record` with such bits
/// is a user other than root found to have that right.
bool may_keep_privileges(const Request& request, const pb::Inode& record);

/// Must precede a change that adds privileges, which the commit of an earlier write would clear.
Status save_before_privileges(Request& request, InodeId inode);

/// Clears the setuid bit, setgid bit and file capabilities, as a change of the contents must.
Status clear_privileges(Request& request, const pb::Inode& record);

}  // namespace exnode::mount
