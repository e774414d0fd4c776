#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <deque>
#include <functional>
#include <list>
#include <mutex>
#include <optional>
#include <thread>

#include "common/ids.h"
#include "common/inheriting_mutex.h"
#include "depot/throttle.h"

namespace exnode::depot {

struct Job {
  pb::Priority priority = pb::PRIORITY_FOREGROUND;
  size_t size = 0;  ///< The bytes that count against the throttle.
  /// Jobs that name the same allocation here run one at a time, in the order of submission.
  std::optional<AllocationId> exclusive_allocation;
  /// Receives the time at which the throttled transfer would end.
  std::move_only_function<void(TimePoint)> run;
  bool is_urgent = false;  ///< It precedes the other queued jobs of its priority.
  /// False for a periodic job that may need no I/O, whose end would hide another job's stall.
  bool is_measured = true;
  /// Optional. If it returns true at the job's start, `size` does not count. Must not block.
  std::function<bool()> is_cancelled;
  /// Optional. If it returns true when the allocation's previous job ends, this one is dropped, and
  /// does not pass through the queue ahead of its successors. Must not block.
  std::function<bool()> is_obsolete;
};

/// Runs blocking disk work by priority, under the throttle. Each class has its own concurrency
/// limit, so none can occupy the threads of another. Threads exist only while there is work.
class Scheduler {
 public:
  struct Delay {
    Duration queue_delay{};  ///< How long the oldest queued job has waited.
    Duration stall{};        ///< How long jobs have been due or running while none has ended.
  };

  /// `after_job` runs on a job's thread once the job no longer counts as running. Threads that were
  /// not needed for `idle_timeout` exit.
  Scheduler(uint64_t bytes_per_second, std::function<void()> after_job, Duration idle_timeout = 5s)
      : after_job_(std::move(after_job)),
        idle_timeout_(idle_timeout),
        throttle_(bytes_per_second) {}
  ~Scheduler() { stop(); }

  /// Thread-safe. The caller bounds the number of queued jobs.
  void submit(Job job);
  /// Charges the throttle for foreground work that the caller did itself. Returns when the transfer
  /// would end.
  TimePoint charge_foreground_transfer(size_t size);
  /// Returns whether charge_foreground_transfer() would take bandwidth ahead of a queued job.
  bool has_throttled_foreground_job();
  Delay measure_delay(pb::Priority priority);
  /// Waits for the running jobs. Queued and later ones never run.
  void stop();

 private:
  struct QueuedJob {
    Job job;
    TimePoint queue_time;
  };
  struct Selection {
    size_t priority = 0;
    TimePoint start_time = TimePoint::max();  // max() if no job can start.
  };
  using ThreadList = std::list<std::thread>;

  Selection select_job(TimePoint now) const;
  bool request_worker();
  void run_worker(ThreadList::iterator self);
  void wait_for_job(std::unique_lock<InheritingMutex>& lock, TimePoint deadline);
  void run_job(size_t priority, TimePoint now, std::unique_lock<InheritingMutex>& lock);
  void finish_exclusive_job(AllocationId allocation);

  std::function<void()> after_job_;
  const Duration idle_timeout_;
  InheritingMutex mutex_;
  FutexCondition wake_up_;
  Throttle throttle_;
  std::array<std::deque<QueuedJob>, kPriorityCount> queues_;
  std::array<size_t, kPriorityCount> running_counts_{};
  std::array<size_t, kPriorityCount> measured_counts_{};  ///< The running jobs with `is_measured`.
  // When a job of the class last ended, or started while no other ran.
  std::array<TimePoint, kPriorityCount> progress_times_;
  // Has a key while a job of that allocation is queued or running, and holds the jobs behind it.
  absl::flat_hash_map<AllocationId, std::list<Job>> blocked_jobs_;
  ThreadList threads_;
  ThreadList exited_threads_;
  TimePoint saturation_time_;  // When a job last left no thread idle.
  size_t idle_count_ = 0;      // Includes threads that are starting.
  bool has_poller_ = false;    // An idle worker polls is_poller_claimed_ instead of sleeping.
  std::atomic<bool> is_poller_claimed_ = false;
  bool is_stopped_ = false;
};

}  // namespace exnode::depot
