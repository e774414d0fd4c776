#include "meta/projects/grant_service.h"

#include <set>

#include "meta/namespace/project_keys.h"
#include "meta/namespace/quotas.h"
#include "meta/namespace/usage.h"
#include "meta/projects/grant_planner.h"
#include "meta/refusal_event.h"
#include "protocol/operations/quota_grants.h"

namespace exnode::meta {
namespace {

/// How long a met demand is exempt from lowering. It exceeds a client's longest retry interval.
constexpr Duration kDemandProtectionTime = 500ms;

Key make_ledger_key(QuotaSubject subject) {
  return make_project_key(ProjectTable::kGrantLedgers, {subject});
}

pb::GrantLedger load_ledger(const Reader& store, QuotaSubject subject) {
  auto ledger = store.load<pb::GrantLedger>(make_ledger_key(subject)).value_or(pb::GrantLedger());
  ledger.set_subject(subject);
  return ledger;
}

Result<pb::Empty> store_ledger(CommandContext& context, const pb::GrantLedger& ledger) {
  const uint64_t version = load_ledger(context.store, ledger.subject()).version();
  if (ledger.version() != version + 1) {
    return make_error(ErrorCode::kConflict, "got a grant ledger of version {}; expected {}",
                      ledger.version(), version + 1);
  }
  context.store.store(make_ledger_key(ledger.subject()), ledger);
  return pb::Empty();
}

Result<pb::Empty> set_grant(CommandContext& context, const pb::SetGrantRequest& request) {
  pb::Usage usage = load_usage(context.store, request.subject());
  if (request.grant().version() <= usage.grant().version()) return pb::Empty();
  *usage.mutable_grant() = request.grant();
  store_usage(context.store, usage);
  return pb::Empty();
}

/// Runs on every shard, with one call in flight for each project. A later demand replaces one that
/// is not sent yet.
class DemandSender final : public LeaderService {
 public:
  explicit DemandSender(LeaderContext& context) : context_(context) {}

  void tick() override {}

  void handle_event(const std::any& event) override {
    const auto* demand =
        std::any_cast<pb::GrantDemand>(&std::any_cast<const RefusalEvent&>(event).cause);
    if (demand == nullptr) return;
    const auto [entry, is_idle] = unsent_demands_.insert_or_assign(demand->subject(), *demand);
    // After the other events of the command, whose last demand includes the earlier ones.
    if (is_idle) context_.post([this, subject = demand->subject()] { send_demand(subject); });
  }

 private:
  void send_demand(QuotaSubject subject) {
    const auto demand = std::exchange(unsent_demands_.at(subject), std::nullopt);
    if (!demand) {
      unsent_demands_.erase(subject);
      return;
    }
    context_.call_shard(op::kDemandGrant, kRootShard, *demand,
                        [this, subject](const Result<pb::Empty>&) { send_demand(subject); });
  }

  LeaderContext& context_;
  std::map<QuotaSubject, std::optional<pb::GrantDemand>> unsent_demands_;
};

/// Runs on shard 0. A round for one project reads every shard's usage, stores the new ledger, and
/// then sends the grants. A demand that fails is dropped, since its command's retry repeats it.
class GrantService final : public LeaderService {
 public:
  explicit GrantService(LeaderContext& context) : context_(context) {}

  void tick() override {
    for (auto& [subject, project] : projects_) {
      std::erase_if(project.met_demands,
                    [&](const auto& met) { return met.second.expiry_time <= context_.get_time(); });
    }
    std::erase_if(projects_, [](const auto& entry) {
      return !entry.second.is_in_round && entry.second.met_demands.empty();
    });
  }

  void add_demand(const Caller&, pb::GrantDemand demand, ReplyCallback<pb::Empty> callback) {
    callback(pb::Empty());
    if (context_.get_shard_id() != kRootShard) return;
    Project& project = projects_[demand.subject()];
    project.subject = demand.subject();
    const auto queued = std::ranges::find(project.demands, demand.shard(), &pb::GrantDemand::shard);
    (queued == project.demands.end() ? project.demands.emplace_back() : *queued) =
        std::move(demand);
    if (!project.is_in_round) start_round(project);
  }

 private:
  struct MetDemand {
    ResourceAmountList amounts;
    TimePoint expiry_time;
  };
  struct Project {
    QuotaSubject subject = 0;
    std::vector<pb::GrantDemand> demands;  ///< At most one for each shard.
    std::map<ShardId, MetDemand> met_demands;
    bool is_in_round = false;
    pb::GrantLedger ledger;                        ///< As it was before the round's reads.
    std::vector<std::optional<pb::Usage>> usages;  ///< By shard.
    size_t pending_call_count = 0;
  };

