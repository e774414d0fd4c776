#pragma once

#include "mount/request.h"

namespace exnode::mount {

/// Serves the ioctls of `chattr` and `lsattr`. Fails with ENOTTY for any other `command`.
Status handle_flag_ioctl(Request& request, InodeId inode, unsigned command, std::string_view input,
                         size_t output_size);

/// Fails with EPERM if the flags of `record` forbid an open with `open_flags`.
Status check_open_flags(const pb::Inode& record, int open_flags);

}  // namespace exnode::mount
