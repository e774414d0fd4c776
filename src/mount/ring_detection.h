// io_uring can keep a file in a table of its own, and sends no FLUSH when it closes that entry.
#pragma once

#include "mount/handles.h"

namespace exnode::mount {

/// Also true for a `thread` that the mount cannot trace.
bool may_be_opened_by_ring(pid_t thread);

/// After a descriptor's close, only such a table may still have the file. Then sets
/// may_close_without_flush, unless `write` belongs to the call in which its thread waits.
void detect_ring_registration(OpenFile& file, const AppendDetector::Write& write, bool is_append);

}  // namespace exnode::mount
