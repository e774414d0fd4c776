#include "common/starvation_watchdog.h"

#include <fcntl.h>
#include <pthread.h>
#include <sched.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstdio>
#include <future>
#include <thread>

#include "common/background_thread.h"
#include "common/file.h"
#include "common/metrics.h"
#include "common/random.h"

namespace exnode {
namespace {

constexpr Duration kPeriod = StarvationWatchdog::kPeriod;
constexpr Duration kMeasurementDuration = kPeriod * 2 / 5;
/// Keeps a host's watchdogs from occupying all its cores at one instant.
constexpr Duration kMaxJitter = kPeriod / 2 - kMeasurementDuration;
/// Beside a thread of normal weight, one in the idle class waits 340 times as long as it runs.
/// Beside others of its class, the ratio is about their number.
constexpr int kMinStarvedWaitRatio = 100;
/// If the watchdog itself has waited this long, threads of normal weight occupy the cores. Those of
/// other scheduling groups leave one in the idle class more than 1%, but still very little.
constexpr Duration kMinOverloadWaitTime = 2ms;
constexpr int kMinOverloadedWaitRatio = 4;
/// Without jobs, lasting starvation is caused by other programs, which deserve no precedence.
constexpr int kLongBoostPeriodCount = 16;

bool set_thread_policy(pid_t id, int policy) {
  const sched_param parameters{};
  return sched_setscheduler(id, policy, &parameters) == 0;
}

using ThreadFileText = std::array<char, 128>;

/// Returns the start of a file of the thread, which is empty if the thread has exited.
ThreadFileText read_thread_file(pid_t id, const char* name) {
  ThreadFileText text{};
  const FileDescriptor file(
      open(fmt::format("/proc/self/task/{}/{}", id, name).c_str(), O_RDONLY | O_CLOEXEC));
  std::ignore = read(file.get(), text.data(), text.size() - 1);
  return text;
}

bool is_runnable(pid_t id) {
  return std::string_view(read_thread_file(id, "stat").data()).contains(") R ");
}

TimePoint get_next_period_start() {
  const TimePoint now = Clock::now();
  return now - now.time_since_epoch() % kPeriod + kPeriod;
}

/// The attempt is made on a temporary thread, which a refusal leaves in the idle class.
bool can_leave_idle_class() {
  std::promise<void> is_finished;
  std::thread thread([future = is_finished.get_future()] { future.wait(); });
  const sched_param parameters{};
  const bool result = pthread_setschedparam(thread.native_handle(), SCHED_IDLE, &parameters) == 0 &&
                      pthread_setschedparam(thread.native_handle(), SCHED_BATCH, &parameters) == 0;
  is_finished.set_value();
  thread.detach();
  return result;
}

}  // namespace

StarvationWatchdog* StarvationWatchdog::find_instance() {
  static StarvationWatchdog* const instance = []() -> StarvationWatchdog* {
    DIR* directory =
        sample_thread(gettid()) && can_leave_idle_class() ? opendir("/proc/self/task") : nullptr;
    if (directory == nullptr) {
      spdlog::info(
          "background work runs under SCHED_BATCH, because SCHED_IDLE needs "
          "RLIMIT_NICE >= 20 and /proc/self/task/*/schedstat");
      return nullptr;
    }
    auto* watchdog = new StarvationWatchdog(directory);  // Its thread never ends.
    std::thread([watchdog] { watchdog->run_periods(); }).detach();
    return watchdog;
  }();
  return instance;
}

StarvationWatchdog::StarvationWatchdog(DIR* thread_directory)
    : thread_directory_(thread_directory), jitter_(generate_random_id() % kMaxJitter.count()) {}

std::vector<pid_t> StarvationWatchdog::list_other_threads() {
  std::vector<pid_t> ids;
  const pid_t own_id = gettid();
  rewinddir(thread_directory_);
  while (const dirent* entry = readdir(thread_directory_)) {
    const auto id = static_cast<pid_t>(std::strtol(entry->d_name, nullptr, 10));
    if (id != 0 && id != own_id) ids.push_back(id);
  }
  return ids;
}

bool StarvationWatchdog::admit_idle_thread(TimePoint now) {
  if (now < boost_end_time_.load()) return false;
  if (!has_activity_ && !has_activity_.exchange(true)) has_activity_.notify_one();
  return true;
}

std::optional<StarvationWatchdog::ThreadSample> StarvationWatchdog::sample_thread(pid_t id) {
  const ThreadFileText text = read_thread_file(id, "schedstat");
  char* end = nullptr;
  const std::chrono::nanoseconds run_time(std::strtoll(text.data(), &end, 10));
  if (end == text.data()) return std::nullopt;
  return ThreadSample{id, run_time, std::chrono::nanoseconds(std::strtoll(end, nullptr, 10))};
}

bool StarvationWatchdog::has_starved(const ThreadSample& previous, bool was_runnable,
                                     int min_wait_ratio) {
  if (sched_getscheduler(previous.id) != SCHED_IDLE) return false;
  const std::optional<ThreadSample> sample = sample_thread(previous.id);
  if (!sample) return true;  // As at the limit of open files.
  const Duration run_time = sample->run_time - previous.run_time;
  const Duration wait_time = sample->wait_time - previous.wait_time;
  if (run_time == 0s) return was_runnable;
  return wait_time > std::max(kMeasurementDuration / 2, min_wait_ratio * run_time);
}

bool StarvationWatchdog::detect_starvation(TimePoint start_time) {
  const auto get_own_wait_time = [] {
    return sample_thread(gettid()).value_or(ThreadSample()).wait_time;
  };
  const Duration initial_wait_time = get_own_wait_time();
  std::this_thread::sleep_for(start_time + jitter_ - Clock::now());
  std::vector<std::pair<ThreadSample, bool>> samples;
  for (const pid_t id : list_other_threads()) {
    // A thread under SCHED_BATCH may be about to return to the idle class.
    if (sched_getscheduler(id) == SCHED_OTHER) continue;
    samples.emplace_back(sample_thread(id).value_or(ThreadSample{id}), is_runnable(id));
  }
  std::this_thread::sleep_for(kMeasurementDuration);
  const bool is_overloaded = get_own_wait_time() - initial_wait_time > kMinOverloadWaitTime;
  const int ratio = is_overloaded ? kMinOverloadedWaitRatio : kMinStarvedWaitRatio;
  return std::ranges::any_of(
      samples, [&](const auto& entry) { return has_starved(entry.first, entry.second, ratio); });
}

void StarvationWatchdog::boost_threads() {
  for (const pid_t id : list_other_threads()) {
    if (sched_getscheduler(id) == SCHED_IDLE) set_thread_policy(id, SCHED_BATCH);
  }
  ++boost_count_;
}

void StarvationWatchdog::boost_lock_holder(pid_t holder) {
  if (sched_getscheduler(holder) != SCHED_IDLE || sched_getscheduler(0) == SCHED_IDLE) return;
  set_thread_policy(holder, SCHED_BATCH);
  ++boost_count_;
}

void StarvationWatchdog::run_periods() {
  pthread_setname_np(pthread_self(), "watchdog");
  set_thread_policy(0, SCHED_BATCH);
  for (bool has_just_starved = false;;) {
    if (!has_activity_.exchange(false) && !has_just_starved) {
      boost_threads();  // No thread stays in the idle class unwatched.
      has_activity_.wait(false);
      continue;
    }
    const TimePoint start_time = get_next_period_start();
    const bool is_starved = detect_starvation(start_time);
    const bool is_lasting = std::exchange(has_just_starved, is_starved) && is_starved;
    if (!is_starved) continue;
    const int period_count = is_lasting && !has_foreground_activity() ? kLongBoostPeriodCount : 1;
    const TimePoint end_time = start_time + period_count * kPeriod;
    boost_end_time_ = end_time;
    boost_threads();
    static auto& boosts = get_counter("exnode_background_boosts_total",
                                      "Times that starved background threads left the idle class");
    boosts.Increment();
    std::this_thread::sleep_for(end_time - kPeriod / 2 - Clock::now());
  }
}

}  // namespace exnode
