#include "pacing/shared_tables.h"

#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <climits>
#include <span>
#include <thread>
#include <utility>

namespace exnode {
namespace {

/// Lets a woken thread take a released slot before its last holder can return for it, so that
/// transfers run in the order of their arrival.
constexpr Duration kHandoffTime = 100us;
/// The marker of a request that has taken this long may belong to a killed daemon.
constexpr Duration kMarkerLifetime = 500ms;

/// `timeout` must be below 1 s.
void wait_on_futex(std::atomic<uint32_t>& futex, uint32_t expected_value, Duration timeout) {
  const timespec duration{.tv_nsec = timeout / 1ns};
  syscall(SYS_futex, &futex, FUTEX_WAIT, expected_value, &duration);
}

/// Returns whether a thread was waiting.
bool wake_futex(std::atomic<uint32_t>& futex, int thread_count) {
  return syscall(SYS_futex, &futex, FUTEX_WAKE, thread_count) > 0;
}

}  // namespace

bool Slot::acquire(size_t slot_count, TimePoint deadline) {
  const auto slots = std::span(table_.slots).first(std::min(slot_count, table_.slots.size()));
  if (slot_ != nullptr && slot_ >= std::to_address(slots.end())) release();
  if (renew()) return true;
  const TimePoint now = Clock::now();
  const uint32_t release_count = table_.release_count;
  for (std::atomic<TimePoint>& slot : slots) {
    TimePoint time = slot;
    if (is_near(time, now, lease_) || !slot.compare_exchange_strong(time, now)) continue;
    slot_ = &slot;
    renewal_time_ = now;
    if (&slot != &slots.back()) wake_waiter();  // slot_count may have grown.
    return true;
  }
  wait_on_futex(table_.release_count, release_count, std::clamp(deadline - now, {}, kLease));
  return false;
}

bool Slot::renew() {
  const TimePoint now = Clock::now();
  if (slot_ != nullptr && !slot_->compare_exchange_strong(renewal_time_, now)) slot_ = nullptr;
  renewal_time_ = now;
  return slot_ != nullptr;
}

bool Slot::wake_waiter() { return wake_futex(table_.release_count, 1); }

void Slot::release() {
  std::atomic<TimePoint>* slot = std::exchange(slot_, nullptr);
  if (slot == nullptr || !slot->compare_exchange_strong(renewal_time_, {})) return;
  ++table_.release_count;
  if (wake_waiter()) std::this_thread::sleep_for(kHandoffTime);
}

size_t MarkerTable::add_marker(TimePoint now) {
  const size_t index = request_count_++ % markers_.size();
  markers_[index] = now;
  return index;
}

void MarkerTable::remove_marker(size_t index, TimePoint start_time) {
  markers_[index].compare_exchange_strong(start_time, {});
  if (is_awaited_ == 0 || has_active_request(Clock::now())) return;
  is_awaited_ = 0;
  wake_futex(is_awaited_, INT_MAX);
}

bool MarkerTable::wait_until_empty(TimePoint deadline) {
  for (TimePoint now = Clock::now(); has_active_request(now); now = Clock::now()) {
    if (now >= deadline) return false;
    // The markers are checked again after the flag is set, so that no wake-up is missed.
    if (is_awaited_.exchange(1) == 1 && has_active_request(now)) {
      wait_on_futex(is_awaited_, 1, deadline - now);
    }
  }
  return true;
}

bool MarkerTable::has_active_request(TimePoint now) const {
  return std::ranges::any_of(markers_,
                             [now](TimePoint time) { return is_near(time, now, kMarkerLifetime); });
}

}  // namespace exnode
