#pragma once

#include <filesystem>

#include "common/file.h"

namespace exnode {

/// Creates a server's data_dir if it is absent, makes it accessible only to its owner, and excludes
/// other processes while the result exists. Refuses another user's directory: files that root
/// creates there would be unreadable for the daemon.
Result<FileDescriptor> lock_data_directory(const std::filesystem::path& directory);

}  // namespace exnode
