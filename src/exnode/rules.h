#pragma once

#include <span>

#include "common/error.h"
#include "exnode/cluster_view.h"
#include "proto/inode.pb.h"

namespace exnode {

/// One bit of a DirectoryMask belongs to each rule.
inline constexpr int kMaxRuleCount = 64;
inline constexpr int kMaxWatermarkCount = 16;
/// The rule set travels in every cluster map.
inline constexpr size_t kMaxRuleSetBytes = size_t{32} << 10;
inline constexpr size_t kMaxRulesTextBytes = size_t{256} << 10;
inline constexpr Duration kMinScanInterval = 100ms;
inline constexpr Duration kMaxRuleDuration = 24h * 365 * 100;
inline constexpr uint32_t kMinScanRate = 100;
inline constexpr uint32_t kMaxScanRate = 100'000'000;
/// Leaves space for the writes to the files that rules have moved to a tier.
inline constexpr double kDefaultMaxFill = 0.9;

/// The rules whose `directories` cover one directory.
using DirectoryMask = uint64_t;

/// Checks the limits, and that every policy exists and every watermark leads off its tier.
Status validate_rule_set(const pb::RuleSet& rules, const ClusterView& cluster);

inline int get_action_count(const pb::RuleSet& rules) {
  return rules.rules_size() + rules.watermarks_size();
}

inline bool has_rules(const pb::RuleSet& rules) { return get_action_count(rules) > 0; }

/// Returns the policy that a rule or watermark moves files to, or 0 for an exclusion.
inline PolicyId get_action_policy(const pb::RuleSet& rules, int action) {
  return action < rules.rules_size() ? rules.rules(action).policy()
                                     : rules.watermarks(action - rules.rules_size()).policy();
}

/// Checks every condition of `rule` but its directories. Every pattern accepts an unknown name.
bool matches_file(const pb::Rule& rule, const pb::Inode& file, int64_t now_ns);

/// `path` is a directory's absolute path without a trailing slash; the root's is empty.
DirectoryMask match_directory(const pb::RuleSet& rules, const std::string& path);

struct TierSpace {
  uint64_t used_bytes = 0;
  uint64_t total_bytes = 0;

  uint64_t scale_total(double fraction) const {
    return static_cast<uint64_t>(fraction * static_cast<double>(total_bytes));
  }
  bool has_reached(double fraction) const {
    return total_bytes > 0 && used_bytes >= scale_total(fraction);
  }
};

bool is_rule_target(const pb::RuleSet& rules, PolicyId policy);

/// Sums the depots of `tier` that are not lost, without the free space of draining ones. If the
/// tier's PlaceableSpace is fuller than that, `total_bytes` is reduced to give the same fill.
TierSpace get_tier_space(const ClusterView& cluster, std::string_view tier);

/// One shard's part in taking a tier down to its low watermark, coldest files first.
struct EvictionPlan {
  int64_t cutoff_ns = INT64_MIN;  ///< Files last accessed at or before this time are evicted.
  /// Files between the two cutoffs are evicted until `partial_bytes` stored bytes are.
  int64_t partial_cutoff_ns = INT64_MIN;
  uint64_t partial_bytes = 0;
  // Over all shards.
  uint64_t excess_bytes = 0;
  pb::FileCount expected_count;
};

/// Plans for the shard of `histograms[own_index]`, so that the tier keeps at most `target_bytes`.
/// A missing or outdated histogram of another shard never makes this shard evict warmer files.
EvictionPlan plan_eviction(std::span<const pb::TierHistogram> histograms, size_t own_index,
                           uint64_t target_bytes);

inline void add_count(pb::FileCount& total, uint64_t files, uint64_t bytes) {
  total.set_files(total.files() + files);
  total.set_bytes(total.bytes() + bytes);
}

/// Returns element `index`, after adding any that are missing.
template <typename Element>
Element& edit_element(google::protobuf::RepeatedPtrField<Element>* list, int index) {
  while (list->size() <= index) list->Add();
  return (*list)[index];
}

}  // namespace exnode
