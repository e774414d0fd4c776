// Resolves a path as another thread would. This needs the right to trace that thread.
#pragma once

#include <sys/types.h>

#include <filesystem>

#include "common/file.h"

namespace exnode::mount {

/// A path argument of a system call of `thread`.
struct CallerPath {
  pid_t thread = 0;
  int start_descriptor = -1;  ///< In that thread, or AT_FDCWD.
  std::filesystem::path path;
};

/// Opens the directory at `path` with O_PATH. Absolute paths and symbolic links start at the root
/// directory of its thread, and `..` ends there. The walk can send requests to this mount.
Result<FileDescriptor> open_caller_directory(const CallerPath& path);

}  // namespace exnode::mount
