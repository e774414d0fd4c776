#include "mount/load/user_throttle.h"

namespace exnode::mount {

Duration UserThrottle::Bucket::get_refill_duration(uint64_t count) const {
  if (rate <= 0) return {};
  const std::chrono::duration<double> seconds(static_cast<double>(count) / rate);
  return seconds < kMaxDelay ? duration_cast<Duration>(seconds) : kMaxDelay;
}

Duration UserThrottle::Bucket::acquire_tokens(uint64_t count, TimePoint now, Duration max_delay) {
  if (rate <= 0 || count == 0) return {};
  const TimePoint start_time = std::clamp(refill_time, now - kBurstDuration, now + max_delay);
  refill_time = std::max(refill_time, start_time + get_refill_duration(count));
  return std::max<Duration>(start_time - now, {});
}

void UserThrottle::set_limits(const pb::UserLimits& limits) {
  const std::lock_guard lock(mutex_);
  auto old_users = std::exchange(users_, {});
  for (const pb::UserLimit& limit : limits.limits()) {
    Buckets& buckets = users_[limit.uid()] = old_users[limit.uid()];
    buckets.operations.rate = limit.operations_per_second();
    buckets.bytes.rate = limit.bytes_per_second();
  }
  has_limits_ = !users_.empty();
}

bool UserThrottle::has_limit(uid_t user) const {
  if (!has_limits_) return false;
  const std::lock_guard lock(mutex_);
  return users_.contains(user);
}

bool UserThrottle::has_byte_limit(uid_t user) const {
  if (!has_limits_) return false;
  const std::lock_guard lock(mutex_);
  const auto buckets = users_.find(user);
  return buckets != users_.end() && buckets->second.bytes.rate > 0;
}

UserThrottle::Delay UserThrottle::acquire_tokens(uid_t user, uint64_t byte_count, TimePoint now,
                                                 Duration max_delay) {
  if (!has_limits_) return {};
  const std::lock_guard lock(mutex_);
  const auto buckets = users_.find(user);
  if (buckets == users_.end()) return {};
  return {buckets->second.operations.acquire_tokens(1, now, max_delay),
          buckets->second.bytes.acquire_tokens(byte_count, now, max_delay)};
}

void UserThrottle::return_bytes(uid_t user, uint64_t byte_count) {
  if (!has_limits_) return;
  const std::lock_guard lock(mutex_);
  if (const auto buckets = users_.find(user); buckets != users_.end())
    buckets->second.bytes.refill_time -= buckets->second.bytes.get_refill_duration(byte_count);
}

}  // namespace exnode::mount
