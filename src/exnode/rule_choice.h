#pragma once

#include <absl/functional/function_ref.h>

#include <optional>

#include "exnode/rules.h"

namespace exnode {

struct RuleChoice {
  int rule_index = 0;   ///< The rule count if none matches.
  PolicyId policy = 0;  ///< 0 for an exclusion; the file's own if no rule decides.
  bool depends_on_path = false;
};

/// Applies the first rule that matches `file`. Returns nothing if a rule needs the file's directory
/// and `find_mask` does not know it.
std::optional<RuleChoice> choose_rule(const pb::RuleSet& rules, const pb::Inode& file,
                                      int64_t now_ns,
                                      absl::FunctionRef<std::optional<DirectoryMask>()> find_mask);

/// Applies the hysteresis to a rule's move of `file` to `policy`. `get_watermark` returns the index
/// of the watermark of a policy's tier, or -1.
bool is_move_due(const pb::RuleSet& rules, const pb::Inode& file, PolicyId policy, int64_t now_ns,
                 absl::FunctionRef<int(PolicyId)> get_watermark);

/// Returns the index of the watermark of the tier of `policy`, or -1.
int find_watermark(const pb::RuleSet& rules, const pb::Policy& policy);

struct RuleMove {
  int64_t time_ns = 0;
  RuleChoice choice;
};

/// Returns the first move that the rules select from `now_ns` on, if nobody uses or renames `file`.
std::optional<RuleMove> predict_rule_move(const pb::RuleSet& rules, const pb::Inode& file,
                                          DirectoryMask mask, int64_t now_ns,
                                          const ClusterView& cluster);

}  // namespace exnode
