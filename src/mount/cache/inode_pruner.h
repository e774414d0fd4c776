#pragma once

#include <thread>

#include "mount/cache/directory_nodes.h"
#include "mount/cache/kernel_inodes.h"
#include "mount/cache/self_client.h"

namespace exnode::mount {

/// Starts a thread that asks the kernel to evict unused inodes. By itself the kernel does so only
/// under memory pressure, even for files that another mount has deleted, and this process must keep
/// its state of each. The thread ends if the kernel, like any before Linux 6.18, refuses.
std::jthread start_inode_pruner(int fuse_descriptor, KernelInodes& inodes, DirectoryNodes& nodes,
                                SelfClient& self_client);

}  // namespace exnode::mount
