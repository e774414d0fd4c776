#include "mount/cache/pending_grants.h"

#include "mount/cache/kernel_timeouts.h"

namespace exnode::mount {
namespace {

constexpr Duration kMaxTrackingTime = 60s;
/// Shorter, because these grants stay unconfirmed although they were applied, and a path walk can
/// have to wait for one.
constexpr Duration kMaxAnonymousTrackingTime = client::kCacheLeaseDuration;

std::pair<InodeId, uintptr_t> make_index_key(InodeId inode, const PendingGrant* grant) {
  return {inode, reinterpret_cast<uintptr_t>(grant)};
}

}  // namespace

void PendingGrant::mark_applied() {
  if (is_applied.exchange(true)) return;
  const TimePoint now = Clock::now();
  // KernelTimeouts covers a punctual reply, unless it has overtaken its own invalidation.
  const bool is_punctual =
      now <= reply_time + kKernelTimeoutSlack && !is_entry_revoked && !is_inode_revoked;
  expiry_time = is_punctual ? TimePoint() : now + kMaxKernelTimeout + kKernelTimeoutSlack;
}

bool PendingGrants::has_capacity(pid_t thread) {
  if (thread != 0) return true;
  ThreadStripe& stripe = get_thread_stripe(thread);
  const std::lock_guard lock(stripe.mutex);
  return stripe.unconfirmed_grants[thread].size() < kMaxAnonymousGrantCount;
}

void PendingGrants::add_grant(const GrantPointer& grant) {
  grant->expiry_time =
      grant->reply_time + (grant->thread != 0 ? kMaxTrackingTime : kMaxAnonymousTrackingTime);
  for (const InodeId inode : {grant->entry.inode, grant->inode}) {
    if (inode == 0) continue;
    InodeStripe& stripe = get_inode_stripe(inode);
    const std::lock_guard lock(stripe.mutex);
    stripe.grants.emplace(make_index_key(inode, grant.get()), grant);
  }
  ThreadStripe& stripe = get_thread_stripe(grant->thread);
  const std::lock_guard lock(stripe.mutex);
  stripe.unconfirmed_grants[grant->thread].push_back(grant);
}

void PendingGrants::confirm_thread(pid_t thread) {
  if (thread == 0) return;
  ThreadStripe& stripe = get_thread_stripe(thread);
  const std::lock_guard lock(stripe.mutex);
  const auto node = stripe.unconfirmed_grants.extract(thread);
  if (!node) return;
  for (GrantPointer& grant : node.mapped()) {
    grant->mark_applied();
    if (grant->is_active()) {
      stripe.confirmed_grants.push_back(std::move(grant));
    } else {
      erase_from_index(grant);
    }
  }
}

void PendingGrants::confirm_lock_holders(InodeId directory) {
  for (const GrantPointer& grant : list_grants(directory)) {
    if (grant->entry.inode == directory && grant->holds_directory_lock) grant->mark_applied();
  }
}

void PendingGrants::forget_inode(InodeId inode, TimePoint time) {
  for (const GrantPointer& grant : list_grants(inode)) {
    if (grant->reply_time < time) grant->has_entry_timeout = grant->has_attribute_timeout = false;
  }
}

PendingGrants::GrantList PendingGrants::list_grants(InodeId inode) {
  InodeStripe& stripe = get_inode_stripe(inode);
  const std::lock_guard lock(stripe.mutex);
  GrantList grants;
  for (auto entry = stripe.grants.lower_bound(make_index_key(inode, nullptr));
       entry != stripe.grants.end() && entry->first.first == inode; ++entry) {
    if (entry->second->is_active()) grants.push_back(entry->second);
  }
  return grants;
}

PendingGrants::GrantList PendingGrants::sweep_grants() {
  GrantList active_grants;
  const auto sweep_list = [&](GrantList& grants) {
    std::erase_if(grants, [&](const GrantPointer& grant) {
      if (grant->is_active()) return false;
      erase_from_index(grant);
      return true;
    });
    active_grants.insert(active_grants.end(), grants.begin(), grants.end());
  };
  for (ThreadStripe& stripe : thread_stripes_) {
    const std::lock_guard lock(stripe.mutex);
    sweep_list(stripe.confirmed_grants);
    for (auto& [thread, grants] : stripe.unconfirmed_grants) sweep_list(grants);
    absl::erase_if(stripe.unconfirmed_grants,
                   [](const auto& entry) { return entry.second.empty(); });
  }
  return active_grants;
}

void PendingGrants::erase_from_index(const GrantPointer& grant) {
  for (const InodeId inode : {grant->entry.inode, grant->inode}) {
    if (inode == 0) continue;
    InodeStripe& stripe = get_inode_stripe(inode);
    const std::lock_guard lock(stripe.mutex);
    stripe.grants.erase(make_index_key(inode, grant.get()));
  }
}

}  // namespace exnode::mount
