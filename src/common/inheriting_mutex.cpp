#include "common/inheriting_mutex.h"

#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <climits>

#include "common/starvation_watchdog.h"

namespace exnode {
namespace {

constexpr uint32_t kHasWaiters = FUTEX_WAITERS;
/// Outlasts most critical sections whose holder is running.
constexpr int kSpinCount = 2000;

uint32_t get_thread_id() {
  thread_local const auto id = static_cast<uint32_t>(gettid());
  return id;
}

}  // namespace

bool InheritingMutex::try_lock() {
  uint32_t expected_state = 0;
  return state_.compare_exchange_strong(expected_state, get_thread_id());
}

void InheritingMutex::unlock() {
  // Wakes all, because a single one might be in the idle class and not run for a long time.
  if ((state_.exchange(0) & kHasWaiters) != 0) {
    syscall(SYS_futex, &state_, FUTEX_WAKE_PRIVATE, INT_MAX);
  }
}

void InheritingMutex::wait_and_lock() {
  for (int count = 0; count < kSpinCount; ++count) {
    if (state_.load(std::memory_order_relaxed) == 0 && try_lock()) return;
  }
  while (!try_lock()) {
    uint32_t state = state_;
    if (state == 0 || !state_.compare_exchange_strong(state, state | kHasWaiters)) continue;
    StarvationWatchdog::boost_lock_holder(static_cast<pid_t>(state & ~kHasWaiters));
    syscall(SYS_futex, &state_, FUTEX_WAIT_PRIVATE, state | kHasWaiters, nullptr);
  }
}

void FutexCondition::wait_until(std::unique_lock<InheritingMutex>& lock, TimePoint deadline) {
  const uint32_t known_count = notification_count_;
  lock.unlock();
  const Duration duration = std::max(deadline - Clock::now(), {});
  const timespec timeout{duration / 1s, duration % 1s / 1ns};
  syscall(SYS_futex, &notification_count_, FUTEX_WAIT_PRIVATE, known_count, &timeout);
  lock.lock();
}

void FutexCondition::wake_waiters(int count) {
  ++notification_count_;
  syscall(SYS_futex, &notification_count_, FUTEX_WAKE_PRIVATE, count);
}

}  // namespace exnode
