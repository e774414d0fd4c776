#include "client/data/hedge_limiter.h"

#include <algorithm>

namespace exnode::client {
namespace {

constexpr int kSuspensionFactor = 10;
constexpr Duration kMaxSuspension = 30s;

uint64_t get_cost(uint64_t size) {
  return std::clamp(size, HedgeLimiter::kMinCost, HedgeLimiter::kMaxBudget);
}

}  // namespace

bool HedgeLimiter::try_start_hedge(uint64_t size, TimePoint now) {
  const std::lock_guard lock(mutex_);
  if (now < suspension_end_time_) return false;
  // Reads that all wait for one hung disk deliver nothing, so the budget also returns with time.
  if (now >= suspension_end_time_ + kMaxSuspension) wasted_bytes_ = 0;
  if (pending_bytes_ + wasted_bytes_ + get_cost(size) > kMaxBudget) return false;
  pending_bytes_ += get_cost(size);
  return true;
}

void HedgeLimiter::finish_hedge(uint64_t size, TimePoint start_time, TimePoint now) {
  const std::lock_guard lock(mutex_);
  pending_bytes_ -= get_cost(size);
  if (now - start_time <= kMaxUsefulDuration) return;
  wasted_bytes_ += get_cost(size);
  suspension_end_time_ = std::max(
      suspension_end_time_, now + std::min(kSuspensionFactor * (now - start_time), kMaxSuspension));
}

void HedgeLimiter::record_read(uint64_t size) {
  if (wasted_bytes_.load(std::memory_order_relaxed) == 0) return;
  const std::lock_guard lock(mutex_);
  wasted_bytes_ -= std::min<uint64_t>(wasted_bytes_, get_cost(size) / kReadBytesPerHedgeByte);
}

}  // namespace exnode::client