  void start_round(Project& project) {
    project.is_in_round = !project.demands.empty();
    if (!project.is_in_round) return;
    project.ledger = load_ledger(*context_.get_snapshot(), project.subject);
    project.usages.assign(context_.get_cluster()->get_shard_count(), std::nullopt);
    pb::GetUsageRequest request;
    request.add_subjects(project.subject);
    for (const pb::GrantDemand& demand : project.demands) failed_shards_.erase(demand.shard());
    for (ShardId shard = 0; shard < project.usages.size(); ++shard) {
      if (failed_shards_.contains(shard)) {
        probe_shard(shard, request);
        continue;
      }
      ++project.pending_call_count;
      context_.call_shard(op::kGetUsage, shard, request,
                          [this, &project, shard](const Result<pb::GetUsageReply>& reply) {
                            if (reply) project.usages[shard] = reply->usages(0);
                            if (!reply) failed_shards_.insert(shard);
                            if (--project.pending_call_count == 0) update_ledger(project);
                          });
    }
    if (project.pending_call_count == 0) project.is_in_round = false;
  }

  /// No round waits for a shard whose last call failed, since each would wait for its timeout.
  void probe_shard(ShardId shard, const pb::GetUsageRequest& request) {
    if (!probed_shards_.insert(shard).second) return;
    context_.call_shard(op::kGetUsage, shard, request,
                        [this, shard](const Result<pb::GetUsageReply>& reply) {
                          probed_shards_.erase(shard);
                          if (reply) failed_shards_.erase(shard);
                        });
  }

  void update_ledger(Project& project) {
    std::map<ShardId, ResourceAmountList> protected_amounts;
    for (const auto& [shard, met] : project.met_demands) protected_amounts[shard] = met.amounts;
    const pb::Quota quota = load_quota(*context_.get_snapshot(), project.subject);
    GrantPlan plan =
        plan_grants(quota.limits(), *context_.get_cluster(), std::move(project.ledger),
                    project.usages, std::exchange(project.demands, {}), protected_amounts);
    if (plan.has_stale_shard_limits) {
      context_.call_shard(op::kRefreshProjectQuotas, kRootShard, pb::Empty(),
                          [](const Result<pb::Empty>&) {});
    }
    if (!plan.has_changed_grants) return send_grants(project, plan);
    plan.ledger.set_version(plan.ledger.version() + 1);
    context_.propose(op::kStoreGrantLedger, plan.ledger, pb::PRIORITY_FOREGROUND,
                     [this, &project, plan](const Result<pb::Empty>& reply) {
                       reply ? send_grants(project, plan) : start_round(project);
                     });
  }

  void send_grants(Project& project, const GrantPlan& plan) {
    for (const pb::GrantDemand& demand : plan.met_demands) {
      project.met_demands[demand.shard()] = {demand.amounts(),
                                             context_.get_time() + kDemandProtectionTime};
    }
    if (plan.has_changed_grants) requeue_demands(project, plan.deferred_demands);
    pb::SetGrantRequest request;
    request.set_subject(project.subject);
    for (ShardId shard = 0; shard < project.usages.size(); ++shard) {
      const pb::QuotaGrant& grant = plan.ledger.shards(static_cast<int>(shard)).grant();
      if (!project.usages[shard] || project.usages[shard]->grant().version() >= grant.version())
        continue;
      *request.mutable_grant() = grant;
      ++project.pending_call_count;
      context_.call_shard(op::kSetGrant, shard, request,
                          [this, &project](const Result<pb::Empty>&) {
                            if (--project.pending_call_count == 0) start_round(project);
                          });
    }
    if (project.pending_call_count == 0) start_round(project);
  }

  /// Puts `demands` ahead of those that have arrived since.
  static void requeue_demands(Project& project, std::vector<pb::GrantDemand> demands) {
    for (pb::GrantDemand& demand : project.demands) {
      if (std::ranges::count(demands, demand.shard(), &pb::GrantDemand::shard) == 0)
        demands.push_back(std::move(demand));
    }
    project.demands = std::move(demands);
  }

  LeaderContext& context_;
  std::map<QuotaSubject, Project> projects_;
  std::set<ShardId> failed_shards_;
  std::set<ShardId> probed_shards_;
};

}  // namespace

void erase_grant_ledger(Transaction& store, uint64_t subject) {
  store.erase(make_ledger_key(subject));
}

void register_grant_service(Registry& registry) {
  registry.add_command(op::kStoreGrantLedger, store_ledger);
  registry.add_command(op::kSetGrant, set_grant);
  registry.add_service<DemandSender, RefusalEvent>();
  registry.add_service<GrantService>();
  registry.add_leader_call(op::kDemandGrant, &GrantService::add_demand);
}

}  // namespace exnode::meta
