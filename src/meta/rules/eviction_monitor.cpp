#include "meta/rules/eviction_monitor.h"

#include "exnode/pending_space.h"
#include "exnode/rule_choice.h"
#include "exnode/rules.h"
#include "protocol/operations/rules.h"

namespace exnode::meta {
namespace {

constexpr Duration kMinSurveyInterval = 1s;
/// Bounds the request rate of all shards' surveys.
constexpr Duration kSurveyIntervalPerShard = 50ms;
/// An eviction has stopped if it selects and copies nothing for this long plus a lease period.
constexpr Duration kProgressTimeout = 30s;
/// A policy for which an eviction has made no space is not demanded again for this long.
constexpr Duration kUnmetDemandInterval = 10min;

bool has_evictable_files(const pb::RulePassResult& pass, int watermark, int action) {
  if (watermark >= pass.histograms_size()) return true;  // The next pass will tell.
  const bool is_deferred = action < pass.deferred_size() && pass.deferred(action).files() > 0;
  return !is_deferred && !pass.histograms(watermark).buckets().empty();
}

}  // namespace

Status EvictionMonitor::check_full_tier(const pb::Policy& policy) {
  const auto cluster = context_.get_cluster();
  const pb::RuleSet& rules = cluster->get_map().rule_set();
  const int index = find_watermark(rules, policy);
  if (index < 0) return {};
  const pb::Watermark& watermark = rules.watermarks(index);
  const bool needs_demand = !get_tier_space(*cluster, policy.tier()).has_reached(watermark.high());
  if (needs_demand && !can_demand_policy(policy, *cluster, watermark)) return {};

  const TimePoint now = context_.get_time();
  // The space of copied bytes is free within this time.
  const Duration release_delay = cluster->get_lease_period();
  const Duration progress_timeout = kProgressTimeout + release_delay;
  const auto [entry, is_new] = shortages_.try_emplace(policy.tier());
  Shortage& shortage = entry->second;
  if (now - std::exchange(shortage.refusal_time, now) > progress_timeout || is_new) {
    shortage.work_time = shortage.progress_time = now;
  }
  if (shortage.pending_call_count == 0 && now >= shortage.next_survey_time) {
    start_survey(shortage, *cluster, index);
  }
  if (now - shortage.work_time > release_delay + kMinSurveyInterval ||
      now - shortage.progress_time > progress_timeout) {
    // No eviction has made space for the policy, so further ones would only empty the tier.
    if (std::ranges::count(cluster->get_map().policy_demands(), policy.id(),
                           &pb::PolicyDemand::policy) != 0) {
      next_demand_times_[policy.id()] = now + kUnmetDemandInterval;
      send_demand(policy.id(), /*has_ended=*/true);
    }
    return {};
  }
  if (needs_demand) send_demand(policy.id(), /*has_ended=*/false);
  return make_pending_space_error(
      fmt::format("tier '{}' is full, and its watermark is evicting files", policy.tier()));
}

bool EvictionMonitor::can_demand_policy(const pb::Policy& policy, const ClusterView& cluster,
                                        const pb::Watermark& watermark) {
  if (cluster.get_map().format_version() < op::kSetPolicyDemand.format_version ||
      context_.get_time() < next_demand_times_[policy.id()])
    return false;
  pb::ClusterMap map = cluster.get_map();
  map.add_policy_demands()->set_policy(policy.id());
  return get_tier_space(ClusterView(std::move(map)), policy.tier()).has_reached(watermark.high());
}

void EvictionMonitor::send_demand(PolicyId policy, bool has_ended) {
  if (!pending_demands_.insert(policy).second) return;
  pb::PolicyDemand demand;
  demand.set_policy(policy);
  demand.set_has_ended(has_ended);
  context_.call_shard(op::kSetPolicyDemand, kRootShard, demand,
                      [this, policy](auto) { pending_demands_.erase(policy); });
}

void EvictionMonitor::start_survey(Shortage& shortage, const ClusterView& cluster, int watermark) {
  const pb::RuleSet& rules = cluster.get_map().rule_set();
  const int action = rules.rules_size() + watermark;
  shortage.pending_survey = {};
  shortage.pending_call_count = cluster.get_shard_count();
  shortage.next_survey_time =
      context_.get_time() +
      std::max(kMinSurveyInterval, kSurveyIntervalPerShard * cluster.get_shard_count());
  for (ShardId shard = 0; shard < cluster.get_shard_count(); ++shard) {
    context_.call_shard(op::kGetRuleStatus, shard, {},
                        [this, &shortage, watermark, action](const Result<pb::RuleStatus>& status) {
                          Survey& survey = shortage.pending_survey;
                          survey.has_evictable_files |=
                              !status ||
                              has_evictable_files(status->last_pass(), watermark, action);
                          if (status) survey.backlog_bytes += status->backlog().bytes();
                          if (status && action < status->moved_size())
                            survey.moved_file_count += status->moved(action).files();
                          if (--shortage.pending_call_count == 0) finish_survey(shortage);
                        });
  }
}

void EvictionMonitor::finish_survey(Shortage& shortage) const {
  const Survey& survey = shortage.pending_survey;
  const Survey previous = std::exchange(shortage.last_survey, survey);
  const bool has_advanced = survey.moved_file_count > previous.moved_file_count ||
                            survey.backlog_bytes < previous.backlog_bytes;
  if (has_advanced) shortage.progress_time = context_.get_time();
  if (has_advanced || survey.has_evictable_files || survey.backlog_bytes > 0)
    shortage.work_time = context_.get_time();
}

}  // namespace exnode::meta
