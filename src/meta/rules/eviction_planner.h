#pragma once

#include <map>

#include "exnode/rules.h"
#include "meta/leader_service.h"

namespace exnode::meta {

/// Follows the watermarks for one shard. Every shard plans for itself, from all shards' histograms.
class EvictionPlanner {
 public:
  explicit EvictionPlanner(LeaderContext& context) : context_(context) {}

  void reset_state(const pb::RuleSet& rules);
  /// Starts evicting from each tier that has reached its high watermark. True if one just has.
  bool check_watermarks(const pb::RuleSet& rules,
                        const std::shared_ptr<const ClusterView>& cluster);
  /// For each watermark.
  const std::vector<bool>& get_evicting_flags() const { return is_evicting_; }
  bool is_evicting() const { return std::ranges::count(is_evicting_, true) > 0; }

  /// Calls `done` with a plan for each watermark, and ends the evictions that are complete. No
  /// other function that changes this object may be called meanwhile.
  void plan_evictions(const pb::RuleSet& rules,
                      std::move_only_function<void(std::vector<EvictionPlan>)> done);
  /// Returns the other shards' RuleStatus.incoming_bytes at the last plan_evictions, summed. The
  /// list is empty unless all have answered.
  const std::vector<uint64_t>& get_foreign_bytes() const { return foreign_bytes_; }
  /// Returns the space of all shards' cached copies at the last plan_evictions.
  uint64_t get_cached_bytes() const { return cached_bytes_; }

 private:
  struct Eviction {
    int64_t start_time_ns = 0;
    /// Space that no file accounts for and that does not go away: dead bytes in live segments.
    uint64_t overhead_bytes = 0;
    uint64_t window_minimum = UINT64_MAX;
    TimePoint window_start_time;
    bool has_awaited_copies = false;  ///< The tier had reached `high` only with its cached copies.
    bool is_needed = false;           ///< It has reached `high` without them.
  };

  void update_overhead(Eviction& eviction, const std::string& tier, uint64_t unaccounted_bytes);
  /// Finishes plan_evictions if this was its last call.
  void finish_call(const pb::RuleSet& rules);
  void sum_foreign_bytes(const pb::RuleSet& rules);
  /// Returns false while dropping cached copies may suffice, and ends the eviction once it has.
  bool must_evict_files(const pb::Watermark& watermark, int index);
  EvictionPlan plan_watermark(const pb::RuleSet& rules, int index);

  LeaderContext& context_;
  std::vector<bool> is_evicting_;
  std::vector<Eviction> evictions_;
  std::vector<pb::RuleStatus> statuses_;  ///< By shard; empty where the call failed.
  std::vector<uint64_t> foreign_bytes_;
  uint64_t cached_bytes_ = 0;
  std::map<std::string, uint64_t> held_bytes_;  ///< For the backup, by tier.
  std::shared_ptr<const ClusterView> checked_cluster_;
  size_t pending_call_count_ = 0;
  std::move_only_function<void(std::vector<EvictionPlan>)> done_;
};

}  // namespace exnode::meta
