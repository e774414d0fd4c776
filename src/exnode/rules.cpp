#include "exnode/rules.h"

#include <fnmatch.h>

#include <algorithm>
#include <cmath>

#include "exnode/capacity.h"
#include "exnode/file_ages.h"

namespace exnode {
namespace {

bool is_valid_duration(int64_t duration_ns) {
  return duration_ns >= 0 && duration_ns <= kMaxRuleDuration.count();
}

Status validate_watermark(const pb::RuleSet& rules, const pb::Watermark& watermark,
                          const ClusterView& cluster) {
  if (!(watermark.low() > 0 && watermark.low() < watermark.high() && watermark.high() <= 1)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the watermark of tier '{}' needs 0 < low < high <= 100%", watermark.tier());
  }
  const pb::Watermark* step = &watermark;
  for (int count = 0; count < rules.watermarks_size(); ++count) {
    const pb::Policy* policy = cluster.find_policy(step->policy());
    if (policy == nullptr) {
      return make_error(ErrorCode::kInvalidArgument, "no policy has ID {}", step->policy());
    }
    const auto next = std::ranges::find(rules.watermarks(), policy->tier(), &pb::Watermark::tier);
    if (next == rules.watermarks().end()) return {};
    step = &*next;
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "the watermarks would move data from tier '{}' in a cycle", watermark.tier());
}

bool accepts_value(const google::protobuf::RepeatedField<uint32_t>& list, uint32_t value) {
  return list.empty() || std::ranges::find(list, value) != list.end();
}

bool matches_age(int64_t time_ns, int64_t now_ns, int64_t minimum_ns, int64_t maximum_ns) {
  return (minimum_ns == 0 || time_ns <= now_ns - minimum_ns) &&
         (maximum_ns == 0 || time_ns > now_ns - maximum_ns);
}

}  // namespace

Status validate_rule_set(const pb::RuleSet& rules, const ClusterView& cluster) {
  if (rules.rules_size() > kMaxRuleCount || rules.watermarks_size() > kMaxWatermarkCount ||
      rules.ByteSizeLong() > kMaxRuleSetBytes) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the limits are {} rules, {} watermarks and {} encoded bytes", kMaxRuleCount,
                      kMaxWatermarkCount, kMaxRuleSetBytes);
  }
  if (rules.scan_interval_ns() < kMinScanInterval.count() || rules.scan_rate() < kMinScanRate ||
      rules.scan_rate() > kMaxScanRate ||
      !std::ranges::all_of(std::array{rules.scan_interval_ns(), rules.min_residence_ns(),
                                      rules.atime_interval_ns(), rules.keep_copy_for_ns()},
                           is_valid_duration)) {
    return make_error(ErrorCode::kInvalidArgument, "an interval or the scan rate is out of range");
  }
  if (!(rules.max_fill() >= 0 && rules.max_fill() <= 1)) {
    return make_error(ErrorCode::kInvalidArgument, "max_fill is {}; expected 0 to 1",
                      rules.max_fill());
  }
  for (const pb::Rule& rule : rules.rules()) {
    if (rule.policy() != 0 && cluster.find_policy(rule.policy()) == nullptr) {
      return make_error(ErrorCode::kInvalidArgument, "no policy has ID {}", rule.policy());
    }
    if (!std::ranges::all_of(std::array{rule.unmodified_for_ns(), rule.modified_within_ns(),
                                        rule.unaccessed_for_ns(), rule.accessed_within_ns(),
                                        rule.timestamps_older_than_ns(), rule.cache_for_ns()},
                             is_valid_duration)) {
      return make_error(ErrorCode::kInvalidArgument, "an age of rule '{}' is out of range",
                        rule.name());
    }
  }
  for (const auto& watermark : rules.watermarks()) {
    TRY(validate_watermark(rules, watermark, cluster));
  }
  return {};
}

