// The kernel lets root pass every permission check, so a mount with root squash repeats the checks
// for root as nobody. Each function passes at once for any other caller.
#pragma once

#include <sys/stat.h>
#include <unistd.h>

#include "mount/request.h"

namespace exnode::mount {

bool squashes_root(const MountState& mount);

/// Fails with EACCES unless nobody has `access`, a combination of R_OK, W_OK and X_OK.
Status check_squashed_access(Request& request, InodeId inode, int access);

/// `flags` are those of open(2).
Status check_squashed_open(Request& request, InodeId inode, int flags);

/// Names root as the owner of nobody's file. Under fs.protected_regular, may_create_in_sticky
/// (fs/namei.c) would otherwise fail the open that has created it. The reply gets no timeout, so
/// that open's permission check, which comes next, fetches the true owner.
void adjust_squashed_create_reply(const Request& request, fuse_entry_param& reply);

/// `access` is R_OK or W_OK.
Status check_squashed_xattr(Request& request, InodeId inode, std::string_view name, int access);

}  // namespace exnode::mount
