#include "common/background_thread.h"

#include <sched.h>

#include <algorithm>
#include <atomic>
#include <utility>

#include "common/starvation_watchdog.h"

namespace exnode {
namespace {

constexpr Duration kActivityTimeout = 1s;
constexpr Duration kMinRunTime = 50us;
constexpr Duration kMaxRunTime = 4ms;
/// EEVDF can pick a thread of the idle class over a runnable one, and then keeps it until a tick.
constexpr Duration kIdleRunTime = 150us;
/// A yield can cost the rest of the time slice. Running for this fraction of the last one's wait
/// keeps a thread from starving beside busy ones.
constexpr int kWaitDivisor = 8;
constexpr int kInheritedPolicy = -1;

std::atomic<TimePoint> foreground_end_time;
std::atomic<TimePoint> urgent_end_time;
std::atomic<int> urgent_scope_count = 0;
thread_local bool is_background_thread = false;
thread_local int current_policy = kInheritedPolicy;
thread_local uint64_t known_boost_count = 0;
thread_local TimePoint next_yield_time;

/// Writes rarely, because every background thread reads the cache line.
void extend_activity(std::atomic<TimePoint>& end_time) {
  const TimePoint new_end_time = Clock::now() + kActivityTimeout;
  if (new_end_time - end_time.load() > kActivityTimeout / 16) end_time = new_end_time;
}

void set_policy(int policy) {
  // After a boost, the kernel's policy of this thread may differ from `current_policy`.
  const uint64_t boost_count = StarvationWatchdog::get_boost_count();
  const bool was_boosted = std::exchange(known_boost_count, boost_count) != boost_count;
  if (std::exchange(current_policy, policy) == policy && !was_boosted) return;
  const sched_param parameters{};
  sched_setscheduler(0, policy, &parameters);
}

void set_background_policy(TimePoint now) {
  StarvationWatchdog* watchdog = StarvationWatchdog::find_instance();
  const bool uses_idle_class = watchdog != nullptr && urgent_scope_count == 0 &&
                               now >= urgent_end_time.load() && watchdog->admit_idle_thread(now);
  set_policy(uses_idle_class ? SCHED_IDLE : SCHED_BATCH);
}

}  // namespace

void set_background_thread(bool is_background) {
  is_background_thread = is_background;
  is_background ? set_background_policy(Clock::now()) : set_policy(SCHED_OTHER);
}

UrgentWorkScope::UrgentWorkScope() { ++urgent_scope_count; }

UrgentWorkScope::~UrgentWorkScope() {
  extend_activity(urgent_end_time);
  --urgent_scope_count;
}

void record_foreground_activity() { extend_activity(foreground_end_time); }

bool has_foreground_activity() { return Clock::now() < foreground_end_time.load(); }

void yield_to_foreground() {
  if (!is_background_thread) return;
  const TimePoint now = Clock::now();
  set_background_policy(now);
  const bool is_idle_class = current_policy == SCHED_IDLE;
  if (now < next_yield_time || (!is_idle_class && now >= foreground_end_time.load())) return;
  sched_yield();
  const TimePoint resume_time = Clock::now();
  const Duration fair_time =
      std::clamp((resume_time - now) / kWaitDivisor, kMinRunTime, kMaxRunTime);
  next_yield_time = resume_time + (is_idle_class ? kIdleRunTime : fair_time);
}

}  // namespace exnode
