#pragma once

#include <map>

#include "meta/leader_service.h"
#include "meta/work/queues/pending_bytes.h"

namespace exnode::meta {

/// Returns the limit on the logical bytes of all of one shard's orders for `policy` together.
uint64_t get_migration_limit(const pb::Policy& policy, const ClusterView& cluster);

/// Returns the limit on one shard's staged bytes of `policy` that await coding.
uint64_t get_staging_limit(const pb::Policy& policy, const ClusterView& cluster);

/// Limits the bytes that a shard has ordered for a tier and that the cluster map does not show yet.
/// A reservation checks only the map, so without this limit concurrent orders would fill the
/// headroom for user writes. Sizes are logical bytes of the given policy.
class SpaceBudget {
 public:
  explicit SpaceBudget(LeaderContext& context) : context_(context) {}

  /// Returns the size limit of the next order, or 0 if it must wait.
  uint64_t get_order_limit(const pb::Policy& policy);
  void start_order(const pb::Policy& policy, uint64_t byte_count);
  void finish_order(const pb::Policy& policy, uint64_t byte_count);

 private:
  LeaderContext& context_;
  std::map<std::string, PendingBytes> tiers_;  ///< In stored bytes.
};

}  // namespace exnode::meta
