#pragma once

#include <absl/container/inlined_vector.h>

#include <map>

#include "meta/namespace/retained_charges.h"
#include "meta/registry.h"
#include "protocol/operations/quota.h"

namespace exnode::meta {

/// Adds the operations on a shard's usage counters and shard limits.
void register_usage(Registry& registry);

pb::Usage load_usage(const Reader& store, QuotaSubject subject);
/// Erases a record that has neither usage nor a shard limit.
void store_usage(Transaction& store, const pb::Usage& usage);
/// Adds to the element of `parts` for `policy`, and erases it once it has no inode.
void charge_policy(PolicyUsageList& parts, PolicyId policy, int64_t byte_count,
                   int64_t inode_count);
pb::PolicyUsage load_inode_count(const Reader& store);

/// Returns the user, the group and any project of `inode`.
absl::InlinedVector<QuotaSubject, 3> list_subjects(const pb::Inode& inode);

/// Moves the charge for one inode from its old record to its new one. Either may be null.
void update_usage(Transaction& store, const pb::Inode* old_inode, const pb::Inode* new_inode);

/// Sums the policy changes of one command, and writes each usage record once, in flush.
class PolicyUsageEditor {
 public:
  /// Changes `inode`, which the caller stores with store_inode_policy.
  void set_policy(CommandContext& context, pb::Inode& inode, PolicyId policy);
  /// Fails with EDQUOT if `inode` would exceed a tier's quota by moving there under `policy`,
  /// and with kBusy as check_subject_quota does.
  Status check_tier_quotas(CommandContext& context, const pb::Inode& inode, PolicyId policy) const;
  void flush(Transaction& store);

 private:
  std::map<QuotaSubject, std::map<PolicyId, UsageDifference>> differences_;
  RetainedChargeEditor retained_charges_;
};

/// Fails with EDQUOT if `usage` may not grow by these amounts under `policy` on its shard.
Status check_shard_limit(const pb::Usage& usage, PolicyId policy, uint64_t added_bytes,
                         uint64_t added_inodes = 0);

/// As check_shard_limit. For a project, it also fails with kBusy until the shard's grant suffices.
Status check_subject_quota(CommandContext& context, QuotaSubject subject, PolicyId policy,
                           uint64_t added_bytes, uint64_t added_inodes);

/// As check_subject_quota, for each subject of `inode`. Call it before store_inode.
Status check_quota(CommandContext& context, const pb::Inode& inode, uint64_t added_bytes,
                   uint64_t added_inodes = 0);

/// Returns true unless `subject` is a user or group whose usage and quota `caller` may not see.
bool is_subject_visible(const Caller& caller, QuotaSubject subject);

}  // namespace exnode::meta
