#include "meta/projects/grant_planner.h"

namespace exnode::meta {
namespace {

/// Beyond its demand, a shard gets at most this fraction of the amount that no shard holds.
constexpr uint64_t kMinHeadroomDivisor = 8;

uint64_t add_saturating(uint64_t first, uint64_t second) {
  return first + std::min(second, UINT64_MAX - first);
}

/// One limit of the quota, and the shards' parts of it. The vectors are indexed by shard.
struct Resource {
  /// Returns the total if `shard` had `amount`, and each other shard its element of `amounts`.
  static uint64_t compute_total(const std::vector<uint64_t>& amounts, ShardId shard,
                                uint64_t amount) {
    for (ShardId other = 0; other < amounts.size(); ++other) {
      if (other != shard) amount = add_saturating(amount, amounts[other]);
    }
    return amount;
  }

  std::string name;
  uint64_t limit = 0;
  std::vector<uint64_t> used;  ///< The bound, for a shard that has not answered.
  std::vector<uint64_t> bounds;
  std::vector<uint64_t> grants;
};

class GrantPlanner {
 public:
  GrantPlanner(const pb::QuotaLimits& limits, const ClusterView& cluster, pb::GrantLedger ledger,
               const std::vector<std::optional<pb::Usage>>& usages)
      : quota_version_(limits.version()), usages_(usages) {
    plan_.ledger = std::move(ledger);
    while (std::cmp_less(plan_.ledger.shards_size(), usages.size())) plan_.ledger.add_shards();
    if (limits.has_bytes()) {
      add_resource(kByteResource, limits.bytes(),
                   [](const pb::Usage& usage) { return sum_usage(usage).bytes(); });
    }
    if (limits.has_inodes()) {
      add_resource(kInodeResource, limits.inodes(),
                   [](const pb::Usage& usage) { return sum_usage(usage).inodes(); });
    }
    for (const pb::TierLimit& limit : limits.tiers()) {
      add_resource(make_tier_resource(limit.tier()), limit.bytes(), [&](const pb::Usage& usage) {
        return sum_tier_bytes(usage, limit.tier(), cluster);
      });
    }
  }

  GrantPlan run(const std::vector<pb::GrantDemand>& demands,
                std::map<ShardId, ResourceAmountList> protected_amounts) && {
    // A shard without the quota's current limits could grow beyond its bound.
    plan_.has_stale_shard_limits = std::ranges::any_of(usages_, [&](const auto& usage) {
      return usage && usage->shard_limit().version() != quota_version_;
    });
    if (plan_.has_stale_shard_limits) return std::move(plan_);
    for (const pb::GrantDemand& demand : demands) {
      if (demand.shard() >= usages_.size() || !usages_[demand.shard()]) continue;
      if (can_meet(demand, &Resource::bounds)) {
        meet_demand(demand);
        protected_amounts[demand.shard()] = demand.amounts();
      } else if (can_meet(demand, &Resource::used)) {
        plan_.deferred_demands.push_back(demand);
      } else {
        plan_.has_stale_shard_limits = true;
      }
    }
    if (!plan_.deferred_demands.empty()) lower_grants(protected_amounts);
    for (ShardId shard = 0; shard < usages_.size(); ++shard) {
      if (usages_[shard]) update_entry(shard);
    }
    return std::move(plan_);
  }

 private:
  pb::GrantLedger::Entry& get_entry(ShardId shard) {
    return *plan_.ledger.mutable_shards(static_cast<int>(shard));
  }

  static bool are_equal(const pb::QuotaGrant& first, const pb::QuotaGrant& second) {
    return first.SerializeAsString() == second.SerializeAsString();
  }

  void add_resource(const std::string& name, uint64_t limit, const auto& get_used_amount) {
    Resource& resource = resources_.emplace_back(name, limit);
    for (ShardId shard = 0; shard < usages_.size(); ++shard) {
      const pb::GrantLedger::Entry& entry = get_entry(shard);
      uint64_t bound = get_amount(entry.bounds(), name);
      uint64_t used = bound;
      if (const std::optional<pb::Usage>& usage = usages_[shard]) {
        used = get_used_amount(*usage);
        // A shard that has the ledger's grant ignores all earlier ones.
        bound = std::max({used, get_amount(usage->grant().amounts(), name),
                          are_equal(usage->grant(), entry.grant()) ? 0 : bound});
      }
      const bool is_valid = entry.grant().quota_version() == quota_version_;
      resource.used.push_back(used);
      resource.bounds.push_back(bound);
      resource.grants.push_back(is_valid ? get_amount(entry.grant().amounts(), name) : 0);
    }
  }

