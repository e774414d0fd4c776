// What the kernel leaves to the mount: it clears no setuid bit on a direct handle, and checks
// nothing after CREATE. Ownership is checked again, because a paused mount cannot update the
// kernel's.
#pragma once

#include <sys/stat.h>

#include "mount/request.h"

namespace exnode::mount {

inline constexpr std::string_view kCapabilityXattr = "security.capability";

/// Fails with EPERM unless the caller owns `inode` or has CAP_FOWNER.
Status check_ownership(Request& request, InodeId inode);

/// Fails with EPERM if the caller may not set the FUSE_SET_ATTR_* `fields` of `inode` to `values`.
Status check_attribute_change(Request& request, InodeId inode, const struct stat& values,
                              int fields);

/// Adds to a change of owner or group the clearing of a setgid bit that the kernel leaves alone.
Status clear_privileges_on_chown(Request& request, pb::SetAttributesRequest& change);

/// Fails as open(2) with O_CREAT in `flags` does on the existing `record` in `directory`.
Status check_create_open(Request& request, InodeId directory, const pb::Inode& record, int flags);

/// Clears the setuid bit, setgid bit and file capabilities, as a change of the contents must.
Status clear_privileges(Request& request, const pb::Inode& record);

}  // namespace exnode::mount
