#pragma once

#include <sys/mount.h>

#include "common/error.h"
#include "common/file.h"

namespace exnode::mount {

/// Returns the root directory of a new mount of the file system `type`, which no path leads to.
inline Result<FileDescriptor> create_detached_mount(const char* type) {
  const FileDescriptor context(fsopen(type, FSOPEN_CLOEXEC));
  if (context.get() >= 0 &&
      fsconfig(context.get(), FSCONFIG_CMD_CREATE, nullptr, nullptr, 0) == 0) {
    if (FileDescriptor root(fsmount(context.get(), FSMOUNT_CLOEXEC, 0)); root.get() >= 0)
      return root;
  }
  return make_system_error("mount the file system", type);
}

}  // namespace exnode::mount
