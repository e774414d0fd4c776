#include "depot/scheduler.h"

#include <pthread.h>

#include <algorithm>

#include "common/background_thread.h"
#include "common/polling.h"

namespace exnode::depot {
namespace {

// Few background requests reach the device at once, so its queue stays short for the foreground.
constexpr std::array<size_t, kPriorityCount> kMaxRunningCounts{16, 4, 2};

}  // namespace

void Scheduler::submit(Job job) {
  if (job.priority == pb::PRIORITY_FOREGROUND) record_application_request();
  std::unique_lock lock(mutex_);
  if (is_stopped_) return;
  if (job.exclusive_allocation) {
    const auto [blocked, is_first] = blocked_jobs_.try_emplace(*job.exclusive_allocation);
    if (!is_first) return blocked->second.push_back(std::move(job));
  }
  auto& queue = queues_[job.priority];
  const auto is_urgent = [](const QueuedJob& queued) { return queued.job.is_urgent; };
  const auto position = job.is_urgent ? std::ranges::find_if_not(queue, is_urgent) : queue.end();
  queue.insert(position, {std::move(job), Clock::now()});
  const bool should_notify = request_worker();
  lock.unlock();
  if (should_notify) wake_up_.notify_one();
}

TimePoint Scheduler::charge_foreground_transfer(size_t size) {
  const std::lock_guard lock(mutex_);
  const TimePoint now = Clock::now();
  const TimePoint start_time = throttle_.get_start_time(pb::PRIORITY_FOREGROUND, size, now);
  return std::max(start_time, throttle_.start_transfer(pb::PRIORITY_FOREGROUND, size, now));
}

bool Scheduler::has_throttled_foreground_job() {
  const std::lock_guard lock(mutex_);
  const TimePoint now = Clock::now();
  return !queues_[pb::PRIORITY_FOREGROUND].empty() &&
         throttle_.get_start_time(pb::PRIORITY_FOREGROUND, 0, now) > now;
}

Scheduler::Delay Scheduler::measure_delay(pb::Priority priority) {
  const std::lock_guard lock(mutex_);
  const TimePoint now = Clock::now();
  Delay delay;
  TimePoint due_time = measured_counts_[priority] > 0 ? TimePoint() : now;
  if (!queues_[priority].empty()) {
    const auto& [job, queue_time] = queues_[priority].front();
    delay.queue_delay = now - queue_time;
    due_time = std::min(
        due_time, std::max(queue_time, throttle_.get_start_time(priority, job.size, queue_time)));
  }
  delay.stall = now - std::max(due_time, progress_times_[priority]);
  return delay;
}

void Scheduler::stop() {
  std::unique_lock lock(mutex_);
  is_stopped_ = true;
  ThreadList threads = std::exchange(threads_, {});
  threads.splice(threads.end(), exited_threads_);
  lock.unlock();
  wake_up_.notify_all();
  for (std::thread& thread : threads) thread.join();
}

/// Returns the most urgent class that may start at `now`, or else the one that may start first.
Scheduler::Selection Scheduler::select_job(TimePoint now) const {
  Selection selection;
  for (size_t priority = 0; priority < kPriorityCount && selection.start_time > now; ++priority) {
    if (queues_[priority].empty() || running_counts_[priority] >= kMaxRunningCounts[priority]) {
      continue;
    }
    const auto& [job, queue_time] = queues_[priority].front();
    const TimePoint start_time = throttle_.get_start_time(job.priority, job.size, queue_time);
    if (start_time < selection.start_time) selection = {priority, start_time};
  }
  return selection;
}

/// Ensures that a thread is available for the next job. Returns whether an idle one must be woken.
bool Scheduler::request_worker() {
  if (is_stopped_ || select_job(TimePoint()).start_time == TimePoint::max()) return false;
  if (has_poller_ && !is_poller_claimed_.exchange(true)) return false;
  if (idle_count_ > (has_poller_ ? 1 : 0)) return true;
  saturation_time_ = Clock::now();
  ++idle_count_;
  const auto position = threads_.emplace(threads_.end());
  *position = std::thread(&Scheduler::run_worker, this, position);
  // It would inherit the idle class of a background caller, and may be needed for the foreground.
  const sched_param parameters{};
  pthread_setschedparam(position->native_handle(), SCHED_OTHER, &parameters);
  return false;
}

void Scheduler::run_worker(ThreadList::iterator self) {
  pthread_setname_np(pthread_self(), "disk");
  enable_polling();
  std::unique_lock lock(mutex_);
  while (!is_stopped_) {
    const TimePoint now = Clock::now();
    const Selection selection = select_job(now);
    // Notifications rotate among the idle threads, so a timeout for each would never pass.
    const TimePoint exit_time = saturation_time_ + idle_timeout_;
    if (selection.start_time <= now) {
      run_job(selection.priority, now, lock);
    } else if (selection.start_time != TimePoint::max()) {
      wake_up_.wait_until(lock, selection.start_time);
    } else if (now < exit_time) {
      wait_for_job(lock, exit_time);
    } else {
      --idle_count_;
      ThreadList predecessors = std::exchange(exited_threads_, {});
      exited_threads_.splice(exited_threads_.end(), threads_, self);
      lock.unlock();
      for (std::thread& thread : predecessors) thread.join();
      return;
    }
  }
}

/// One worker at a time polls, and only for an application's small requests.
void Scheduler::wait_for_job(std::unique_lock<InheritingMutex>& lock, TimePoint deadline) {
  const AdaptiveWait wait;
  if (!has_poller_ && has_application_requests() && wait.should_poll()) {
    has_poller_ = true;
    is_poller_claimed_ = false;
    lock.unlock();
    if (!wait.poll_until([&] { return is_poller_claimed_ && lock.try_lock(); })) lock.lock();
    has_poller_ = false;
    if (is_poller_claimed_ || is_stopped_) return;
  }
  wake_up_.wait_until(lock, deadline);
}

void Scheduler::run_job(size_t priority, TimePoint now, std::unique_lock<InheritingMutex>& lock) {
  const auto unlock_and_delegate = [&] {
    const bool should_notify = request_worker();
    lock.unlock();
    if (should_notify) wake_up_.notify_one();
  };
  Job job = std::move(queues_[priority].front().job);
  queues_[priority].pop_front();
  if (job.is_cancelled && job.is_cancelled()) job.size = 0;
  const TimePoint transfer_end = throttle_.start_transfer(job.priority, job.size, now);
  ++running_counts_[priority];
  if (job.is_measured && measured_counts_[priority]++ == 0) progress_times_[priority] = now;
  if (--idle_count_ == 0) saturation_time_ = now;
  unlock_and_delegate();
  set_background_thread(job.priority != pb::PRIORITY_FOREGROUND);
  std::exchange(job.run, nullptr)(transfer_end);
  set_background_thread(false);

  lock.lock();
  --running_counts_[priority];
  if (job.is_measured) {
    --measured_counts_[priority];
    progress_times_[priority] = Clock::now();
  }
  if (job.exclusive_allocation) finish_exclusive_job(*job.exclusive_allocation);
  unlock_and_delegate();
  after_job_();
  lock.lock();
  ++idle_count_;
}

void Scheduler::finish_exclusive_job(AllocationId allocation) {
  const auto position = blocked_jobs_.find(allocation);
  std::list<Job>& blocked = position->second;
  while (!blocked.empty() && blocked.front().is_obsolete && blocked.front().is_obsolete()) {
    blocked.pop_front();
  }
  if (blocked.empty()) return blocked_jobs_.erase(position);
  auto& queue = queues_[blocked.front().priority];
  queue.push_back({std::move(blocked.front()), Clock::now()});
  blocked.pop_front();
}

}  // namespace exnode::depot
