#include "meta/rules/eviction_planner.h"

#include "exnode/cached_copies.h"
#include "exnode/policy.h"
#include "protocol/operations/backup.h"
#include "protocol/operations/rules.h"

namespace exnode::meta {
namespace {

/// Allows for shards that noticed the full tier earlier, and for their clocks.
constexpr Duration kHistogramTolerance = 5s;
/// An eviction ends once this fraction of the span between the watermarks remains.
constexpr double kCompletionFraction = 0.1;
/// Replaced bytes are freed within this many lease periods.
constexpr int kWindowLeasePeriods = 3;

}  // namespace

void EvictionPlanner::sum_foreign_bytes(const pb::RuleSet& rules) {
  foreign_bytes_.assign(get_action_count(rules), 0);
  for (ShardId shard = 0; shard < statuses_.size(); ++shard) {
    if (shard == context_.get_shard_id()) continue;
    const pb::RuleStatus& status = statuses_[shard];
    if (status.rules_version() != rules.version() ||
        status.incoming_bytes_size() != get_action_count(rules)) {
      return foreign_bytes_.clear();
    }
    for (int index = 0; index < status.incoming_bytes_size(); ++index) {
      foreign_bytes_[index] += status.incoming_bytes(index);
    }
  }
}

void EvictionPlanner::reset_state(const pb::RuleSet& rules) {
  is_evicting_.assign(rules.watermarks_size(), false);
  evictions_.assign(rules.watermarks_size(), {});
  checked_cluster_.reset();
}

bool EvictionPlanner::check_watermarks(const pb::RuleSet& rules,
                                       const std::shared_ptr<const ClusterView>& cluster) {
  if (std::exchange(checked_cluster_, cluster) == cluster) return false;
  bool has_started = false;
  for (int index = 0; index < rules.watermarks_size(); ++index) {
    const pb::Watermark& watermark = rules.watermarks(index);
    if (is_evicting_[index]) continue;
    if (!get_tier_space(*cluster, watermark.tier()).has_reached(watermark.high())) continue;
    is_evicting_[index] = has_started = true;
    evictions_[index] = {.start_time_ns = context_.get_wall_time_ns(),
                         .window_start_time = context_.get_time()};
  }
  return has_started;
}

void EvictionPlanner::plan_evictions(
    const pb::RuleSet& rules, std::move_only_function<void(std::vector<EvictionPlan>)> done) {
  done_ = std::move(done);
  // This node's map may not list a new shard yet.
  pending_call_count_ =
      std::max(context_.get_cluster()->get_shard_count(), context_.get_shard_id() + 1);
  statuses_.assign(pending_call_count_, {});
  held_bytes_.clear();
  const size_t shard_count = statuses_.size();
  if (is_evicting()) pending_call_count_ += shard_count;
  for (ShardId shard = 0; shard < shard_count; ++shard) {
    context_.call_shard(op::kGetRuleStatus, shard, {},
                        [this, &rules, shard](Result<pb::RuleStatus> status) {
                          if (status) statuses_[shard] = std::move(*status);
                          finish_call(rules);
                        });
    if (!is_evicting()) continue;
    context_.call_shard(op::kGetBackupStatus, shard, {},
                        [this, &rules](const Result<pb::BackupStatus>& reply) {
                          const pb::BackupStatus status = reply.value_or(pb::BackupStatus());
                          for (const auto& [tier, byte_count] : status.held_bytes_by_tier())
                            held_bytes_[tier] += byte_count;
                          finish_call(rules);
                        });
  }
}

void EvictionPlanner::finish_call(const pb::RuleSet& rules) {
  if (--pending_call_count_ > 0) return;
  cached_bytes_ = 0;
  for (const pb::RuleStatus& status : statuses_) cached_bytes_ += status.cached_bytes();
  std::vector<EvictionPlan> plans(rules.watermarks_size());
  for (int index = 0; index < rules.watermarks_size(); ++index) {
    if (is_evicting_[index]) plans[index] = plan_watermark(rules, index);
  }
  sum_foreign_bytes(rules);
  statuses_.clear();
  std::exchange(done_, nullptr)(std::move(plans));
}

void EvictionPlanner::update_overhead(Eviction& eviction, const std::string& tier,
                                      uint64_t unaccounted_bytes) {
  const auto cluster = context_.get_cluster();
  uint64_t backlog_bytes = 0;
  for (const pb::RuleStatus& status : statuses_) backlog_bytes += status.backlog().bytes();
  // The whole backlog may still be on this tier, in its costliest layout.
  uint64_t leaving_bytes = 0;
  for (const pb::Policy& policy : cluster->get_map().policies()) {
    if (policy.tier() != tier) continue;
    leaving_bytes =
        std::max(leaving_bytes, backlog_bytes / policy.data_count() * get_fragment_count(policy));
  }
  // Moving more files would only add to the bytes that are held for a stopped archiver.
  leaving_bytes += held_bytes_[tier];
  const uint64_t sample = unaccounted_bytes - std::min(unaccounted_bytes, leaving_bytes);
  eviction.overhead_bytes = std::min(eviction.overhead_bytes, sample);
  eviction.window_minimum = std::min(eviction.window_minimum, sample);
  if (context_.get_time() - eviction.window_start_time <
      kWindowLeasePeriods * cluster->get_lease_period())
    return;
  eviction.overhead_bytes = std::exchange(eviction.window_minimum, sample);
  eviction.window_start_time = context_.get_time();
}

bool EvictionPlanner::must_evict_files(const pb::Watermark& watermark, int index) {
  Eviction& eviction = evictions_[index];
  if (eviction.is_needed || watermark.tier() != kCacheTier) return true;
  if (cached_bytes_ == 0 && !eviction.has_awaited_copies) return eviction.is_needed = true;
  eviction.has_awaited_copies = true;
  TierSpace space = get_tier_space(*context_.get_cluster(), watermark.tier());
  is_evicting_[index] = space.has_reached(watermark.high());
  space.used_bytes -= std::min(space.used_bytes, cached_bytes_);
  return eviction.is_needed = space.has_reached(watermark.high());
}

EvictionPlan EvictionPlanner::plan_watermark(const pb::RuleSet& rules, int index) {
  if (!must_evict_files(rules.watermarks(index), index)) return {};
  std::vector<pb::TierHistogram> histograms(statuses_.size());
  bool is_complete = true;
  for (size_t shard = 0; shard < statuses_.size(); ++shard) {
    const pb::RulePassResult& pass = statuses_[shard].last_pass();
    if (statuses_[shard].rules_version() == rules.version() && index < pass.histograms_size() &&
        pass.end_time_ns() >= evictions_[index].start_time_ns - kHistogramTolerance.count()) {
      histograms[shard] = pass.histograms(index);
    } else {
      is_complete = false;
    }
  }
  const pb::Watermark& watermark = rules.watermarks(index);
  const TierSpace space = get_tier_space(*context_.get_cluster(), watermark.tier());
  uint64_t unaccounted_bytes = is_complete ? space.used_bytes : 0;
  for (const auto& histogram : histograms)
    unaccounted_bytes -= std::min(unaccounted_bytes, histogram.stored_bytes());
  update_overhead(evictions_[index], watermark.tier(), unaccounted_bytes);
  const uint64_t low_bytes = space.scale_total(watermark.low());
  EvictionPlan plan =
      plan_eviction(histograms, context_.get_shard_id(),
                    low_bytes - std::min(low_bytes, evictions_[index].overhead_bytes));
  const uint64_t negligible_bytes =
      space.scale_total(kCompletionFraction * (watermark.high() - watermark.low()));
  const bool is_done = plan.excess_bytes <= negligible_bytes || plan.expected_count.files() == 0;
  if (!space.has_reached(watermark.low()) ||
      (is_complete && is_done && !space.has_reached(watermark.high()))) {
    is_evicting_[index] = false;
    return {};
  }
  return plan;
}

}  // namespace exnode::meta
