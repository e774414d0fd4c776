#include "meta/work/queues/space_budget.h"

#include "exnode/placement.h"
#include "exnode/policy.h"

namespace exnode::meta {
namespace {

/// How long written bytes take to appear in the cluster map when space is scarce.
constexpr Duration kMapDelay = 1500ms;
/// Of a shard's share of the last free bytes, one order takes this fraction.
constexpr uint64_t kRecoveryDivisor = 4;

uint64_t get_stored_bytes(const pb::Policy& policy, uint64_t logical_bytes) {
  return logical_bytes / policy.data_count() * get_fragment_count(policy);
}

/// Returns one shard's share of the stored bytes that `space_class` may add to the policy's tier.
uint64_t get_shard_share(const pb::Policy& policy, const ClusterView& cluster,
                         SpaceClass space_class) {
  uint64_t spare_bytes = 0;
  for (const pb::DepotInfo& depot : cluster.get_map().depots()) {
    if (depot.tier() != policy.tier() || depot.state() != pb::DEPOT_STATE_UP ||
        depot.is_draining()) {
      continue;
    }
    spare_bytes +=
        depot.free_bytes() - std::min(depot.free_bytes(), get_reserved_bytes(depot, space_class));
  }
  // Half is left because placement is uneven.
  return spare_bytes / 2 / cluster.get_shard_count();
}

}  // namespace

uint64_t get_migration_limit(const pb::Policy& policy, const ClusterView& cluster) {
  return get_shard_share(policy, cluster, SpaceClass::kMigration) / get_fragment_count(policy) *
         policy.data_count();
}

uint64_t get_staging_limit(const pb::Policy& policy, const ClusterView& cluster) {
  // Coded bytes leave the backlog before the map shows them, so it can turn over several times.
  constexpr uint64_t kMinShareCount = 4;
  const uint64_t shard_count = cluster.get_shard_count();
  return get_migration_limit(policy, cluster) * shard_count / std::max(shard_count, kMinShareCount);
}

uint64_t SpaceBudget::get_order_limit(const pb::Policy& policy) {
  const uint64_t pending_bytes = tiers_[policy.tier()].count_bytes(context_.get_time());
  const auto cluster = context_.get_cluster();
  uint64_t limit = get_shard_share(policy, *cluster, SpaceClass::kMigration);
  limit -= std::min(limit, pending_bytes);
  const uint64_t stripe_size = uint64_t{policy.data_count()} * policy.cell_size();
  if (pending_bytes > 0 && limit < get_stored_bytes(policy, stripe_size)) return 0;
  if (pending_bytes == 0) {
    // One order is always tried: its reservation either fails with the cause or reclaims space.
    limit = std::max(limit,
                     get_shard_share(policy, *cluster, SpaceClass::kRecovery) / kRecoveryDivisor);
  }
  return std::max(limit / get_fragment_count(policy) * policy.data_count(), stripe_size);
}

void SpaceBudget::start_order(const pb::Policy& policy, uint64_t byte_count) {
  tiers_[policy.tier()].start_order(get_stored_bytes(policy, byte_count));
}

void SpaceBudget::finish_order(const pb::Policy& policy, uint64_t byte_count) {
  tiers_[policy.tier()].finish_order(get_stored_bytes(policy, byte_count),
                                     context_.get_time() + kMapDelay);
}

}  // namespace exnode::meta
