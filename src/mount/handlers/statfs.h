#pragma once

#include "mount/request.h"

namespace exnode::mount {

/// Reports the tier of the inode's policy, in logical bytes of that policy. Answers within seconds
/// even while the metadata service is unavailable.
Status handle_statfs(Request& request, fuse_ino_t inode);

}  // namespace exnode::mount
