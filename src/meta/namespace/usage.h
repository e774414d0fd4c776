#pragma once

#include <map>

#include "client/operations/quota.h"
#include "meta/registry.h"

namespace exnode::meta {

/// Adds the operations on a shard's usage counters and allowances.
void register_usage(Registry& registry);

pb::PolicyUsage load_inode_count(const Reader& store);

/// Moves the charge for one inode from its old record to its new one. Either may be null.
void update_usage(Transaction& store, const pb::Inode* old_inode, const pb::Inode* new_inode);

/// Sums the policy changes of one command, and writes each usage record once, in flush.
class PolicyUsageEditor {
 public:
  /// Changes `inode`, which the caller stores with store_inode_policy.
  void set_policy(pb::Inode& inode, PolicyId policy);
  void flush(Transaction& store);

 private:
  struct Difference {
    int64_t byte_count = 0;
    int64_t inode_count = 0;
  };
  std::map<QuotaSubject, std::map<PolicyId, Difference>> differences_;
};

/// Fails with EDQUOT if `subject` may not grow by these amounts on this shard.
Status check_subject_quota(const Reader& store, QuotaSubject subject, uint64_t added_bytes,
                           uint64_t added_inodes);

/// As check_subject_quota, for the user and the group of `inode`. Call it before store_inode.
Status check_quota(const Reader& store, const pb::Inode& inode, uint64_t added_bytes,
                   uint64_t added_inodes = 0);

/// Returns true unless `subject` is a user whose usage and quota `caller` may not see.
bool is_subject_visible(const Caller& caller, QuotaSubject subject);

}  // namespace exnode::meta
