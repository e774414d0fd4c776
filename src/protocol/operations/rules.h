#pragma once

#include "proto/cluster_map.pb.h"
#include "proto/exnode.pb.h"
#include "proto/rules.pb.h"
#include "proto/work_store.pb.h"
#include "protocol/operations/operation.h"

namespace exnode::op {

inline constexpr int kMaxUnsetCount = 128;
inline constexpr int kMaxDirectoryBatch = 256;

/// On shard 0. Returns the stored rule set.
inline constexpr Operation<pb::RulesDocument, pb::RuleSet> kSetRules{
    {30, "set_rules", Kind::kCommand, kAdmin | kRootUser}, kCacheNeutral};
inline constexpr Operation<pb::Empty, pb::RulesDocument> kGetRules{
    {31, "get_rules", Kind::kQuery, kUser | kAdmin}, kCacheNeutral};
inline constexpr Operation<pb::PolicyDemand, pb::Empty> kSetPolicyDemand{
    {1177, "set_policy_demand", Kind::kIdempotentCommand, kMeta, 5}, kCacheNeutral};

// Each shard answers these for its own inodes.
inline constexpr Operation<pb::Empty, pb::RuleStatus> kGetRuleStatus{
    {360, "get_rule_status", Kind::kLeaderCall, kUser | kAdmin | kMeta}};
inline constexpr Operation<pb::PreviewRulesRequest, pb::PreviewRulesReply> kPreviewRules{
    {361, "preview_rules", Kind::kLeaderCall, kAdmin | kRootUser}};
inline constexpr Operation<pb::InodeBatch, pb::DirectoryNames> kGetDirectoryNames{
    {362, "get_directory_names", Kind::kQuery, kMeta}};
inline constexpr Operation<pb::ApplyMovesRequest, pb::Empty> kApplyMoves{
    {363, "apply_moves", Kind::kIdempotentCommand, kInternal}};
/// Withdraws the explicit choice of each inode. Returns those of other users, which keep theirs.
inline constexpr Operation<pb::UnsetPolicyRequest, pb::InodeBatch> kUnsetPolicy{
    {364, "unset_policy", Kind::kCommand, kUser}};

}  // namespace exnode::op
