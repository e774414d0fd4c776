#pragma once

#include <sys/mount.h>

#include <algorithm>
#include <map>

#include "common/error.h"
#include "common/file.h"

namespace exnode::mount {

/// An empty value makes a flag.
using MountOptions = std::map<std::string, std::string>;

/// Returns the root directory of a new mount of the file system `type`, which no path leads to.
inline Result<FileDescriptor> create_detached_mount(const char* type,
                                                    const MountOptions& options = {}) {
  const FileDescriptor context(fsopen(type, FSOPEN_CLOEXEC));
  const auto set_option = [&](const auto& option) {
    const auto& [name, value] = option;
    return fsconfig(context.get(), value.empty() ? FSCONFIG_SET_FLAG : FSCONFIG_SET_STRING,
                    name.c_str(), value.empty() ? nullptr : value.c_str(), 0) == 0;
  };
  if (context.get() >= 0 && std::ranges::all_of(options, set_option) &&
      fsconfig(context.get(), FSCONFIG_CMD_CREATE, nullptr, nullptr, 0) == 0) {
    if (FileDescriptor root(fsmount(context.get(), FSMOUNT_CLOEXEC, 0)); root.get() >= 0)
      return root;
  }
  return make_system_error("mount the file system", type);
}

}  // namespace exnode::mount
