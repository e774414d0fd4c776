#pragma once

#include <filesystem>

#include "common/error.h"

namespace exnode::depot {

/// Returns a nonzero ID of the file system that holds `path`. It is equal for all processes of this
/// machine until it reboots. Unlike a UUID, it differs between machines made from one disk image.
Result<uint64_t> get_file_system_id(const std::filesystem::path& path);

}  // namespace exnode::depot
