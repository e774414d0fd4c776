// What the kernel leaves to the mount: it clears no setuid bit on a direct handle, and checks
// nothing after CREATE.
#pragma once

#include <sys/stat.h>

#include "mount/permission_check.h"

namespace exnode::mount {

inline constexpr std::string_view kCapabilityXattr = "security.capability";

/// Checks `change`, which sets the FUSE_SET_ATTR_* `fields`, and returns the command for it.
Result<pb::SetAttributesRequest> check_attribute_change(Request& request, PermissionCheck& check,
                                                        pb::SetAttributesRequest change,
                                                        int fields);

/// Fails as open(2) with O_CREAT in `flags` does on the existing `record` in `directory`.
/// Fails with EEXIST if only the kernel can decide.
Status check_create_open(Request& request, InodeId directory, const pb::Inode& record, int flags);

/// Clears the setuid bit, setgid bit and file capabilities, as a change of the contents must.
Status clear_privileges(Request& request, const pb::Inode& record);

}  // namespace exnode::mount
