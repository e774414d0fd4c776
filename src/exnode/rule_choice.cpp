#include "exnode/rule_choice.h"

#include <set>

#include "exnode/file_ages.h"

namespace exnode {
namespace {

/// A rule that only caches leaves the file its policy, and is no exclusion.
PolicyId get_rule_policy(const pb::Rule& rule, const pb::Inode& file) {
  return rule.policy() == 0 && rule.cache_for_ns() != 0 ? file.policy() : rule.policy();
}

}  // namespace

std::optional<RuleChoice> choose_rule(const pb::RuleSet& rules, const pb::Inode& file,
                                      int64_t now_ns,
                                      absl::FunctionRef<std::optional<DirectoryMask>()> find_mask) {
  RuleChoice choice;
  int& index = choice.rule_index;
  std::vector<PolicyId> possible_policies;  // Of the rules that an unknown name might match.
  for (; index < rules.rules_size(); ++index) {
    const pb::Rule& rule = rules.rules(index);
    if (!matches_file(rule, file, now_ns)) continue;
    if (file.is_link_name_removed() && !(rule.patterns().empty() && rule.directories().empty())) {
      possible_policies.push_back(get_rule_policy(rule, file));
      continue;
    }
    if (rule.directories().empty()) break;
    const auto mask = find_mask();
    if (!mask) return std::nullopt;
    choice.depends_on_path = true;
    if ((*mask >> index & 1) != 0) break;
  }
  PolicyId& policy = choice.policy =
      index < rules.rules_size() ? get_rule_policy(rules.rules(index), file) : file.policy();
  for (const PolicyId possible_policy : possible_policies) {
    // A possible exclusion (policy 0) holds. Between other results, the file keeps its policy.
    if (policy != 0 && possible_policy != policy) policy = possible_policy == 0 ? 0 : file.policy();
  }
  return choice;
}

bool is_move_due(const pb::RuleSet& rules, const pb::Inode& file, PolicyId policy, int64_t now_ns,
                 absl::FunctionRef<int(PolicyId)> get_watermark) {
  if (policy == 0 || policy == file.policy()) return false;
  if (file.rule_time_ns() != 0 && file.rule_time_ns() > now_ns - rules.min_residence_ns())
    return false;
  // Only a new access brings an evicted file to another tier that may evict it.
  const int watermark = get_watermark(policy);
  return !file.is_evicted() || watermark < 0 || watermark == get_watermark(file.policy()) ||
         get_access_time_ns(file, now_ns) > file.rule_time_ns();
}

int find_watermark(const pb::RuleSet& rules, const pb::Policy& policy) {
  for (int index = rules.watermarks_size() - 1; index >= 0; --index) {
    if (rules.watermarks(index).tier() == policy.tier()) return index;
  }
  return -1;
}

std::optional<RuleMove> predict_rule_move(const pb::RuleSet& rules, const pb::Inode& file,
                                          DirectoryMask mask, int64_t now_ns,
                                          const ClusterView& cluster) {
  if (file.is_policy_explicit()) return std::nullopt;
  // The decision changes only when an age reaches a rule's limit, or the residence time ends.
  std::set<int64_t> times{now_ns};
  const auto add_time = [&](int64_t start_ns, int64_t age_ns) {
    if (int64_t time_ns = 0;
        !__builtin_add_overflow(start_ns, age_ns, &time_ns) && time_ns > now_ns)
      times.insert(time_ns);
  };
  add_time(file.rule_time_ns(), rules.min_residence_ns());
  for (const pb::Rule& rule : rules.rules()) {
    add_time(get_modification_time_ns(file), rule.unmodified_for_ns());
    add_time(get_modification_time_ns(file), rule.modified_within_ns());
    add_time(get_access_time_ns(file, now_ns), rule.unaccessed_for_ns());
    add_time(get_access_time_ns(file, now_ns), rule.accessed_within_ns());
    add_time(get_newest_timestamp_ns(file, now_ns), rule.timestamps_older_than_ns());
  }
  const auto get_watermark = [&](PolicyId id) {
    const pb::Policy* policy = cluster.find_policy(id);
    return policy != nullptr ? find_watermark(rules, *policy) : -1;
  };
  for (const int64_t time_ns : times) {
    const RuleChoice choice = choose_rule(rules, file, time_ns, [&] { return mask; }).value();
    if (is_move_due(rules, file, choice.policy, time_ns, get_watermark))
      return RuleMove{time_ns, choice};
  }
  return std::nullopt;
}

}  // namespace exnode
