#include "mount/cache/late_replies.h"

#include <algorithm>
#include <thread>

#include "mount/process/caller_inspector.h"

namespace exnode::mount {
namespace {

constexpr size_t kMaxThreadCount = 64;
constexpr Duration kFullTimeout = kMaxKernelTimeout + kKernelTimeoutSlack;
constexpr Duration kMaxPollInterval = 5ms;
/// The sender of a waiting GETATTR may hold the directory's lock, which validate_entry needs.
constexpr Duration kMaxWalkDelay = 10s;

/// The recipient of a reply applies it before it sleeps again.
void check_recipient(PendingGrant& grant) {
  if (!grant.is_applied && grant.reply_token.expired() && CallerInspector(grant.thread).is_asleep())
    grant.mark_applied();
}

bool has_revoked_attributes(const PendingGrant& grant) {
  return grant.has_attribute_timeout && grant.is_inode_revoked;
}

}  // namespace

LateReplies::LateReplies(fuse_session* session, client::NamespaceClient& names,
                         PendingGrants& grants, KernelTimeouts& timeouts, DirectoryNodes& nodes,
                         DirectoryMoves& moves, InodeSynchronizer& synchronizer,
                         std::stop_token stop_token)
    : session_(session),
      names_(names),
      grants_(grants),
      timeouts_(timeouts),
      nodes_(nodes),
      moves_(moves),
      synchronizer_(synchronizer),
      stop_token_(std::move(stop_token)),
      tasks_(kMaxThreadCount, "late-replies") {}

bool LateReplies::track_grant(const GrantPointer& grant, uint64_t version) {
  if (!grants_.has_capacity(grant->thread)) return false;
  // A revocation erases the lease first. So either it finds the grant, or these checks fail.
  grants_.add_grant(grant);
  const auto has_valid_attributes = [&] {
    const auto cached = names_.get_cache().find_inode(grant->inode);
    return cached && cached->record->version() == version;
  };
  if (has_valid_entry(*grant) && (!grant->has_attribute_timeout || has_valid_attributes()))
    return true;
  grant->has_entry_timeout = grant->has_attribute_timeout = false;
  return false;
}

TaskPool::Task LateReplies::revoke_key(const LeaseKey& key) {
  PendingGrants::GrantList grants = grants_.list_grants(key.inode);
  const bool is_entry = !key.name.empty();
  std::erase_if(grants, [&](const GrantPointer& grant) {
    return is_entry ? grant->entry != key || !grant->has_entry_timeout : grant->inode != key.inode;
  });
  for (const GrantPointer& grant : grants)
    (is_entry ? grant->is_entry_revoked : grant->is_inode_revoked) = true;
  return make_revocation_task(std::move(grants));
}

TaskPool::Task LateReplies::revoke_shard(ShardId shard) {
  PendingGrants::GrantList grants = grants_.sweep_grants();
  for (const GrantPointer& grant : grants) {
    if (get_shard(grant->entry.inode) == shard) grant->is_entry_revoked = true;
    if (get_shard(grant->inode) == shard) grant->is_inode_revoked = true;
  }
  return make_revocation_task(std::move(grants));
}

TaskPool::Task LateReplies::make_revocation_task(PendingGrants::GrantList grants) {
  if (grants.empty()) return nullptr;
  return [this, grants = std::move(grants)] {
    for (const GrantPointer& grant : grants) {
      const bool has_revoked_entry = grant->has_entry_timeout && grant->is_entry_revoked;
      if (!drop_revoked_attributes(*grant) || has_revoked_entry)
        synchronizer_.invalidate_attributes(grant->entry.inode);
      if (has_revoked_entry && timeouts_.get_deadline(grant->entry) <= Clock::now())
        post_entry_validation(grant);
    }
  };
}

void LateReplies::tick() {
  if (is_sweeping_.exchange(true)) return;
  tasks_.post([this] {
    for (const GrantPointer& grant : grants_.sweep_grants()) {
      if (Clock::now() < grant->reply_time + kKernelTimeoutSlack) continue;
      check_recipient(*grant);
      if (!grant->has_attribute_timeout) continue;
      const auto cached = names_.get_cache().find_inode(grant->inode);
      if (!cached || cached->remaining < kFullTimeout) grant->is_inode_revoked = true;
      if (!drop_revoked_attributes(*grant)) synchronizer_.invalidate_attributes(grant->entry.inode);
    }
    is_sweeping_ = false;
  });
}

bool LateReplies::can_cache_directory(InodeId directory) {
  return std::ranges::all_of(grants_.list_grants(directory), [&](const GrantPointer& grant) {
    return grant->entry.inode != directory ||
           (has_valid_entry(*grant, kFullTimeout) && !has_revoked_attributes(*grant));
  });
}

void LateReplies::wait_for_valid_entries(InodeId directory, const std::stop_token& stop_token) {
  for (const GrantPointer& grant : grants_.list_grants(directory)) {
    if (grant->entry.inode != directory) continue;
    const auto wait_until = [&](const auto& predicate) {
      const TimePoint deadline = Clock::now() + kMaxWalkDelay;
      for (Duration delay = 50us;
           grant->is_active() && !stop_token.stop_requested() && !predicate();
           delay = std::min(2 * delay, kMaxPollInterval)) {
        std::this_thread::sleep_for(delay);
        if (Clock::now() >= deadline) grant->expiry_time = deadline;
      }
    };
    wait_until([&] { return drop_revoked_attributes(*grant); });
    if (has_valid_entry(*grant)) continue;
    // An entry is revoked before it changes, and the walk need not wait for a change that is slow.
    const auto is_unchanged = std::make_shared<std::atomic<bool>>(false);
    names_.fetch_entry(grant->entry, [grant, is_unchanged](const Result<InodeId>& inode) {
      *is_unchanged = inode && *inode == grant->inode;
    });
    wait_until([&] {
      post_entry_validation(grant);
      return *is_unchanged || has_valid_entry(*grant);
    });
  }
}

bool LateReplies::has_valid_entry(const PendingGrant& grant, Duration duration) {
  if (!grant.has_entry_timeout) return true;
  const auto cached = names_.get_cache().find_entry(grant.entry);
  return cached && cached->inode == grant.inode && cached->remaining > duration;
}

bool LateReplies::drop_revoked_attributes(PendingGrant& grant) {
  if (!has_revoked_attributes(grant)) return true;
  const bool may_create_inode = !grant.is_applied && grant.entry.inode != 0;
  if (!synchronizer_.invalidate_attributes(grant.inode) && may_create_inode) return false;
  grant.has_attribute_timeout = false;
  return true;
}

void LateReplies::post_entry_validation(const GrantPointer& grant) {
  if (grant->has_running_task.exchange(true)) return;
  tasks_.post([this, grant] {
    if (grant->has_entry_timeout && grant->is_active()) validate_entry(*grant);
    grant->has_running_task = false;
  });
}

void LateReplies::validate_entry(PendingGrant& grant) {
  // While a timeout runs, the revocation waits for its own notification. After an earlier one, a
  // lookup could wait for that revocation while it holds the lock that the notification needs.
  if (timeouts_.get_deadline(grant.entry) <= Clock::now())
    notify_entry(grant.entry, FUSE_LL_EXPIRE_ONLY);
  if (!grant.has_entry_timeout) return;
  const auto record = names_.look_up(grant.entry, stop_token_);
  if (!record || !grant.has_entry_timeout) return;
  const InodeId inode = *record ? (*record)->id() : 0;
  if (inode == grant.inode) return;
  const bool has_taken_lock = notify_entry(grant.entry, FUSE_LL_EXPIRE_ONLY);
  // A revalidation takes no lock, and can start a timeout until its dentry has been replaced. The
  // walk also creates a dentry, without which some kernels take no lock for a notification.
  if (grant.has_entry_timeout && replace_dentry(grant.entry, grant.inode, inode) && has_taken_lock)
    grant.has_entry_timeout = false;
}

bool LateReplies::notify_entry(const LeaseKey& entry, fuse_expire_flags flags) {
  PendingGrants::GrantList applied_grants;
  PendingGrants::GrantList locked_grants;
  for (const GrantPointer& grant : grants_.list_grants(entry.inode)) {
    if (grant->entry != entry || !grant->has_entry_timeout) continue;
    check_recipient(*grant);
    if (grant->is_applied) applied_grants.push_back(grant);
    if (grant->holds_directory_lock) locked_grants.push_back(grant);
  }
  bool has_taken_lock = false;  // Of the current node, which is the last.
  for (const NodeId node : nodes_.list_nodes(entry.inode)) {
    has_taken_lock = fuse_lowlevel_notify_expire_entry(session_, node, entry.name.c_str(),
                                                       entry.name.size(), flags) == 0;
  }
  for (const GrantPointer& grant : applied_grants) grant->has_entry_timeout = false;
  if (!has_taken_lock) return false;
  for (const GrantPointer& grant : locked_grants) grant->has_entry_timeout = false;
  return true;
}

bool LateReplies::replace_dentry(const LeaseKey& entry, InodeId old_inode, InodeId new_inode) {
  timeouts_.mark_shared(entry.inode);  // The walk itself must get no timeout.
  moves_.move_stale_dentry({nodes_.list_nodes(entry.inode).back(), entry.name}, new_inode,
                           stop_token_);
  // Unlike a notification, a walk keeps a dentry that is correct, and the mounts below it.
  const TimePoint walk_deadline = Clock::now() + SelfClient::kWalkTimeout;
  return synchronizer_.find_locked_entry(entry, stop_token_) != old_inode &&
         Clock::now() < walk_deadline;
}

}  // namespace exnode::mount
