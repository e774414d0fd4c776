#pragma once

#include "mount/request.h"

// TruncationFilter is not exact for a caller that the mount cannot trace. But the rollback of a
// failed asynchronous write needs O_DIRECT, and always asks for the size that the kernel holds.

namespace exnode::mount {

/// For the OPEN and each WRITE of `file`, since fcntl can change the `flags`.
void detect_direct_writer(Request& request, OpenFile& file, int flags);

/// For the privilege check before an ftruncate. Updates the kernel's size, so that a truncation to
/// an earlier size is not ambiguous.
void prepare_truncation(Request& request, InodeId inode);

/// Must precede a truncation through `file`. If `resize` may be a rollback, makes it change only
/// the times, or fails with EAGAIN if the file does not have that size.
Status restrict_truncation(Request& request, const OpenFile& file, pb::ResizeRequest& resize);

}  // namespace exnode::mount
