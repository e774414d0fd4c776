#pragma once

#include <algorithm>

#include "proto/rule_history.pb.h"
#include "protocol/operations/operation.h"

namespace exnode::op {

/// On shard 0. Adopts the request's rules if they descend from the stored ones. Returns the rules
/// that are then stored.
inline constexpr Operation<pb::RuleHistory, pb::RuleHistory> kRestoreRules{
    {1050, "restore_rules", Kind::kIdempotentCommand, kMeta, 5}, kCacheNeutral};

/// Returns whether the rules of `history` have replaced those of `revision`, directly or not.
inline bool descends_from_revision(const pb::RuleHistory& history, uint64_t revision) {
  return std::ranges::count(history.revisions(), revision) != 0 &&
         *history.revisions().rbegin() != revision;
}

}  // namespace exnode::op
