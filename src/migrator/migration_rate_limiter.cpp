#include "migrator/migration_rate_limiter.h"

#include <map>

#include "client/data/depot_connection.h"
#include "common/background_thread.h"
#include "protocol/operations/pace.h"

namespace exnode::migrator {
namespace {

const client::CallOptions kCallOptions{.timeout = 2s};
/// Requests continue for this long after the last copy.
constexpr Duration kIdleTimeout = 1s;
/// Copies do not depend on shard 0, so they wait no longer than this for a first rate.
constexpr Duration kMaxReplyWait = 100ms;
constexpr Duration kMaxCredit = 20ms;
constexpr Duration kDeadlinePerByte = 50ns;

}  // namespace

struct MigrationRateLimiter::State {
  /// Pays the debt for the time since the last call.
  void advance_time() {
    const TimePoint now = Clock::now();
    const double limit = rate * get_seconds(now - std::exchange(update_time, now));
    const double new_debt = rate == 0 ? 0 : std::max(debt - limit, -rate * get_seconds(kMaxCredit));
    used_bytes += std::max(debt, 0.0) - std::max(new_debt, 0.0);
    debt = new_debt;
  }

  void wake_first_waiter() const {
    if (!waiters.empty()) waiters.begin()->second->notify_one();
  }

  std::mutex mutex;
  std::condition_variable_any changed;
  double rate = 0;        // 0 is unlimited.
  double debt = 0;        // The bytes that were admitted ahead of the rate.
  double used_bytes = 0;  // Counted as they are paid, so that the reported rate is smooth.
  std::multimap<TimePoint, std::condition_variable_any*> waiters;  // By deadline.
  TimePoint update_time;
  TimePoint request_time;
  TimePoint idle_time;
  Duration interval{};
  bool is_request_pending = false;
  bool is_rate_current = false;
};

MigrationRateLimiter::MigrationRateLimiter(client::MetaClient& meta, rpc::Runtime& runtime)
    : meta_(meta),
      state_(std::make_shared<State>()),
      timer_(runtime.start_periodic_timer(op::kMinPaceInterval, [this] { request_rate(); })) {}

void MigrationRateLimiter::request_rate() {
  pb::GetPaceRequest request;
  {
    const std::lock_guard lock(state_->mutex);
    state_->advance_time();
    const TimePoint now = Clock::now();
    if (now >= state_->idle_time && state_->waiters.empty()) {
      state_->is_rate_current = false;
      return;
    }
    const Duration elapsed = now - state_->request_time;
    if (state_->is_request_pending || elapsed + op::kMinPaceInterval / 2 < state_->interval) return;
    state_->is_request_pending = true;
    state_->request_time = now;
    request.set_used_bytes_per_second(
        static_cast<uint64_t>(std::exchange(state_->used_bytes, 0) /
                              get_seconds(std::max(elapsed, op::kMinPaceInterval))));
  }
  if (const auto percent = client::DepotConnection::get_last_slowdown_percent()) {
    request.set_slowdown_percent(*percent);
  }
  meta_.call_async(op::kGetPace, kRootShard, request, kCallOptions,
                   [state = state_](const Result<pb::Pace>& reply) {
                     const pb::Pace pace = reply.value_or(pb::Pace());
                     if (pace.has_foreground()) record_foreground_activity();
                     const std::lock_guard lock(state->mutex);
                     state->advance_time();
                     state->rate = static_cast<double>(pace.bytes_per_second());
                     state->interval = pace.interval_ms() * 1ms;
                     state->is_request_pending = false;
                     state->is_rate_current = true;
                     state->changed.notify_all();
                     state->wake_first_waiter();
                   });
}

void MigrationRateLimiter::wait_for_rate(const std::stop_token& stop_token) {
  std::unique_lock lock(state_->mutex);
  state_->idle_time = Clock::now() + kIdleTimeout;
  if (!state_->is_rate_current) {
    lock.unlock();
    request_rate();
    lock.lock();
    state_->changed.wait_for(lock, stop_token, kMaxReplyWait,
                             [&] { return state_->is_rate_current; });
  }
}

TimePoint MigrationRateLimiter::get_deadline(uint64_t order_length) {
  return Clock::now() + kDeadlinePerByte * static_cast<int64_t>(order_length);
}

bool MigrationRateLimiter::acquire_tokens(uint64_t size, TimePoint deadline,
                                          const std::stop_token& stop_token) {
  State& state = *state_;
  std::condition_variable_any condition;
  std::unique_lock lock(state.mutex);
  const auto waiter = state.waiters.emplace(deadline, &condition);
  while (condition.wait(lock, stop_token, [&] { return waiter == state.waiters.begin(); })) {
    state.advance_time();
    if (state.debt <= 0 || stop_token.stop_requested()) break;
    condition.wait_for(lock, stop_token, duration_cast<Duration>(1s * (state.debt / state.rate)),
                       [&, rate = state.rate] { return state.rate != rate; });
  }
  const auto bytes = static_cast<double>(size);
  state.used_bytes += std::clamp(-state.debt, 0.0, bytes);
  state.debt += bytes;
  state.idle_time = Clock::now() + kIdleTimeout;
  state.waiters.erase(waiter);
  state.wake_first_waiter();
  return state.rate != 0;
}

}  // namespace exnode::migrator
