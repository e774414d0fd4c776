#pragma once

#include "common/clock.h"

namespace exnode {

/// Sets whether the calling thread does background work. Such a thread preempts no other when it
/// wakes, and gives way in yield_to_foreground(). Threads that it starts must call this too.
void set_background_thread(bool is_background);

/// Makes this process's background threads yield for the next second.
void record_foreground_activity();
bool has_foreground_activity();

/// Lets waiting threads run, if the caller is a background thread that has run for a while. Linux
/// may otherwise leave a woken thread waiting for a whole time slice, which is longer than a job's
/// operation (journal/cpu-pacing.md). Call it every 50 us of work or so, while holding no lock that
/// the foreground needs.
void yield_to_foreground();

}  // namespace exnode
