#include "mount/cache/acl_expiry.h"

namespace exnode::mount {

void AclExpiry::add_inode(InodeId inode) {
  const std::lock_guard lock(mutex_);
  deadlines_[get_shard(inode)].try_emplace(inode, Clock::now() + kMaxKernelTimeout);
}

void AclExpiry::remove_inode(InodeId inode) {
  const std::lock_guard lock(mutex_);
  deadlines_[get_shard(inode)].erase(inode);
}

void AclExpiry::tick() {
  const std::lock_guard lock(mutex_);
  for (auto& [shard, deadlines] : deadlines_) post_drops(deadlines, Clock::now(), nullptr);
}

void AclExpiry::expire_shard(ShardId shard, const std::shared_ptr<void>& hold) {
  const std::lock_guard lock(mutex_);
  post_drops(deadlines_[shard], TimePoint::max(), hold);
}

void AclExpiry::post_drops(Deadlines& deadlines, TimePoint time,
                           const std::shared_ptr<void>& hold) {
  std::vector<InodeId> inodes;
  absl::erase_if(deadlines, [&](const auto& entry) {
    if (entry.second <= time) inodes.push_back(entry.first);
    return entry.second <= time;
  });
  if (inodes.empty()) return;
  tasks_.post([this, inodes = std::move(inodes), hold] {
    for (const InodeId inode : inodes) drop_acls(inode);
  });
}

/// The kernel ignores a reply that overlaps the invalidation, and then checks the mode that it
/// holds. So that mode must be current, and the grant makes a revocation update it.
void AclExpiry::drop_acls(InodeId inode) {
  const auto record = names_.lease_inode(inode, stop_token_);
  if (!record) {
    synchronizer_.invalidate_attributes(inode);
    return;
  }
  timeouts_.grant_attributes(*record);
  if (!synchronizer_.drop_acls(*record, stop_token_)) add_inode(inode);
}

}  // namespace exnode::mount
