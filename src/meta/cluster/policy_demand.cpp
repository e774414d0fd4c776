#include "meta/cluster/policy_demand.h"

#include <map>

#include "meta/cluster/map_table.h"
#include "meta/leader_service.h"
#include "protocol/operations/rules.h"

namespace exnode::meta {
namespace {

/// Policies cannot be deleted, so one that is no longer written must stop causing evictions.
constexpr Duration kDemandLifetime = 10min;

Result<pb::Empty> set_policy_demand(CommandContext& context, const pb::PolicyDemand& request) {
  pb::ClusterMap map = TRY(load_map(context.store));
  auto& demands = *map.mutable_policy_demands();
  const auto existing = std::ranges::find(demands, request.policy(), &pb::PolicyDemand::policy);
  if (request.has_ended() == (existing == demands.end())) return pb::Empty();
  if (request.has_ended()) {
    demands.erase(existing);
  } else {
    *demands.Add() = request;
  }
  return store_map(context, std::move(map));
}

/// On the first shard, ends each demand once this leader has seen it for kDemandLifetime.
class DemandExpiry final : public LeaderService {
 public:
  explicit DemandExpiry(LeaderContext& context) : context_(context) {}

  void tick() override {
    if (context_.get_shard_id() != kRootShard) return;
    const auto cluster = context_.get_cluster();
    const TimePoint now = context_.get_time();
    auto previous_deadlines = std::exchange(deadlines_, {});
    for (pb::PolicyDemand demand : cluster->get_map().policy_demands()) {
      const TimePoint deadline =
          previous_deadlines.try_emplace(demand.policy(), now + kDemandLifetime).first->second;
      if (now < deadline) {
        deadlines_[demand.policy()] = deadline;
        continue;
      }
      demand.set_has_ended(true);
      context_.propose(op::kSetPolicyDemand, demand, pb::PRIORITY_FOREGROUND, [](auto) {});
    }
  }

 private:
  LeaderContext& context_;
  std::map<PolicyId, TimePoint> deadlines_;
};

}  // namespace

void register_policy_demands(Registry& registry) {
  registry.add_command(op::kSetPolicyDemand, set_policy_demand);
  registry.add_service<DemandExpiry>();
}

}  // namespace exnode::meta
