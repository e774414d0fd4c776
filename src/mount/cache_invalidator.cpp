#include "mount/cache_invalidator.h"

namespace exnode::mount {
namespace {

constexpr size_t kMaxInvalidationThreads = 128;
constexpr Duration kCheckInterval = 100ms;
/// A reader's lease is renewed once less than this remains.
constexpr Duration kRenewalMargin = 500ms;
/// Pages have no timeout; the shard stops waiting for a holder after about this long anyway.
constexpr Duration kPageRevocationTimeout = client::kCacheLeaseDuration;
constexpr size_t kMaxRefreshBatchSize = 256;

}  // namespace

CacheInvalidator::CacheInvalidator(fuse_session* session, client::NamespaceClient& names,
                                   client::FileIo& file_io, KernelTimeouts& timeouts,
                                   PageCache& pages, rpc::Runtime& timers)
    : session_(session),
      names_(names),
      file_io_(file_io),
      timeouts_(timeouts),
      pages_(pages),
      timers_(timers),
      tasks_(kMaxInvalidationThreads),
      check_timer_(timers.start_periodic_timer(kCheckInterval, [this] { check_open_files(); })) {}

void CacheInvalidator::stop() {
  check_timer_.cancel();
  tasks_.stop();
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
  for (const LeaseKey& key : keys) names_.get_cache().erase(key);
}

void CacheInvalidator::revoke(std::vector<LeaseKey> keys, std::function<void()> done) {
  forget(keys);
  const auto all_keys = RevocationHold(nullptr, [done = std::move(done)](void*) { done(); });
  const TimePoint now = Clock::now();
  for (LeaseKey& key : keys) {
    const TimePoint deadline = timeouts_.get_deadline(key);
    // Each part has its own deadline, and holds the whole until it completes.
    const auto hold_until = [&](TimePoint part_deadline) {
      return start_revocation(
          [whole = std::make_shared<RevocationHold>(all_keys)] { whole->reset(); }, part_deadline);
    };
    if (!key.name.empty()) {
      if (deadline <= now) continue;
      if (timeouts_.is_being_mutated(key)) {
        expire_entry(std::move(key));
        continue;
      }
      tasks_.post([this, key = std::move(key), hold = hold_until(deadline)] {
        fuse_lowlevel_notify_inval_entry(session_, key.inode, key.name.c_str(), key.name.size());
      });
      continue;
    }
    // The kernel caches ACLs with no timeout, so attributes are invalidated even after theirs.
    invalidate_attributes(key.inode, deadline > now ? hold_until(deadline) : nullptr);
    const auto file = pages_.find_open_file(key.inode);
    if (!file || !(file->has_reader || file->has_pages)) continue;
    RevocationHold hold = hold_until(now + kPageRevocationTimeout);
    if (file->has_reader) {
      refresh_files({key.inode}, std::move(hold));
    } else {
      tasks_.post([this, inode = key.inode, hold = std::move(hold)] { pages_.drop_pages(inode); });
    }
  }
}

void CacheInvalidator::revoke_shard(ShardId shard, std::function<void()> done) {
  // The shard's leases report no remaining time now, so the mount's cache serves nothing of it.
  const RevocationHold hold =
      start_revocation(std::move(done), Clock::now() + kPageRevocationTimeout);
  timers_.post_after(timeouts_.get_latest_deadline() - Clock::now(), [hold] {});
  for (const auto& file : pages_.list_open_files()) {
    if (!file.has_pages || get_shard(file.inode) != shard) continue;
    tasks_.post([this, inode = file.inode, hold] { pages_.drop_pages(inode); });
  }
}

void CacheInvalidator::expire_entry(LeaseKey key) {
  tasks_.post([this, key = std::move(key)] {
    fuse_lowlevel_notify_expire_entry(session_, key.inode, key.name.c_str(), key.name.size(),
                                      FUSE_LL_EXPIRE_ONLY);
  });
}

void CacheInvalidator::invalidate_attributes(InodeId inode, RevocationHold hold) {
  tasks_.post([this, inode, hold = std::move(hold)] {
    if (fuse_lowlevel_notify_inval_inode(session_, inode, -1, 0) == 0) return;
    // The kernel may not have instantiated the inode from a reply yet, so the timeout must pass.
    const Duration remaining = timeouts_.get_deadline({inode}) - Clock::now();
    if (remaining > 0s) timers_.post_after(remaining, [hold] {});
  });
}

void CacheInvalidator::refresh_files(std::vector<InodeId> inodes, RevocationHold hold) {
  {
    const std::lock_guard lock(mutex_);
    ++call_count_;
  }
  names_.lease_inodes(inodes, [this, inodes, hold](const pb::GetInodesReply& reply) mutable {
    absl::flat_hash_set<InodeId> missing_inodes(inodes.begin(), inodes.end());
    for (const pb::Inode& record : reply.inodes()) {
      missing_inodes.erase(record.id());
      tasks_.post([this, record, hold] { synchronize_file(record); });
    }
    for (const InodeId inode : missing_inodes) {
      tasks_.post([this, inode, hold] { pages_.drop_pages(inode); });
    }
    hold.reset();
    const std::lock_guard lock(mutex_);
    for (const InodeId inode : inodes) refreshing_inodes_.erase(inode);
    --call_count_;
    call_finished_.notify_all();
  });
}

void CacheInvalidator::synchronize_file(pb::Inode record) {
  const auto file = pages_.find_open_file(record.id());
  if (!file || file->data_version >= record.data_version()) return;
  pb::Inode local_record = record;
  file_io_.overlay_attributes(local_record);
  pages_.extend_file(record.id(), local_record.size());
  pages_.validate_pages(record);
}

void CacheInvalidator::check_open_files() {
  absl::flat_hash_map<ShardId, std::vector<InodeId>> renewals;
  for (const auto& file : pages_.list_open_files()) {
    if (!file.has_pages && !file.has_reader) continue;
    const auto cached = names_.get_cache().find_inode(file.inode);
    const Duration remaining = cached ? cached->remaining : 0s;
    const bool is_outdated = cached && file.data_version < cached->record->data_version();
    if (file.has_pages && (remaining < 2 * kCheckInterval || is_outdated)) {
      post_check_task(file.inode, [this, inode = file.inode, cached, is_outdated] {
        is_outdated ? pages_.validate_pages(*cached->record) : pages_.drop_pages(inode);
      });
    }
    if (!file.has_reader || remaining >= kRenewalMargin) continue;
    std::unique_lock lock(mutex_);
    if (!refreshing_inodes_.insert(file.inode).second) continue;
    lock.unlock();
    auto& batch = renewals[get_shard(file.inode)];
    batch.push_back(file.inode);
    if (batch.size() == kMaxRefreshBatchSize) refresh_files(std::exchange(batch, {}), nullptr);
  }
  for (auto& [shard, batch] : renewals) {
    if (!batch.empty()) refresh_files(std::move(batch), nullptr);
  }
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
