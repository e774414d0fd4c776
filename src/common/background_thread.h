#pragma once

#include "common/clock.h"

namespace exnode {

/// Sets whether the calling thread does background work. Such a thread runs in the idle class, so
/// any other thread preempts it, and a StarvationWatchdog gives it a minimum share. In a process
/// that may not leave that class, it runs under SCHED_BATCH and yields instead. Threads that it
/// starts inherit its policy, and must call this too.
void set_background_thread(bool is_background);

/// While one exists, and for a second afterwards, this process's background threads stay out of the
/// idle class. For repair, which shares their threads.
class UrgentWorkScope {
 public:
  UrgentWorkScope();
  UrgentWorkScope(const UrgentWorkScope&) = delete;
  UrgentWorkScope& operator=(const UrgentWorkScope&) = delete;
  ~UrgentWorkScope();
};

/// Records that jobs are active, for the next second.
void record_foreground_activity();
bool has_foreground_activity();

/// Returns a background thread to the idle class after a boost, and lets waiting threads run
/// (journal/idle-class.md). Call it every 50 us of work or so, while holding no lock
/// that the foreground needs. Does nothing on other threads.
void yield_to_foreground();

}  // namespace exnode
