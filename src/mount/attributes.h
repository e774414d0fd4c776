#pragma once

#include <sys/stat.h>

#include "mount/mount_state.h"

namespace exnode::mount {

/// Returns the attributes of `record` with this mount's unsaved changes.
struct stat make_attributes(MountState& mount, pb::Inode record);

/// Returns the kernel's attribute timeout in seconds. It is 0 for an open file, whose every read
/// must reach the mount even after the mount process was paused.
double grant_attribute_timeout(MountState& mount, const pb::Inode& record);

/// Starts to remove the kernel's old entry of a directory that `entry` names under a new parent.
void record_location(MountState& mount, const LeaseKey& entry, const pb::Inode& record);

/// Returns the reply that tells the kernel that `entry` names `record`.
fuse_entry_param make_entry(MountState& mount, const LeaseKey& entry, const pb::Inode& record);

}  // namespace exnode::mount
