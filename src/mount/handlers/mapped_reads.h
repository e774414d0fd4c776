#pragma once

#include "mount/request.h"

namespace exnode::mount {

/// Must precede the reply to the direct `read`, which returns `bytes`. The kernel has
/// pinned the caller's buffer. If that is a shared mapping of this mount, any drop or mmap of its
/// file detaches those pages, and the reply is lost. So this also writes the bytes to that file.
Status write_mapped_destination(Request& request, const Transfer& read, const BufferList& bytes,
                                bool may_be_asynchronous);

}  // namespace exnode::mount
