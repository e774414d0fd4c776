#pragma once

#include <map>

#include "meta/context.h"
#include "protocol/operations/quota.h"

/// A file gets its new policy before its bytes move. If it leaves a tier on which one of its
/// subjects has a quota, it stays charged there until a migration of the whole file has finished.
/// See docs/internals/projects.md.
namespace exnode::meta {

using PolicyUsageList = google::protobuf::RepeatedPtrField<pb::PolicyUsage>;

struct UsageDifference {
  int64_t byte_count = 0;
  int64_t inode_count = 0;
};

/// Changes retained charges within one command, and writes each usage record once, in flush.
class RetainedChargeEditor {
 public:
  /// Call it before `inode` gets `policy`.
  void change_policy(CommandContext& context, const pb::Inode& inode, PolicyId policy);
  /// Ends the charge of `inode`, whose bytes all have the policy that it had at log index
  /// `task_generation`. Has no effect if its policy has changed since.
  void release_charge(Transaction& store, InodeId inode, uint64_t task_generation);
  /// Applies the pending changes to `usage`, and subtracts the charge of `inode`.
  void exclude_file(const Reader& store, InodeId inode, pb::Usage& usage) const;
  /// Stores `charge` in place of `old_charge`. Either may have no policy.
  void replace_charge(Transaction& store, InodeId inode, const pb::RetainedCharge& old_charge,
                      const pb::RetainedCharge& charge);
  void flush(Transaction& store);

 private:
  /// Returns a charge without policies if `inode` has none.
  pb::RetainedCharge find_charge(const Reader& store, InodeId inode);
  std::vector<const pb::TierLimit*> list_tier_limits(const Reader& store, const pb::Inode& inode);
  void apply_differences(pb::Usage& usage) const;

  std::optional<bool> has_charges_;  ///< Whether the shard has ever stored one.
  std::map<QuotaSubject, pb::QuotaLimits> shard_limits_;
  std::map<QuotaSubject, std::map<PolicyId, UsageDifference>> differences_;
};

/// Subtracts the bytes of earlier policies that a write has replaced from the charge of `inode`.
void lower_retained_charge(CommandContext& context, InodeId inode,
                           const std::map<PolicyId, uint64_t>& replaced_bytes);

/// Makes the charge of a file follow its deletion (`new_inode` is null), a truncation, or a change
/// of its user, group or project.
void update_retained_charge(Transaction& store, const pb::Inode& old_inode,
                            const pb::Inode* new_inode);

}  // namespace exnode::meta