  bool can_meet(const pb::GrantDemand& demand, std::vector<uint64_t> Resource::* amounts) const {
    return std::ranges::all_of(resources_, [&](const Resource& resource) {
      const uint64_t amount = get_amount(demand.amounts(), resource.name);
      return amount <= resource.grants[demand.shard()] ||
             Resource::compute_total(resource.*amounts, demand.shard(), amount) <= resource.limit;
    });
  }

  void meet_demand(const pb::GrantDemand& demand) {
    const ShardId shard = demand.shard();
    for (Resource& resource : resources_) {
      const uint64_t amount = get_amount(demand.amounts(), resource.name);
      if (amount <= resource.grants[shard]) continue;
      const uint64_t holder_count =
          std::ranges::count_if(resource.grants, [](uint64_t grant) { return grant != 0; });
      const uint64_t free_amount =
          resource.limit - Resource::compute_total(resource.bounds, shard, amount);
      resource.grants[shard] =
          amount + free_amount / std::max(kMinHeadroomDivisor, 2 * holder_count);
      resource.bounds[shard] = std::max(resource.bounds[shard], resource.grants[shard]);
    }
    plan_.met_demands.push_back(demand);
  }

  /// Lowers the grants of each resource that a deferred demand names.
  void lower_grants(std::map<ShardId, ResourceAmountList>& protected_amounts) {
    for (Resource& resource : resources_) {
      if (std::ranges::none_of(plan_.deferred_demands, [&](const pb::GrantDemand& demand) {
            return get_amount(demand.amounts(), resource.name) > resource.grants[demand.shard()];
          })) {
        continue;
      }
      for (ShardId shard = 0; shard < usages_.size(); ++shard) {
        const uint64_t kept_amount =
            std::max(resource.used[shard], get_amount(protected_amounts[shard], resource.name));
        resource.grants[shard] = std::min(resource.grants[shard], kept_amount);
      }
    }
  }

  void update_entry(ShardId shard) {
    pb::GrantLedger::Entry& entry = get_entry(shard);
    pb::QuotaGrant grant;
    entry.clear_bounds();
    for (const Resource& resource : resources_) {
      if (resource.bounds[shard] != 0)
        set_amount(*entry.mutable_bounds(), resource.name, resource.bounds[shard]);
      if (resource.grants[shard] != 0)
        set_amount(*grant.mutable_amounts(), resource.name, resource.grants[shard]);
    }
    if (!grant.amounts().empty()) grant.set_quota_version(quota_version_);
    grant.set_version(entry.grant().version());
    // After a rollback of shard 0, a shard can have a grant that the ledger has lost.
    const pb::QuotaGrant& shard_grant = usages_[shard]->grant();
    if (are_equal(grant, entry.grant()) &&
        (shard_grant.version() < grant.version() || are_equal(grant, shard_grant))) {
      return;
    }
    grant.set_version(std::max(grant.version(), shard_grant.version()) + 1);
    *entry.mutable_grant() = std::move(grant);
    plan_.has_changed_grants = true;
  }

  const uint64_t quota_version_;
  const std::vector<std::optional<pb::Usage>>& usages_;
  std::vector<Resource> resources_;
  GrantPlan plan_;
};

}  // namespace

GrantPlan plan_grants(const pb::QuotaLimits& limits, const ClusterView& cluster,
                      pb::GrantLedger ledger, const std::vector<std::optional<pb::Usage>>& usages,
                      const std::vector<pb::GrantDemand>& demands,
                      const std::map<ShardId, ResourceAmountList>& protected_amounts) {
  return GrantPlanner(limits, cluster, std::move(ledger), usages).run(demands, protected_amounts);
}

}  // namespace exnode::meta
