// io_uring can keep a file in a table of its own, and sends no FLUSH when it closes that entry.
#pragma once

#include "mount/request.h"

namespace exnode::mount {

/// Also true for an unknown caller.
bool may_be_opened_by_ring(const Request& request);

/// After a descriptor's close, only such a table may still have the file. Then sets
/// may_close_without_flush, unless `write` belongs to the call in which its thread waits.
void detect_ring_registration(const Request& request, OpenFile& file, const Transfer& write);

/// For a FLUSH with the lock owner `owner`, whose exit may then send no further one.
void record_descriptor_close(const Request& request, OpenFile& file, uint64_t owner);
/// For the FLUSH of an exit, once its writes have ended. Another process can then get `owner`.
void forget_owner(OpenFile& file, uint64_t owner);

/// For a write of `owner` on a handle with `may_close_without_flush`, for which an exit may not
/// wait. Returns a check of whether the caller's process has exited, or null if that process is not
/// visible or its exit does wait. An unknown process of an exited thread counts as exited.
client::CancellationCheck watch_submitter(const Request& request, OpenFile& file, uint64_t owner);

}  // namespace exnode::mount
