// io_uring can keep a file in a table of its own, and sends no FLUSH when it closes that entry.
#pragma once

#include "mount/request.h"

namespace exnode::mount {

/// Also true for an unknown caller.
bool may_be_opened_by_ring(const Request& request);

/// After a descriptor's close, only such a table may still have the file. Then sets
/// may_close_without_flush, unless `write` belongs to the call in which its thread waits.
void detect_ring_registration(const Request& request, OpenFile& file, const Transfer& write);

}  // namespace exnode::mount
