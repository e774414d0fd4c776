#pragma once

#include <spawn.h>

#include <filesystem>
#include <string>
#include <vector>

#include "common/error.h"

namespace exnode {

/// Starts `arguments[0]`, found through PATH, in a new session. `actions` may be null.
Result<pid_t> spawn_program(std::vector<std::string> arguments,
                            const posix_spawn_file_actions_t* actions);

/// Removes the FUSE mount at `path`, even if it is in use. A user other than root runs fusermount3.
Status detach_fuse_mount(const std::filesystem::path& path);

}  // namespace exnode
