#pragma once

#include "client/operations/operation.h"
#include "proto/exnode.pb.h"
#include "proto/namespace_quota.pb.h"

namespace exnode {

/// A user or a group, to which usage is charged.
using QuotaSubject = uint64_t;

constexpr QuotaSubject make_user_subject(uint32_t uid) { return uid; }
constexpr QuotaSubject make_group_subject(uint32_t gid) { return uint64_t{1} << 32 | gid; }
constexpr bool is_group_subject(QuotaSubject subject) { return subject >> 32 != 0; }
constexpr uint32_t get_subject_id(QuotaSubject subject) { return static_cast<uint32_t>(subject); }

/// Returns the sum over all policies.
inline pb::PolicyUsage sum_usage(const pb::Usage& usage) {
  pb::PolicyUsage total;
  for (const auto& part : usage.policies()) {
    total.set_bytes(total.bytes() + part.bytes());
    total.set_inodes(total.inodes() + part.inodes());
  }
  return total;
}

}  // namespace exnode

namespace exnode::op {

inline constexpr int kMaxSubjectBatch = 256;

inline constexpr Operation<pb::GetUsageRequest, pb::GetUsageReply> kGetUsage{
    {150, "get_usage", Kind::kQuery, kMeta | kAdmin | kUser}};
inline constexpr Operation<pb::Quota, pb::Empty> kSetQuota{
    {151, "set_quota", Kind::kCommand, kAdmin | kRootUser}};
inline constexpr Operation<pb::ListQuotasRequest, pb::ListQuotasReply> kListQuotas{
    {152, "list_quotas", Kind::kQuery, kAdmin | kUser}};
inline constexpr Operation<pb::SetAllowancesRequest, pb::Empty> kSetAllowances{
    {153, "set_allowances", Kind::kIdempotentCommand, kMeta}};
/// The reply has only `inodes`: the number of inodes on the shard.
inline constexpr Operation<pb::Empty, pb::PolicyUsage> kCountInodes{
    {154, "count_inodes", Kind::kQuery, kMount | kAdmin}};
inline constexpr Operation<pb::GetDisplacedBytesRequest, pb::GetDisplacedBytesReply>
    kGetDisplacedBytes{{155, "get_displaced_bytes", Kind::kQuery, kAdmin | kUser}};
/// The reply has only the `policy` of each policy that an inode on the shard has.
inline constexpr Operation<pb::Empty, pb::Usage> kListUsedPolicies{
    {156, "list_used_policies", Kind::kQuery, kAdmin | kUser}};
/// Replies once all allowances reflect the removals and truncations before the call, as far as
/// the shards and mounts answer. Any shard forwards it to shard 0.
inline constexpr Operation<pb::Empty, pb::Empty> kRefreshQuotas{
    {157, "refresh_quotas", Kind::kLeaderCall, kMount | kMeta | kAdmin | kRootUser}};
/// Replies once the shard has deleted the unlinked inodes that no mount had open at the call, or
/// at a timeout.
inline constexpr Operation<pb::Empty, pb::Empty> kWaitForDeletions{
    {158, "wait_for_deletions", Kind::kLeaderCall, kMeta}};

}  // namespace exnode::op
