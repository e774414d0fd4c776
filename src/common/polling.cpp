#include "common/polling.h"

#include <fcntl.h>
#include <sched.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstdio>

#include "common/error.h"

namespace exnode {
namespace {

constexpr Duration kBackgroundPollDuration = 1ms;
/// Spans a whole fsync, so that each thread on its path still polls when the next one arrives.
constexpr Duration kApplicationPollDuration = 4ms;
constexpr Duration kApplicationWindow = 20ms;
/// A shorter wait found its input ready, and says nothing about the next one.
constexpr Duration kMinScoredDuration = 5us;
/// A short wait adds 1 to the score. Heartbeats, which come a few at a time, never reach this.
constexpr int kMinPollingScore = 8;
constexpr int kMaxScore = 24;
constexpr int kLongWaitPenalty = 6;
constexpr int kMinCoreCount = 8;
constexpr Duration kLoadSampleInterval = 2ms;

thread_local bool is_polling_enabled = false;
thread_local int score = 0;
std::atomic<TimePoint> last_application_time;
std::atomic<TimePoint> last_replicated_time;

/// Writes rarely, because every thread reads the cache line.
void update_time(std::atomic<TimePoint>& time) {
  const TimePoint now = Clock::now();
  if (now - time.load() > kApplicationWindow / 4) time = now;
}

Duration choose_poll_duration(TimePoint now) {
  const TimePoint last_time = std::max(last_application_time.load(), last_replicated_time.load());
  return now - last_time < kApplicationWindow ? kApplicationPollDuration : kBackgroundPollDuration;
}

/// Returns the number of threads that are running or runnable on the machine, pollers included.
int read_runnable_count() {
  static const int descriptor = open("/proc/loadavg", O_RDONLY | O_CLOEXEC);
  std::array<char, 128> text{};
  int count = INT32_MAX;
  if (pread(descriptor, text.data(), text.size() - 1, 0) > 0) {
    std::sscanf(text.data(), "%*f %*f %*f %d", &count);
  }
  return count;
}

}  // namespace

int get_core_count() {
  cpu_set_t cores;
  CHECK(sched_getaffinity(0, sizeof cores, &cores) == 0);
  return CPU_COUNT(&cores);
}

void enable_polling() { is_polling_enabled = true; }

bool has_cores_for_polling() { return get_core_count() >= kMinCoreCount; }

bool has_idle_cores() {
  static const int core_count = get_core_count();
  static std::atomic<TimePoint> next_sample_time;
  static std::atomic<bool> result = false;
  const TimePoint now = Clock::now();
  if (core_count >= kMinCoreCount && now >= next_sample_time.load()) {
    next_sample_time = now + kLoadSampleInterval;
    result = read_runnable_count() <= core_count * 3 / 4;
  }
  return result;
}

void record_application_request() { update_time(last_application_time); }

void record_replicated_request() { update_time(last_replicated_time); }

bool has_application_requests() {
  return Clock::now() - last_application_time.load() < kApplicationWindow;
}

AdaptiveWait::AdaptiveWait()
    : start_time_(Clock::now()), limit_(choose_poll_duration(start_time_)) {}

AdaptiveWait::~AdaptiveWait() {
  const Duration duration = Clock::now() - start_time_;
  if (!is_polling_enabled || duration < kMinScoredDuration) return;
  score = std::clamp(score + (duration < limit_ ? 1 : -kLongWaitPenalty), 0, kMaxScore);
}

bool AdaptiveWait::should_poll() const {
  return score >= kMinPollingScore && Clock::now() - start_time_ < limit_ && has_idle_cores();
}

}  // namespace exnode
