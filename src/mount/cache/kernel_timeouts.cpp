#include "mount/cache/kernel_timeouts.h"

#include <sys/stat.h>

namespace exnode::mount {
namespace {

constexpr Duration kSharedDirectoryPeriod = 3s;
constexpr Duration kSuspensionPeriod = 2 * client::kTransferNotice;
static_assert(kMaxKernelTimeout + kKernelTimeoutSlack < client::kTransferNotice);
static_assert(client::kMaxOwnChangeDelay + kMaxKernelTimeout + kKernelTimeoutSlack <
              client::kMaxOwnKernelChangeDelay);

}  // namespace

KernelTimeouts::Mutation::Mutation(KernelTimeouts& timeouts, LeaseKey key)
    : timeouts_(timeouts), key_(std::move(key)) {
  Stripe& stripe = timeouts_.get_stripe(key_);
  const std::lock_guard lock(stripe.mutex);
  ++stripe.mutation_counts[key_];
}

KernelTimeouts::Mutation::~Mutation() {
  Stripe& stripe = timeouts_.get_stripe(key_);
  const std::lock_guard lock(stripe.mutex);
  if (--stripe.mutation_counts[key_] == 0) stripe.mutation_counts.erase(key_);
}

KernelTimeouts::CrossShardRename::CrossShardRename(KernelTimeouts& timeouts, const LeaseKey& source,
                                                   const LeaseKey& target)
    : timeouts_(timeouts), keys_{source, target} {
  for (const LeaseKey& key : keys_) {
    Stripe& stripe = timeouts_.get_stripe(key);
    const std::lock_guard lock(stripe.mutex);
    stripe.cross_shard_renames.emplace(key, get_other_directory(key));
  }
  timeouts_.extend_deadline(target, timeouts_.get_deadline(source));
  timeouts_.extend_deadline(source, timeouts_.get_deadline(target));
}

KernelTimeouts::CrossShardRename::~CrossShardRename() {
  for (const LeaseKey& key : keys_) {
    Stripe& stripe = timeouts_.get_stripe(key);
    const std::lock_guard lock(stripe.mutex);
    const auto [first, last] = stripe.cross_shard_renames.equal_range(key);
    stripe.cross_shard_renames.erase(std::find_if(first, last, [&](const auto& rename) {
      return rename.second == get_other_directory(key);
    }));
  }
}

Duration KernelTimeouts::grant_attributes(const pb::Inode& record) {
  if (S_ISDIR(record.mode()) &&
      Clock::now() < search_checks_until_[record.id() % search_checks_until_.size()].load()) {
    return 0s;
  }
  const LeaseKey key{record.id()};
  Stripe& stripe = get_stripe(key);
  const std::lock_guard lock(stripe.mutex);
  const auto cached = cache_.find_inode(record.id());
  if (!cached || cached->record->version() != record.version()) return 0s;
  if (cached->has_intent || !list_walk_barriers(stripe, record.id()).empty()) return 0s;
  return record_timeout(stripe, key, cached->remaining);
}

Duration KernelTimeouts::grant_ownership(const pb::Inode& record) {
  const LeaseKey key{record.id()};
  Stripe& stripe = get_stripe(key);
  const std::lock_guard lock(stripe.mutex);
  const auto cached = cache_.find_inode(record.id());
  if (!cached || cached->record->uid() != record.uid() || cached->record->gid() != record.gid()) {
    return 0s;
  }
  return record_timeout(stripe, key, cached->remaining);
}

bool KernelTimeouts::revoke_inode(InodeId inode) {
  const LeaseKey key{inode};
  Stripe& stripe = get_stripe(key);
  const std::lock_guard lock(stripe.mutex);
  Grant* grant = stripe.grants.find(key);
  if (grant == nullptr || grant->deadline <= Clock::now()) return false;
  grant->is_revoked = true;
  return true;
}

void KernelTimeouts::mark_shared(InodeId directory) {
  shared_until_[directory % shared_until_.size()] = Clock::now() + kSharedDirectoryPeriod;
}

bool KernelTimeouts::is_shared(InodeId directory) const {
  return Clock::now() < shared_until_[directory % shared_until_.size()].load();
}

void KernelTimeouts::require_search_checks(InodeId directory) {
  search_checks_until_[directory % search_checks_until_.size()] = Clock::now() + kSearchCheckPeriod;
}

void KernelTimeouts::suspend_grants() { suspended_until_ = Clock::now() + kSuspensionPeriod; }

Duration KernelTimeouts::grant_entry(const LeaseKey& key, InodeId inode) {
  if (!grants_entries_ || is_shared(key.inode)) return 0s;
  Stripe& stripe = get_stripe(key);
  const std::lock_guard lock(stripe.mutex);
  const auto cached = cache_.find_entry(key);
  if (!cached || cached->inode != inode || stripe.cross_shard_renames.contains(key)) return 0s;
  const Duration timeout = record_timeout(stripe, key, cached->remaining);
  if (timeout > 0s) stripe.grants.find(key)->inode = inode;
  return timeout;
}

bool KernelTimeouts::adopt_entry(const LeaseKey& key, InodeId inode) {
  return grant_entry(key, inode) == kMaxKernelTimeout;
}

void KernelTimeouts::extend_deadline(const LeaseKey& key, TimePoint deadline, InodeId inode) {
  if (deadline <= Clock::now()) return;
  Stripe& stripe = get_stripe(key);
  const std::lock_guard lock(stripe.mutex);
  Grant& grant = stripe.grants.find_or_insert(key);
  if (grant.deadline == TimePoint()) grant.inode = inode;
  grant.deadline = std::max(grant.deadline, deadline);
}

KernelTimeouts::Grant KernelTimeouts::get_grant(const LeaseKey& key) {
  Stripe& stripe = get_stripe(key);
  const std::lock_guard lock(stripe.mutex);
  const Grant* grant = stripe.grants.find(key);
  return grant != nullptr ? *grant : Grant();
}

TimePoint KernelTimeouts::get_deadline(const LeaseKey& key) { return get_grant(key).deadline; }

TimePoint KernelTimeouts::get_delivery_deadline(const LeaseKey& key) {
  return get_grant(key).delivery_deadline;
}

TimePoint KernelTimeouts::get_latest_deadline() {
  TimePoint deadline;
  for (Stripe& stripe : stripes_) {
    const std::lock_guard lock(stripe.mutex);
    deadline = std::max(deadline, stripe.latest_deadline);
  }
  return deadline;
}

bool KernelTimeouts::is_being_mutated(const LeaseKey& key) {
  Stripe& stripe = get_stripe(key);
  const std::lock_guard lock(stripe.mutex);
  return stripe.mutation_counts.contains(key);
}

std::vector<InodeId> KernelTimeouts::list_related_directories(const LeaseKey& key) {
  std::vector<InodeId> directories{key.inode};
  Stripe& stripe = get_stripe(key);
  const std::lock_guard lock(stripe.mutex);
  const auto [first, last] = stripe.cross_shard_renames.equal_range(key);
  for (auto rename = first; rename != last; ++rename) directories.push_back(rename->second);
  return directories;
}

void KernelTimeouts::add_walk_barrier(InodeId directory, std::shared_future<void> end) {
  Stripe& stripe = get_stripe({directory});
  const std::lock_guard lock(stripe.mutex);
  stripe.walk_barriers.push_back({directory, std::move(end)});
}

void KernelTimeouts::wait_for_walk_barriers(InodeId directory) {
  Stripe& stripe = get_stripe({directory});
  std::unique_lock lock(stripe.mutex);
  const std::vector<WalkBarrier> barriers = list_walk_barriers(stripe, directory);
  lock.unlock();
  for (const WalkBarrier& barrier : barriers) barrier.end.wait();
}

std::vector<KernelTimeouts::WalkBarrier> KernelTimeouts::list_walk_barriers(Stripe& stripe,
                                                                            InodeId directory) {
  std::erase_if(stripe.walk_barriers, [](const WalkBarrier& barrier) {
    return barrier.end.wait_for(0s) == std::future_status::ready;
  });
  std::vector<WalkBarrier> barriers;
  std::ranges::copy_if(stripe.walk_barriers, std::back_inserter(barriers),
                       [&](const WalkBarrier& barrier) { return barrier.directory == directory; });
  return barriers;
}

KernelTimeouts::Stripe& KernelTimeouts::get_stripe(const LeaseKey& key) {
  return stripes_[(absl::Hash<LeaseKey>{}(key) >> 48) % stripes_.size()];
}

Duration KernelTimeouts::record_timeout(Stripe& stripe, const LeaseKey& key,
                                        Duration remaining_lease) {
  const Duration timeout = std::min(kMaxKernelTimeout, remaining_lease - kKernelTimeoutSlack);
  const TimePoint now = Clock::now();
  if (timeout <= 0s || now < suspended_until_.load()) return 0s;
  if (now - stripe.generation_start > kMaxKernelTimeout + kKernelTimeoutSlack) {
    stripe.grants.start_generation();
    stripe.generation_start = now;
  }
  Grant& grant = stripe.grants.find_or_insert(key);
  // The pause lets the mount give up the lease of an inode that keeps changing.
  if (grant.is_revoked && now < grant.deadline + kMaxKernelTimeout) return 0s;
  grant.is_revoked = false;
  grant.delivery_deadline = now + kKernelTimeoutSlack;
  grant.deadline = std::max(grant.deadline, grant.delivery_deadline + timeout);
  stripe.latest_deadline = std::max(stripe.latest_deadline, grant.deadline);
  return timeout;
}

}  // namespace exnode::mount
