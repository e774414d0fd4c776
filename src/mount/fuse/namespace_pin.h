#pragma once

#include <fcntl.h>

#include "common/file.h"

namespace exnode::mount {

/// Every descriptor table that has /dev/fuse must also have the result.
///
/// If an exiting process ends its mount namespace, the kernel unmounts before it closes /dev/fuse,
/// and a fuseblk mount waits for ever for the reply to DESTROY. If closing a descriptor ends the
/// namespace instead, the unmount is queued after all of the process's closes.
inline Result<FileDescriptor> pin_mount_namespace() {
  return open_file("/proc/self/ns/mnt", O_RDONLY);
}

}  // namespace exnode::mount
