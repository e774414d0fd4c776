#pragma once

#include <absl/container/flat_hash_map.h>

#include <mutex>

#include "common/clock.h"
#include "common/error.h"
#include "common/ids.h"
#include "exnode/cluster_view.h"

namespace exnode::client {

/// Decides how long a mount retries its uploads. Uploads under a policy that cannot be placed share
/// one timeout, so later ones fail at once. Thread-safe; performs no I/O and reads no clock.
class UploadTimeouts {
 public:
  explicit UploadTimeouts(Duration write_timeout) : write_timeout_(write_timeout) {}

  /// Records `error`, and returns whether to retry an upload that has been failing under `policy`
  /// since `first_failure_time`.
  bool should_retry(PolicyId policy, const Error& error, TimePoint first_failure_time,
                    TimePoint now);
  /// Ends the outage of `policy`.
  void record_success(PolicyId policy);
  /// Ends the outages that an earlier `cluster` confirmed and this one does not.
  void record_cluster(const ClusterView& cluster);
  /// Returns whether an upload under a policy of the cache tier has lacked space since `time`.
  bool has_found_cache_tier_full(const ClusterView& cluster, TimePoint time);
  /// Lets such uploads wait until the shards have dropped the cached copies that exist `now`.
  void record_cached_copies(const ClusterView& cluster, TimePoint now);

 private:
  struct Outage {
    TimePoint start_time;
    TimePoint last_failure_time;
    bool is_in_map = false;
  };

  struct FullTier {
    TimePoint last_failure_time;
    TimePoint copy_time;  ///< When cached copies last took some of its space.
    Duration copy_timeout{};
  };

  const Duration write_timeout_;
  std::mutex mutex_;
  absl::flat_hash_map<PolicyId, Outage> outages_;
  absl::flat_hash_map<PolicyId, FullTier> full_tiers_;
};

}  // namespace exnode::client
