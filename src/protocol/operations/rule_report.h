#pragma once

#include "proto/exnode.pb.h"
#include "proto/rule_report.pb.h"
#include "protocol/operations/operation.h"

namespace exnode::op {

/// For the file's owner or root.
inline constexpr Operation<pb::GetRuleInputRequest, pb::RuleInput> kGetRuleInput{
    {1490, "get_rule_input", Kind::kLeaderCall, kAdmin | kUser}};
inline constexpr Operation<pb::Empty, pb::RuleBacklog> kGetRuleBacklog{
    {1491, "get_rule_backlog", Kind::kLeaderCall, kAdmin | kUser}};

}  // namespace exnode::op
