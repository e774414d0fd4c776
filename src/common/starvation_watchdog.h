#pragma once

#include <dirent.h>
#include <sys/types.h>

#include <atomic>
#include <optional>
#include <vector>

#include "common/clock.h"

namespace exnode {

/// Gives a process's threads in the idle class a minimum share of the cores, and so also bounds how
/// long one of them can hold a lock without running (journal/idle-class.md).
///
/// In the first half of each period it measures them. If one has starved, it **boosts** all of them
/// to SCHED_BATCH for the second half; they return to the idle class by themselves. Periods are
/// aligned across a host's processes, so that one's boost does not starve another into its own.
/// It shares no lock with these threads, and sleeps while none of them works.
class StarvationWatchdog {
 public:
  static constexpr Duration kPeriod = 200ms;

  /// Starts the watchdog on the first call. Returns null if the process may not leave the idle
  /// class, which takes CAP_SYS_NICE or an RLIMIT_NICE of 20, or cannot measure its threads.
  static StarvationWatchdog* find_instance();
  /// Boosts `holder` if it is in the idle class and the caller, which waits for it, is not.
  static void boost_lock_holder(pid_t holder);
  /// Increases after each boost.
  static uint64_t get_boost_count() { return boost_count_; }

  /// Returns whether the caller may run in the idle class now, and if so keeps the watchdog awake.
  bool admit_idle_thread(TimePoint now);

 private:
  struct ThreadSample {
    pid_t id = 0;
    Duration run_time{};
    Duration wait_time{};  ///< In a run queue, without the current wait.
  };

  static std::optional<ThreadSample> sample_thread(pid_t id);
  static bool has_starved(const ThreadSample& previous, bool was_runnable, int min_wait_ratio);

  explicit StarvationWatchdog(DIR* thread_directory);
  /// Reads /proc, so that it also finds threads that have only inherited their policy.
  std::vector<pid_t> list_other_threads();
  void boost_threads();
  [[noreturn]] void run_periods();
  /// Blocks for most of the first half of the period that begins at `start_time`.
  bool detect_starvation(TimePoint start_time);

  static inline std::atomic<uint64_t> boost_count_ = 0;
  std::atomic<TimePoint> boost_end_time_;
  std::atomic<bool> has_activity_ = false;  // Since the start of the period.
  DIR* const thread_directory_;
  const Duration jitter_;
};

}  // namespace exnode
