#pragma once

#include <atomic>
#include <condition_variable>
#include <thread>

#include "common/clock.h"

namespace exnode {

/// Returns the number of cores on which the calling thread may run.
int get_core_count();

/// Lets the calling thread poll in an AdaptiveWait. For threads that serve foreground requests.
void enable_polling();

/// Returns whether the process has 8 cores or more. With fewer, applications need them.
bool has_cores_for_polling();
/// As above, and requires that a quarter of that number were recently idle.
bool has_idle_cores();

/// Lengthens this process's polling for a moment. An application's next synchronous request follows
/// within milliseconds, whereas background work keeps several in flight.
void record_application_request();
/// As above, for a request that another node has replicated to this one.
void record_replicated_request();
/// Returns whether record_application_request() was called recently.
bool has_application_requests();

/// Spans one wait of the calling thread. Waking an idle core costs more than most steps of a small
/// request, so a thread whose recent waits were short polls before it sleeps, while the machine has
/// idle cores (journal/polling.md).
class AdaptiveWait {
 public:
  AdaptiveWait();
  AdaptiveWait(const AdaptiveWait&) = delete;
  AdaptiveWait& operator=(const AdaptiveWait&) = delete;
  ~AdaptiveWait();

  /// Returns true as soon as `is_ready()` does, or false when the thread should sleep instead.
  template <typename Predicate>
  bool poll_until(Predicate is_ready) const {
    while (should_poll()) {
      if (is_ready()) return true;
      std::this_thread::yield();  // The kernel often wakes a thread on its waker's core.
    }
    return false;
  }

  bool should_poll() const;

 private:
  TimePoint start_time_;
  Duration limit_;
};

/// A condition variable whose notifications can also be polled for.
template <typename Condition = std::condition_variable>
class PollableCondition : public Condition {
 public:
  void notify_one() {
    ++notification_count_;
    Condition::notify_one();
  }

  void notify_all() {
    ++notification_count_;
    Condition::notify_all();
  }

  /// Returns, with `lock` held, once `is_ready()` or when `wait` ends the polling. It may release
  /// `lock` meanwhile, so the caller must check its predicate again before it sleeps.
  template <typename Lock, typename Predicate>
  void poll_until(const AdaptiveWait& wait, Lock& lock, Predicate is_ready) {
    while (!is_ready() && wait.should_poll()) {
      const uint64_t known_count = notification_count_;
      lock.unlock();
      if (!wait.poll_until([&] { return notification_count_ != known_count && lock.try_lock(); })) {
        lock.lock();
      }
    }
  }

  /// Polls, then sleeps, until `is_ready()`.
  template <typename Lock, typename Predicate>
  void wait_adaptively(Lock& lock, Predicate is_ready) {
    const AdaptiveWait wait;
    poll_until(wait, lock, is_ready);
    this->wait(lock, is_ready);
  }

 private:
  std::atomic<uint64_t> notification_count_ = 0;
};

}  // namespace exnode
