// The kernel checks ownership and clears setuid bits by the attributes that it saw last, which it
// does not refresh first. After another mount's chown or chmod, these functions must do so again.
#pragma once

#include <sys/stat.h>

#include "mount/request.h"

namespace exnode::mount {

/// Fails with EPERM unless the caller owns `inode` or has CAP_FOWNER.
Status check_ownership(Request& request, InodeId inode);

/// Fails with EPERM if the caller may not set the FUSE_SET_ATTR_* `fields` of `inode` to `values`.
Status check_attribute_change(Request& request, InodeId inode, const struct stat& values,
                              int fields);

/// Clears the setuid bit, setgid bit and file capabilities, as a change of the contents must.
Status clear_privileges(Request& request, const pb::Inode& record);

}  // namespace exnode::mount