bool matches_file(const pb::Rule& rule, const pb::Inode& file, int64_t now_ns) {
  const auto matches_name = [&](const std::string& pattern) {
    return file.is_link_name_removed() ||
           fnmatch(pattern.c_str(), file.link_name().c_str(), 0) == 0;
  };
  return matches_age(get_modification_time_ns(file), now_ns, rule.unmodified_for_ns(),
                     rule.modified_within_ns()) &&
         matches_age(get_newest_timestamp_ns(file, now_ns), now_ns, rule.timestamps_older_than_ns(),
                     0) &&
         matches_age(get_access_time_ns(file, now_ns), now_ns, rule.unaccessed_for_ns(),
                     rule.accessed_within_ns()) &&
         file.size() >= rule.min_size() &&
         (!rule.has_max_size() || file.size() <= rule.max_size()) &&
         accepts_value(rule.owners(), file.uid()) && accepts_value(rule.groups(), file.gid()) &&
         accepts_value(rule.from_policies(), file.policy()) &&
         (rule.patterns().empty() || std::ranges::any_of(rule.patterns(), matches_name));
}

DirectoryMask match_directory(const pb::RuleSet& rules, const std::string& path) {
  DirectoryMask mask = 0;
  for (int index = 0; index < rules.rules_size(); ++index) {
    for (const std::string& pattern : rules.rules(index).directories()) {
      if (fnmatch(pattern.c_str(), path.c_str(), FNM_PATHNAME | FNM_LEADING_DIR) != 0) continue;
      mask |= DirectoryMask{1} << index;
    }
  }
  return mask;
}

bool is_rule_target(const pb::RuleSet& rules, PolicyId policy) {
  return std::ranges::count(rules.rules(), policy, &pb::Rule::policy) != 0 ||
         std::ranges::count(rules.watermarks(), policy, &pb::Watermark::policy) != 0;
}

TierSpace get_tier_space(const ClusterView& cluster, std::string_view tier) {
  const TierCapacity capacity = get_tier_capacity(cluster, tier);
  auto unused_bytes = static_cast<double>(capacity.unused_bytes);
  if (const PlaceableSpace placeable = get_placeable_space(cluster, tier);
      placeable.used_bytes > 0) {
    const double scale =
        static_cast<double>(capacity.used_bytes) / static_cast<double>(placeable.used_bytes);
    unused_bytes = std::min(unused_bytes, scale * static_cast<double>(placeable.free_bytes));
  }
  return {.used_bytes = capacity.used_bytes,
          .total_bytes = capacity.used_bytes + static_cast<uint64_t>(unused_bytes)};
}

EvictionPlan plan_eviction(std::span<const pb::TierHistogram> histograms, size_t own_index,
                           uint64_t target_bytes) {
  uint64_t stored_bytes = 0;
  std::vector<std::pair<const pb::TierHistogram::Bucket*, size_t>> buckets;
  for (size_t index = 0; index < histograms.size(); ++index) {
    stored_bytes += histograms[index].stored_bytes();
    for (const auto& bucket : histograms[index].buckets()) buckets.emplace_back(&bucket, index);
  }
  std::ranges::stable_sort(buckets, {}, [](const auto& entry) { return entry.first->newest_ns(); });

  EvictionPlan plan{.excess_bytes = stored_bytes - std::min(stored_bytes, target_bytes)};
  uint64_t remaining_bytes = plan.excess_bytes;
  for (const auto& [bucket, index] : buckets) {
    if (remaining_bytes == 0) break;
    const uint64_t taken_bytes = std::min(remaining_bytes, bucket->stored_bytes());
    remaining_bytes -= taken_bytes;
    const auto scale = [&, bucket = bucket](uint64_t value) {
      return static_cast<uint64_t>(
          std::ceil(1.0L * value * taken_bytes / std::max<uint64_t>(bucket->stored_bytes(), 1)));
    };
    add_count(plan.expected_count, scale(bucket->count().files()), scale(bucket->count().bytes()));
    if (index != own_index) continue;
    if (taken_bytes == bucket->stored_bytes()) {
      plan.cutoff_ns = bucket->newest_ns();
    } else {
      plan.partial_cutoff_ns = bucket->newest_ns();
      plan.partial_bytes = taken_bytes;
    }
  }
  return plan;
}

}  // namespace exnode
