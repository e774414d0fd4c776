#pragma once

#include "mount/request.h"

namespace exnode::mount {

/// Returns whether the caller sees this file system only through read-only mounts. The kernel
/// applies no such flag to an ioctl, and does not say which mount a request came through.
bool is_mounted_read_only(const Request& request);

}  // namespace exnode::mount
