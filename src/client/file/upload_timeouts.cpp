#include "client/file/upload_timeouts.h"

#include <algorithm>

#include "exnode/cached_copies.h"
#include "exnode/pending_space.h"
#include "exnode/placement.h"

namespace exnode::client {
namespace {

/// A full tier rarely recovers within seconds, so kNoSpace gets this fraction of the timeout.
constexpr int kNoSpaceTimeoutDivisor = 4;
/// An overloaded cluster still stores bytes, so kBusy gets this multiple of the timeout.
constexpr int kOverloadTimeoutFactor = 15;

}  // namespace

bool UploadTimeouts::should_retry(PolicyId policy, const Error& error, TimePoint first_failure_time,
                                  TimePoint now) {
  if (is_space_pending(error)) {  // The shard decides when this wait ends.
    record_success(policy);
    return true;
  }
  if (error.code == ErrorCode::kBusy) {
    return now - first_failure_time < kOverloadTimeoutFactor * write_timeout_;
  }
  const bool is_full = error.code == ErrorCode::kNoSpace;
  if (is_full || error.code == ErrorCode::kPolicyUnsatisfiable) {
    const std::lock_guard lock(mutex_);
    Outage& outage = outages_.try_emplace(policy, Outage{now, now}).first->second;
    if (now - outage.last_failure_time > write_timeout_) outage.start_time = now;
    outage.last_failure_time = now;
    first_failure_time = std::min(first_failure_time, outage.start_time);
    if (is_full) {
      FullTier& tier = full_tiers_[policy];
      tier.last_failure_time = now;
      if (now - tier.copy_time < write_timeout_ && now - first_failure_time < tier.copy_timeout)
        return true;
    }
  }
  return now - first_failure_time < write_timeout_ / (is_full ? kNoSpaceTimeoutDivisor : 1);
}

void UploadTimeouts::record_cluster(const ClusterView& cluster) {
  const std::lock_guard lock(mutex_);
  absl::erase_if(outages_, [&](auto& entry) {
    const pb::Policy* policy = cluster.find_policy(entry.first);
    const bool is_placeable = policy != nullptr && check_placeable(*policy, cluster);
    return std::exchange(entry.second.is_in_map, !is_placeable) && is_placeable;
  });
}

bool UploadTimeouts::has_found_cache_tier_full(const ClusterView& cluster, TimePoint time) {
  const std::lock_guard lock(mutex_);
  return std::ranges::any_of(full_tiers_, [&](const auto& entry) {
    return entry.second.last_failure_time >= time && is_on_cache_tier(entry.first, cluster);
  });
}

void UploadTimeouts::record_cached_copies(const ClusterView& cluster, TimePoint now) {
  const std::lock_guard lock(mutex_);
  for (auto& [policy, tier] : full_tiers_) {
    if (!is_on_cache_tier(policy, cluster)) continue;
    tier.copy_time = now;
    tier.copy_timeout = 2 * write_timeout_ + cluster.get_lease_period();
  }
}

void UploadTimeouts::record_success(PolicyId policy) {
  const std::lock_guard lock(mutex_);
  outages_.erase(policy);
}

}  // namespace exnode::client
