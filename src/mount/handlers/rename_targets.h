#pragma once

#include "mount/request.h"

namespace exnode::mount {

/// A rename looks up its source and then its target, and succeeds without a request if both give
/// one inode (vfs_rename in fs/namei.c). This prevents that for the LOOKUP that arrived at
/// `start_time` and found `record` at `entry`, if the inode has left the source. Returns a reply
/// that makes the kernel send the RENAME, which the shard decides by name. If the LOOKUP may have
/// another purpose, returns ESTALE, after which the kernel repeats the call once.
Result<std::optional<fuse_entry_param>> find_substitute_target(Request& request,
                                                               const LeaseKey& entry,
                                                               const pb::Inode& record,
                                                               TimePoint start_time);

}  // namespace exnode::mount
