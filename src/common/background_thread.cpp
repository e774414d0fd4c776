#include "common/background_thread.h"

#include <sched.h>

#include <algorithm>
#include <atomic>
#include <optional>
#include <utility>

namespace exnode {
namespace {

constexpr Duration kForegroundTimeout = 1s;
constexpr Duration kMinRunTime = 50us;
constexpr Duration kMaxRunTime = 4ms;
/// A yield can cost the rest of the time slice. Running for this fraction of the last one's wait
/// keeps a thread from starving beside busy ones.
constexpr int kWaitDivisor = 8;

std::atomic<TimePoint> foreground_end_time;
thread_local std::optional<bool> is_background_thread;
thread_local TimePoint next_yield_time;

}  // namespace

void set_background_thread(bool is_background) {
  if (std::exchange(is_background_thread, is_background) == is_background) return;
  const sched_param parameters{};
  sched_setscheduler(0, is_background ? SCHED_BATCH : SCHED_OTHER, &parameters);
}

void record_foreground_activity() {
  // Writes rarely, because every background thread reads the cache line.
  const TimePoint end_time = Clock::now() + kForegroundTimeout;
  if (end_time - foreground_end_time.load() > kForegroundTimeout / 16)
    foreground_end_time = end_time;
}

bool has_foreground_activity() { return Clock::now() < foreground_end_time.load(); }

void yield_to_foreground() {
  if (is_background_thread != true) return;
  const TimePoint now = Clock::now();
  if (now < next_yield_time || now >= foreground_end_time.load()) return;
  sched_yield();
  const TimePoint resume_time = Clock::now();
  next_yield_time =
      resume_time + std::clamp((resume_time - now) / kWaitDivisor, kMinRunTime, kMaxRunTime);
}

}  // namespace exnode
