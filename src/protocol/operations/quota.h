#pragma once

#include <algorithm>
#include <array>

#include "exnode/cluster_view.h"
#include "proto/exnode.pb.h"
#include "proto/namespace_quota.pb.h"
#include "protocol/operations/operation.h"

namespace exnode {

/// A user, group or project, to which usage is charged.
using QuotaSubject = uint64_t;

enum class SubjectType : uint8_t { kUser, kGroup, kProject };

constexpr QuotaSubject make_user_subject(uint32_t uid) { return uid; }
constexpr QuotaSubject make_group_subject(uint32_t gid) { return uint64_t{1} << 32 | gid; }
constexpr QuotaSubject make_project_subject(uint32_t project) {
  return uint64_t{2} << 32 | project;
}
constexpr bool is_valid_subject(QuotaSubject subject) {
  return subject < make_project_subject(UINT32_MAX);
}
constexpr SubjectType get_subject_type(QuotaSubject subject) {
  return static_cast<SubjectType>(std::min<uint64_t>(subject >> 32, 2));
}
constexpr uint32_t get_subject_id(QuotaSubject subject) { return static_cast<uint32_t>(subject); }
constexpr const char* get_subject_type_name(QuotaSubject subject) {
  return std::array{"user", "group", "project"}[static_cast<size_t>(get_subject_type(subject))];
}

/// Returns the bytes of the policies that `is_selected` accepts, with their retained charges.
inline uint64_t sum_policy_bytes(const pb::Usage& usage, const auto& is_selected) {
  uint64_t byte_count = 0;
  for (const auto* parts : {&usage.policies(), &usage.retained_policies()}) {
    for (const auto& part : *parts) byte_count += is_selected(part.policy()) ? part.bytes() : 0;
  }
  return byte_count;
}

/// Returns the bytes that count against a quota on `tier`.
inline uint64_t sum_tier_bytes(const pb::Usage& usage, std::string_view tier,
                               const ClusterView& cluster) {
  return sum_policy_bytes(usage, [&](PolicyId id) {
    const pb::Policy* policy = cluster.find_policy(id);
    return policy != nullptr && policy->tier() == tier;
  });
}

/// Adds `part` to the element of `total` with its policy.
inline void add_usage(pb::Usage& total, const pb::PolicyUsage& part) {
  for (pb::PolicyUsage& sum : *total.mutable_policies()) {
    if (sum.policy() != part.policy()) continue;
    sum.set_bytes(sum.bytes() + part.bytes());
    sum.set_inodes(sum.inodes() + part.inodes());
    return;
  }
  *total.add_policies() = part;
}

/// Adds the counters of one shard to `total`.
inline void add_shard_usage(pb::Usage& total, const pb::Usage& usage) {
  for (const pb::PolicyUsage& part : usage.policies()) add_usage(total, part);
  total.mutable_retained_policies()->MergeFrom(usage.retained_policies());
}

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
    {150, "get_usage", Kind::kQuery, kMeta | kMount | kAdmin | kUser}};
/// See pb::Quota.expected_limits.
inline constexpr uint32_t kQuotaPreconditionFormatVersion = 5;
inline constexpr Operation<pb::Quota, pb::Empty> kSetQuota{
    {151, "set_quota", Kind::kCommand, kAdmin | kRootUser}};
inline constexpr Operation<pb::ListQuotasRequest, pb::ListQuotasReply> kListQuotas{
    {152, "list_quotas", Kind::kQuery, kAdmin | kUser}};
inline constexpr Operation<pb::SetShardQuotaLimitsRequest, pb::Empty> kSetShardQuotaLimits{
    {153, "set_allowances", Kind::kIdempotentCommand, kMeta}};
/// On shard 0. Takes a pb::Quota with only its subject, and adds the limits.
inline constexpr Operation<pb::Quota, pb::Quota> kGetQuota{
    {1480, "get_quota", Kind::kQuery, kMount | kAdmin}};
/// The reply has only `inodes`: the number of inodes on the shard.
inline constexpr Operation<pb::Empty, pb::PolicyUsage> kCountInodes{
    {154, "count_inodes", Kind::kQuery, kMount | kAdmin}};
inline constexpr Operation<pb::GetDisplacedBytesRequest, pb::GetDisplacedBytesReply>
    kGetDisplacedBytes{{155, "get_displaced_bytes", Kind::kQuery, kAdmin | kUser}};
/// The reply has only the `policy` of each policy that an inode on the shard has.
inline constexpr Operation<pb::Empty, pb::Usage> kListUsedPolicies{
    {156, "list_used_policies", Kind::kQuery, kAdmin | kUser}};
/// Replies once all shard limits reflect the removals and truncations before the call, as far as
/// the shards and mounts answer. Any shard forwards it to shard 0.
inline constexpr Operation<pb::Empty, pb::Empty> kRefreshQuotas{
    {157, "refresh_quotas", Kind::kLeaderCall, kMount | kMeta | kAdmin | kRootUser}};
/// Has shard 0 correct the projects' shard limits now. Replies before it has.
inline constexpr Operation<pb::Empty, pb::Empty> kRefreshProjectQuotas{
    {1481, "refresh_project_quotas", Kind::kLeaderCall, kMeta}};
/// Replies once the shard has deleted the unlinked inodes that no mount had open at the call, or
/// at a timeout.
inline constexpr Operation<pb::Empty, pb::Empty> kWaitForDeletions{
    {158, "wait_for_deletions", Kind::kLeaderCall, kMeta}};

}  // namespace exnode::op
