#pragma once

#include "mount/request.h"

// The privilege check of a caller that the mount cannot trace proves no ftruncate: it may come from
// getxattr, or from another thread with the ID 0. So the mount replies that security.capability
// exists. The kernel then removes it under the inode's lock, just before the SETATTR
// (setattr_prepare). A program never gets that reply, since cap_inode_getsecurity reads the value.

namespace exnode::mount {

/// For a GETXATTR request for the size of security.capability. Returns whether the reply must say
/// that it exists.
bool start_privilege_check(Request& request, InodeId inode);

/// For a REMOVEXATTR request for security.capability. If only such a reply has said that it exists,
/// fails with EOPNOTSUPP, which cap_inode_killpriv ignores.
Status prepare_capability_removal(Request& request, InodeId inode);

/// A rollback can follow the removal of a killed caller, or a removexattr call. If `resize` may be
/// one, makes it change only the times, as if it had run when the file had that size. Fails with
/// EAGAIN if that is neither `size_at_removal` nor the present size.
Status restrict_truncation(Request& request, uint64_t size_at_removal, pb::ResizeRequest& resize);

}  // namespace exnode::mount
