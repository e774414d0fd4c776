#pragma once

#include <atomic>
#include <cstdint>
#include <mutex>

#include "common/clock.h"

namespace exnode {

/// A mutex for state that foreground and background threads share. A holder in the idle class can
/// wait milliseconds for a core, so a waiter outside that class boosts it. The kernel's priority
/// inheritance serves only real-time threads.
class InheritingMutex {
 public:
  void lock() {
    if (!try_lock()) wait_and_lock();
  }
  bool try_lock();
  void unlock();

 private:
  void wait_and_lock();

  /// 0 if it is free; else the holder's thread ID, and a flag if there may be waiters.
  std::atomic<uint32_t> state_ = 0;
};

/// A condition variable for an InheritingMutex. std::condition_variable_any notifies under a mutex
/// of its own, which the woken thread would wait for after preempting the notifier.
class FutexCondition {
 public:
  void notify_one() { wake_waiters(1); }
  void notify_all() { wake_waiters(INT32_MAX); }
  /// May return early.
  void wait_until(std::unique_lock<InheritingMutex>& lock, TimePoint deadline);

 private:
  void wake_waiters(int count);

  std::atomic<uint32_t> notification_count_ = 0;
};

}  // namespace exnode
