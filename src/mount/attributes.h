#pragma once

#include <sys/stat.h>

#include "mount/request.h"

namespace exnode::mount {

/// Returns the attributes of SelfClient::kIndexInode, which never change.
fuse_entry_param make_index_entry();

/// Returns the reply that tells the kernel that `entry` names `record`. It must be sent, because it
/// counts as a reference to the inode. Without `choice`, a directory gets a node that needs no
/// move.
fuse_entry_param make_entry(Request& request, const LeaseKey& entry, const pb::Inode& record,
                            std::optional<DirectoryNodes::Choice> choice = std::nullopt);

/// Returns the reply that tells the kernel that `entry` does not exist.
fuse_entry_param make_absent_entry(Request& request, const LeaseKey& entry);

}  // namespace exnode::mount
