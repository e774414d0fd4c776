#include "mount/cache/cache_invalidator.h"

#include <algorithm>
#include <thread>

#include "common/random.h"
#include "protocol/reserved_lease_keys.h"

namespace exnode::mount {
namespace {

constexpr size_t kMaxInvalidationThreads = 128;
constexpr Duration kCheckInterval = 100ms;
constexpr Duration kMutationPollInterval = 3ms;
/// Pages are dropped once less than this remains of their lease.
constexpr Duration kLapseMargin = 2 * kCheckInterval;
/// An open file's lease is renewed once less than this remains.
constexpr Duration kRenewalMargin = 400ms;
/// Bounds the revocation of an inode that is not an open file, whose walk may wait for a lock.
constexpr Duration kWalkRevocationTimeout = client::kCacheLeaseDuration;
/// For the revocation of one file. Without a new lease, the next change would not wait for this
/// mount.
constexpr int kMaxRevocationAttempts = 64;
/// Likewise. A shorter one would repeat the requests that are queued at a busy leader.
constexpr Duration kRevocationRefreshTimeout = 60s;
/// For one file. A drop blocks if a READ locks one of its pages first.
constexpr int kMaxExpiryDropCount = 4;
/// So many revocations at once come from a shard that evicts old leases, not from changes.
constexpr size_t kMinEvictionBatchSize = 64;
constexpr size_t kMaxRefreshBatchSize = 256;
/// Bounds the renewals in flight, whose replies share a connection with the heartbeats.
constexpr size_t kMaxRefreshingCount = 16384;
/// A revocation that joins another's retries keeps at least the attempts after this one.
constexpr int kMaxSharedAttempt = kMaxRevocationAttempts / 2;
constexpr Duration kMinRetryDelay = 500us;
constexpr Duration kMaxRetryDelay = 100ms;
constexpr Duration kMaxRenewalDelay = 2s;

Duration add_jitter(Duration limit) {
  return limit * static_cast<int>(50 + generate_random_id() % 51) / 100;
}

/// Returns the random delay before `attempt`, which is at least 2.
Duration draw_retry_delay(int attempt) {
  return add_jitter(std::min(kMinRetryDelay * (1 << std::min(attempt - 2, 16)), kMaxRetryDelay));
}

}  // namespace

CacheInvalidator::CacheInvalidator(client::MetaClient& meta, client::NamespaceClient& names,
                                   KernelTimeouts& timeouts, DirectoryNodes& nodes,
                                   PageCache& pages, InodeSynchronizer& synchronizer,
                                   LateReplies& late_replies, rpc::Runtime& timers,
                                   std::stop_token stop_token)
    : meta_(meta),
      names_(names),
      timeouts_(timeouts),
      nodes_(nodes),
      pages_(pages),
      synchronizer_(synchronizer),
      late_replies_(late_replies),
      timers_(timers),
      stop_token_(std::move(stop_token)),
      page_revocations_(
          tasks_,
          [this](const pb::Inode& record) { synchronizer_.confirm_inode(record, stop_token_); }),
      acl_expiry_(names, timeouts, synchronizer, tasks_, stop_token_),
      tasks_(kMaxInvalidationThreads, "invalidate"),
      idle_files_(meta, names.get_cache(), pages, synchronizer, kLapseMargin,
                  {[this](std::vector<InodeId> inodes, RevocationHold hold) {
                     refresh_files(std::move(inodes), std::move(hold));
                   },
                   std::bind_front(&CacheInvalidator::drop_pages, this)}),
      check_timer_(timers.start_periodic_timer(kCheckInterval, [this] { check_open_files(); })) {}

void CacheInvalidator::stop() {
  check_timer_.cancel();
  refresh_cancellation_.request_stop();
  idle_files_.stop();
  tasks_.stop();
  entry_notifier_.stop();
  late_replies_.stop();
  pages_.stop();
  std::unique_lock lock(mutex_);
  call_finished_.wait(lock, [&] { return call_count_ == 0; });
}

CacheInvalidator::RevocationHold CacheInvalidator::start_revocation(std::function<void()> done,
                                                                    TimePoint deadline) {
  auto complete = [flag = std::make_shared<std::once_flag>(), done = std::move(done)] {
    std::call_once(*flag, done);
  };
  timers_.post_after(deadline - Clock::now(), complete);
  return {nullptr, [complete](void*) { complete(); }};
}

void CacheInvalidator::forget(const std::vector<LeaseKey>& keys) {
  for (const LeaseKey& key : keys) {
    names_.get_cache().erase(key);
    if (key.name.empty()) pages_.activate_file(key.inode);
  }
}

void CacheInvalidator::revoke(std::vector<LeaseKey> keys, std::function<void(size_t)> done) {
  for (const LeaseKey& key : keys) names_.get_cache().erase(key);
  const TimePoint now = Clock::now();
  std::vector<std::pair<InodeId, RevocationHold>> inodes;
  std::vector<std::pair<LeaseKey, RevocationHold>> entries;
  std::vector<std::weak_ptr<RevokedEntry>> revoked_entries;
  std::vector<InodeId> idle_inodes;
  const auto idle_holds = std::make_shared<std::vector<RevocationHold>>();
  for (size_t index = 0; index < keys.size(); ++index) {
    LeaseKey& key = keys[index];
    RevocationHold key_hold(nullptr, [done, index](void*) { done(index); });
    // Each part has its own deadline, and holds the key until it completes.
    const auto hold_until = [&](TimePoint part_deadline) -> RevocationHold {
      return start_revocation(
          [whole = std::make_shared<RevocationHold>(key_hold)] { whole->reset(); }, part_deadline);
    };
    if (key == client::make_intent_key(key.inode)) {
      // The kernel's ACLs outlast the timeout of its attributes.
      expire_attributes(key.inode, hold_until(std::max(timeouts_.get_deadline({key.inode}),
                                                       now + kMaxKernelTimeout)));
      continue;
    }
    if (key == client::make_truncation_key(key.inode)) {
      if (pages_.find_open_file(key.inode)) {
        const TimePoint start_time =
            std::max(now, synchronizer_.get_kernel_inodes().get_truncation_deadline(key.inode));
        prepare_truncation(key.inode, hold_until(start_time + kMaxKernelTimeout));
      }
      continue;
    }
    if (auto task = late_replies_.revoke_key(key))
      tasks_.post([task = std::move(task), hold = hold_until(now + kMaxKernelTimeout)]() mutable {
        task();
      });
    const TimePoint deadline = timeouts_.get_deadline(key);
    const bool suggests_sharing = keys.size() < kMinEvictionBatchSize || deadline > now;
    // The reply to this mount's own transaction waits for the revocation, and the kernel's
    // invalidation for that reply.
    const bool is_own_change = key.origin_session != 0 && timeouts_.is_being_mutated(key);
    if (suggests_sharing && !key.name.empty() && !is_own_change) {
      timeouts_.mark_shared(key.inode);
    }
    if (key.name.empty()) {
      // The kernel caches ACLs with no timeout, so attributes are invalidated even after theirs.
      acl_expiry_.remove_inode(key.inode);
      inodes.emplace_back(key.inode, hold_until(std::max(deadline, now + kMaxKernelTimeout)));
      const auto file = pages_.find_open_file(key.inode);
      const auto hold_inode = [&] {
        const bool is_open_file = file && file->reader_count + file->writer_count > 0;
        return is_open_file ? key_hold : hold_until(now + kWalkRevocationTimeout);
      };
      if (timeouts_.revoke_inode(key.inode) || (file && !file->is_idle())) {
        pages_.activate_file(key.inode);
        refresh_files({key.inode}, hold_inode());
      } else if (file) {
        idle_inodes.push_back(key.inode);
        idle_holds->push_back(hold_inode());
      }
    } else if (deadline > now && is_own_change) {
      expire_entry(std::move(key));
    } else if (deadline > now) {
      const auto entry = std::make_shared<RevokedEntry>(key, key_hold);
      revoked_entries.push_back(entry);
      key_hold = entry;
      entries.emplace_back(std::move(key), hold_until(deadline));
    }
  }
  watch_revoked_entries(std::move(revoked_entries));
  if (!idle_inodes.empty()) idle_files_.revoke_files(std::move(idle_inodes), idle_holds);
  if (inodes.empty() && entries.empty()) return;
  // Attributes go first: that does not block, and an entry's invalidation may evict its inode.
  tasks_.post([this, inodes = std::move(inodes), entries = std::move(entries)]() mutable {
    for (auto& [inode, hold] : inodes) invalidate_attributes(inode, std::move(hold));
    for (auto& [key, hold] : entries) revoke_entry(key, std::move(hold));
  });
}

void CacheInvalidator::watch_revoked_entries(std::vector<std::weak_ptr<RevokedEntry>> entries) {
  if (entries.empty()) return;
  auto check_entries = [this, entries = std::move(entries)]() mutable {
    std::erase_if(entries, [&](const auto& weak_entry) {
      const auto entry = weak_entry.lock();
      if (entry && !timeouts_.is_being_mutated(entry->key)) return false;
      if (entry) block_walks(entry);
      return true;
    });
    watch_revoked_entries(std::move(entries));
  };
  timers_.post_after(kMutationPollInterval, [this, task = std::move(check_entries)]() mutable {
    tasks_.post(std::move(task));
  });
}

void CacheInvalidator::block_walks(const std::shared_ptr<RevokedEntry>& entry) {
  const std::shared_future<void> end = entry->end.get_future();
  std::vector<LeaseKey> records;
  for (const InodeId directory : timeouts_.list_related_directories(entry->key)) {
    timeouts_.add_walk_barrier(directory, end);
    records.push_back({directory});
  }
  const RevocationHold hold(nullptr, [weak_entry = std::weak_ptr(entry)](void*) {
    if (const auto blocked_entry = weak_entry.lock()) blocked_entry->hold.reset();
  });
  // This ends the attribute timeouts that the kernel has already.
  const auto holds = std::make_shared<std::vector<RevocationHold>>(records.size(), hold);
  revoke(std::move(records), [holds](size_t index) { (*holds)[index].reset(); });
}

void CacheInvalidator::revoke_entry(const LeaseKey& key, RevocationHold hold) {
  const InodeId granted_inode = timeouts_.get_granted_inode(key);
  if (granted_inode == 0) return notify_entry(key, FUSE_LL_EXPIRE_ONLY, std::move(hold));
  start_call();
  names_.fetch_entry(key, [this, key, granted_inode,
                           hold = std::move(hold)](const Result<InodeId>& inode) mutable {
    // The next lookup follows a directory that has moved.
    if (inode && *inode != granted_inode && nodes_.find_directory({key.inode, key.name}) == 0) {
      notify_entry(key, {}, std::move(hold));
    } else {
      // Unlike a removal, an expiry is undone by a reply that the kernel applies after it.
      timers_.post_after(timeouts_.get_delivery_deadline(key) - Clock::now(),
                         [this, key, hold = std::move(hold)]() mutable {
                           notify_entry(key, FUSE_LL_EXPIRE_ONLY, std::move(hold));
                         });
    }
    const std::lock_guard lock(mutex_);
    finish_call();
  });
}

void CacheInvalidator::start_call() {
  const std::lock_guard lock(mutex_);
  ++call_count_;
}

void CacheInvalidator::finish_call() {
  --call_count_;
  call_finished_.notify_all();
}

void CacheInvalidator::drop_pages(InodeId inode, RevocationHold hold) {
  if (const auto file = pages_.find_open_file(inode); !file || !file->has_pages()) return;
  tasks_.post([this, inode, hold = std::move(hold)] {
    pages_.drop_unlocked_pages(inode);
    pages_.drop_pages(inode);
  });
}

void CacheInvalidator::prepare_truncation(InodeId inode, RevocationHold hold) {
  tasks_.post([this, inode, hold = std::move(hold)] {
    synchronizer_.get_kernel_inodes().wait_for_truncation_return(inode);
    // The write-back of a dirty page could wait for this mount's own truncation.
    if (pages_.may_have_dirty_pages(inode)) return;
    drop_pages(inode, hold);
  });
}

void CacheInvalidator::drop_expiring_pages(const PageCache::CachedFile& file) {
  const InodeId inode = file.inode;
  post_check_task(inode, [this, inode] { pages_.drop_pages(inode); });
  std::unique_lock lock(mutex_);
  int& count = expiry_drop_counts_[inode];
  // A drop that waits for a dirty page would block a further one too.
  const bool has_fill = pages_.find_activity_age(inode, PageCache::Activity::kFill).has_value();
  if (count >= (has_fill ? kMaxExpiryDropCount : 1)) return;
  ++count;
  lock.unlock();
  tasks_.post([this, inode] {
    pages_.drop_unlocked_pages(inode);
    const std::lock_guard guard(mutex_);
    if (--expiry_drop_counts_[inode] == 0) expiry_drop_counts_.erase(inode);
  });
}

void CacheInvalidator::hide_expiring_size(const PageCache::CachedFile& file) {
  if (file.reader_count == 0 || file.writer_count > 0 || file.has_pages() ||
      file.lease_expiry > Clock::now() + kCheckInterval ||
      synchronizer_.is_size_hidden(file.inode)) {
    return;
  }
  post_check_task(file.inode, [this, file] {
    std::this_thread::sleep_for(file.lease_expiry - Clock::now());
    std::unique_lock lock(mutex_);
    // A shard that answers has only withheld the lease, and each refresh updates the size.
    if (Clock::now() - reply_times_[get_shard(file.inode)] < kRenewalMargin ||
        !refreshing_inodes_.contains(file.inode))
      return;
    lock.unlock();
    synchronizer_.hide_size(file.inode);
  });
}

void CacheInvalidator::revoke_shard(ShardId shard, std::function<void()> done) {
  // The shard's leases report no remaining time now, so the mount's cache serves nothing of it.
  const RevocationHold hold(nullptr, [done = std::move(done)](void*) { done(); });
  timers_.post_after(timeouts_.get_latest_deadline() - Clock::now(), [hold] {});
  // A new leader knows of no lease, and acknowledges changes once this revocation is complete.
  std::vector<InodeId> batch;
  for (const InodeId inode : drop_kernel_caches(shard, hold)) {
    batch.push_back(inode);
    if (batch.size() == kMaxRefreshBatchSize) refresh_files(std::exchange(batch, {}), hold);
  }
  if (!batch.empty()) refresh_files(std::move(batch), hold);
}

void CacheInvalidator::handle_lapse(ShardId shard) {
  // The renewal brings the revocations of the files that have changed, so none needs a request.
  drop_kernel_caches(shard, nullptr);
}

std::vector<InodeId> CacheInvalidator::drop_kernel_caches(ShardId shard,
                                                          const RevocationHold& hold) {
  idle_files_.revoke_shard(shard, hold);
  if (auto task = late_replies_.revoke_shard(shard))
    tasks_.post([task = std::move(task), hold]() mutable { task(); });
  acl_expiry_.expire_shard(
      shard, start_revocation([whole = std::make_shared<RevocationHold>(hold)] { whole->reset(); },
                              Clock::now() + kMaxKernelTimeout));
  std::vector<InodeId> inodes;
  for (const auto& file : pages_.list_active_files()) {
    if (get_shard(file.inode) != shard) continue;
    // Pages that may be pinned stay until the refresh finds a change, or their lease runs out.
    if (file.has_pages() &&
        (!file.may_have_dirty_pages() || file.lease_expiry < Clock::now() + kLapseMargin)) {
      drop_pages(file.inode, hold);
    }
    inodes.push_back(file.inode);
  }
  return inodes;
}

void CacheInvalidator::notify_entry(LeaseKey key, fuse_expire_flags flags, RevocationHold hold) {
  const InodeId directory = key.inode;
  entry_notifier_.post_notification(directory,
                                    [this, key = std::move(key), flags, hold = std::move(hold)] {
                                      late_replies_.notify_entry(key, flags);
                                    });
}

void CacheInvalidator::update_other_nodes(NodeId node, const std::string& name) {
  const TimePoint now = Clock::now();
  const TimePoint last_deadline =
      std::min(nodes_.get_activation_time(node), now) + kMaxKernelTimeout + kKernelTimeoutSlack;
  if (last_deadline <= now) return;
  const InodeId inode = nodes_.get_inode(node);
  pages_.invalidate_attributes(inode);
  std::this_thread::sleep_until(std::min(last_deadline, timeouts_.get_deadline({inode, name})));
}

void CacheInvalidator::invalidate_attributes(InodeId inode, RevocationHold hold) {
  const auto invalidate = [this, inode, hold] {
    return synchronizer_.invalidate_attributes(inode);
  };
  if (invalidate() || hold.use_count() == 0) return;
  // The kernel evicted the inode, or has yet to instantiate it from a recent reply.
  const Duration delay = timeouts_.get_delivery_deadline({inode}) - Clock::now();
  if (delay > 0s) timers_.post_after(delay, [this, invalidate] { tasks_.post(invalidate); });
}

void CacheInvalidator::expire_attributes(InodeId inode, RevocationHold hold) {
  // The kernel ignores a reply that overlaps the invalidation, and then checks its old mode.
  timers_.post_after(
      timeouts_.get_delivery_deadline({inode}) - Clock::now(),
      [this, inode, hold = std::move(hold)] {
        tasks_.post([this, inode, hold] { synchronizer_.invalidate_attributes(inode); });
      });
}

void CacheInvalidator::refresh_files(std::vector<InodeId> inodes, RevocationHold hold,
                                     int attempt) {
  start_call();
  const auto revokes_file = [this, inode = inodes[0],
                             is_single = inodes.size() == 1 && hold.use_count() > 0] {
    return is_single && pages_.find_open_file(inode);
  };
  const Duration timeout = revokes_file() ? kRevocationRefreshTimeout : client::kCacheLeaseDuration;
  auto handle_reply = [this, inodes, hold, attempt,
                       revokes_file](const Result<pb::GetInodesReply>& result) mutable {
    const pb::GetInodesReply& reply = result ? *result : pb::GetInodesReply::default_instance();
    std::vector<InodeId> unleased_inodes;
    if (!result && result.error().code == ErrorCode::kTimeout && revokes_file())
      unleased_inodes = inodes;
    for (const pb::Inode& record : reply.inodes()) {
      if (const auto cached = names_.get_cache().find_inode(record.id())) {
        pages_.extend_lease(*cached->record, cached->remaining);
      } else if (!names_.has_grant(record.id(), kRenewalMargin)) {
        unleased_inodes.push_back(record.id());
      }
    }
    const int max_attempt_count =
        revokes_file() ? kMaxRevocationAttempts : client::NamespaceClient::kMaxLeaseAttempts;
    if (!unleased_inodes.empty() && attempt < max_attempt_count && !stop_token_.stop_requested()) {
      retry_refresh(std::move(unleased_inodes), hold, attempt + 1);
    }
    // A thread wake-up for each file of a batch would delay this I/O thread's heartbeats.
    if (inodes.size() == 1) {
      synchronize_files(inodes, reply, hold);
    } else {
      tasks_.post([this, inodes, reply, hold] { synchronize_files(inodes, reply, hold); });
    }
    hold.reset();
    const std::lock_guard lock(mutex_);
    if (result) reply_times_[get_shard(inodes[0])] = Clock::now();
    finish_call();
  };
  names_.lease_inodes(inodes, timeout, refresh_cancellation_.get_token(), std::move(handle_reply));
}

void CacheInvalidator::retry_refresh(std::vector<InodeId> inodes, RevocationHold hold,
                                     int attempt) {
  const InodeId inode = inodes.front();
  if (inodes.size() == 1 && hold.use_count() > 0 && attempt <= kMaxSharedAttempt) {
    std::unique_lock lock(mutex_);
    const auto [entry, is_first] = retry_holds_.try_emplace(inode);
    // An older series that joined a younger one would never run out of attempts.
    if (is_first || attempt == 2) {
      entry->second.push_back(std::move(hold));
      lock.unlock();
      if (is_first) schedule_file_retry(inode, attempt);
      return;
    }
  }
  // No reply can give a valid lease now, and check_open_files asks again.
  if (hold.use_count() == 0 && meta_.awaits_renewal(get_shard(inode))) return;
  start_call();
  timers_.post_after(draw_retry_delay(attempt),
                     [this, inodes = std::move(inodes), hold = std::move(hold), attempt]() mutable {
                       refresh_files(std::move(inodes), std::exchange(hold, nullptr), attempt);
                       const std::lock_guard lock(mutex_);
                       finish_call();
                     });
}

void CacheInvalidator::schedule_file_retry(InodeId inode, int attempt) {
  start_call();
  timers_.post_after(draw_retry_delay(attempt), [this, inode, attempt] {
    std::unique_lock lock(mutex_);
    RevocationHold hold = std::make_shared<std::vector<RevocationHold>>(
        std::move(retry_holds_.extract(inode).mapped()));
    lock.unlock();
    if (const auto cached = names_.get_cache().find_inode(inode)) {
      // A renewal has made an earlier attempt's grant valid.
      pages_.extend_lease(*cached->record, cached->remaining);
      page_revocations_.post_record(*cached->record, std::move(hold));
    } else {
      refresh_files({inode}, std::move(hold), attempt);
    }
    lock.lock();
    finish_call();
  });
}

void CacheInvalidator::synchronize_files(const std::vector<InodeId>& inodes,
                                         const pb::GetInodesReply& reply,
                                         const RevocationHold& hold) {
  absl::flat_hash_set<InodeId> missing_inodes(inodes.begin(), inodes.end());
  for (const pb::Inode& record : reply.inodes()) {
    missing_inodes.erase(record.id());
    if (inodes.size() > 1 && synchronizer_.is_synchronized(record)) continue;
    page_revocations_.post_record(record, hold);
  }
  for (const InodeId inode : missing_inodes) drop_pages(inode, hold);
  const std::lock_guard lock(mutex_);
  for (const InodeId inode : inodes) refreshing_inodes_.erase(inode);
}

void CacheInvalidator::check_open_files() {
  idle_files_.tick();
  acl_expiry_.tick();
  late_replies_.tick();
  absl::flat_hash_map<ShardId, std::vector<InodeId>> renewals;
  RenewalDelays delays;
  for (const auto& file : pages_.list_active_files()) {
    const auto cached = names_.get_cache().find_inode(file.inode);
    const Duration remaining = cached ? cached->remaining : 0s;
    if (cached && file.reader_count > 0) pages_.extend_lease(*cached->record, remaining);
    if (remaining < kLapseMargin) hide_expiring_size(file);
    // The record is also absent during a revocation, and just after this mount's own change.
    if (file.has_pages() &&
        (cached ? remaining : file.lease_expiry - Clock::now()) < kLapseMargin) {
      drop_expiring_pages(file);
    } else if (cached && !pages_.find_activity_age(file.inode, PageCache::Activity::kResize) &&
               !synchronizer_.is_synchronized(*cached->record)) {
      post_check_task(file.inode, [this, record = cached->record] {
        synchronizer_.synchronize_inode(*record, stop_token_);
      });
    }
    if (remaining >= kRenewalMargin || !is_renewal_due(file, delays)) continue;
    std::unique_lock lock(mutex_);
    if (refreshing_inodes_.size() >= kMaxRefreshingCount ||
        !refreshing_inodes_.insert(file.inode).second)
      continue;
    lock.unlock();
    auto& batch = renewals[get_shard(file.inode)];
    batch.push_back(file.inode);
    if (batch.size() == kMaxRefreshBatchSize) refresh_files(std::exchange(batch, {}), nullptr);
  }
  renewal_delays_ = std::move(delays);
  for (auto& [shard, batch] : renewals) {
    if (!batch.empty()) refresh_files(std::move(batch), nullptr);
  }
}

bool CacheInvalidator::is_renewal_due(const PageCache::CachedFile& file,
                                      RenewalDelays& delays) const {
  // hide_expiring_size relies on the replies for a file with only read-only handles.
  const bool may_hide_size = file.reader_count > 0 && file.writer_count == 0;
  if (may_hide_size) return true;
  if (names_.has_grant(file.inode, kRenewalMargin)) return false;
  if (!meta_.awaits_renewal(get_shard(file.inode))) return true;
  const auto previous = renewal_delays_.find(file.inode);
  RenewalDelay& delay = delays[file.inode];
  if (previous != renewal_delays_.end()) delay = previous->second;
  if (Clock::now() < delay.due_time) return false;
  delay.interval = std::clamp(4 * delay.interval, kCheckInterval, kMaxRenewalDelay);
  delay.due_time = Clock::now() + add_jitter(delay.interval);
  return true;
}

void CacheInvalidator::post_check_task(InodeId inode, TaskPool::Task task) {
  std::unique_lock lock(mutex_);
  if (!checked_inodes_.insert(inode).second) return;
  lock.unlock();
  tasks_.post([this, inode, task = std::move(task)]() mutable {
    task();
    const std::lock_guard guard(mutex_);
    checked_inodes_.erase(inode);
  });
}

}  // namespace exnode::mount
