#include "mount/cache/idle_files.h"

#include "common/metrics.h"
#include "protocol/operations/inode_watch.h"

namespace exnode::mount {
namespace {

/// So many files are checked in a few milliseconds, and leased again well within a lease period.
constexpr size_t kMaxActiveCount = 4096;
/// A sweep pauses above this count, until the files that it has activated are up to date.
constexpr size_t kMaxSweepActiveCount = 4 * kMaxActiveCount;
/// Outlasts the replies that were in flight when a file was activated.
constexpr Duration kMinActiveTime = 300ms;
constexpr Duration kMinRequestInterval = 400ms;
constexpr Duration kCallTimeout = client::kCacheLeaseDuration;
constexpr size_t kBatchSize = 512;

/// Removes and returns the last kBatchSize of `inodes`.
std::vector<InodeId> take_batch(std::vector<InodeId>& inodes) {
  const auto first = inodes.end() - static_cast<ptrdiff_t>(std::min(inodes.size(), kBatchSize));
  std::vector<InodeId> batch(first, inodes.end());
  inodes.erase(first, inodes.end());
  return batch;
}

}  // namespace

IdleFiles::IdleFiles(client::MetaClient& meta, client::MetadataCache& cache, PageCache& pages,
                     InodeSynchronizer& synchronizer, Duration lapse_margin, Actions actions)
    : meta_(meta),
      cache_(cache),
      pages_(pages),
      synchronizer_(synchronizer),
      lapse_margin_(lapse_margin),
      actions_(std::move(actions)) {}

void IdleFiles::tick() {
  if (has_queued_tick_.exchange(true)) return;
  strand_->post([this] {
    update_watches();
    has_queued_tick_ = false;
  });
}

void IdleFiles::revoke_files(std::vector<InodeId> inodes, Hold hold) {
  strand_->post([this, inodes = std::move(inodes), hold = std::move(hold)]() mutable {
    while (!inodes.empty()) verify_files(take_batch(inodes), hold);
  });
}

void IdleFiles::revoke_shard(ShardId shard, Hold hold) {
  strand_->post([this, shard, hold = std::move(hold)] {
    if (!watches_.contains(shard)) return;
    handle_lapse(shard, hold);
    request_watch(shard, /*has_candidates=*/false, hold);
  });
}

void IdleFiles::update_watches() {
  static auto& active_gauge =
      get_gauge("exnode_mount_active_files", "Open files that have a cache lease of their own.");
  const auto active_files = pages_.list_active_files();
  active_count_ = active_files.size();
  active_gauge.Set(static_cast<double>(active_count_));
  std::map<ShardId, std::vector<InodeId>> candidates;
  for (const auto& [shard, watch] : watches_) candidates.try_emplace(shard);
  if (active_count_ > kMaxActiveCount) {
    for (const auto& file : active_files) candidates[get_shard(file.inode)].push_back(file.inode);
  }
  for (const auto& [shard, inodes] : candidates) update_watch(shard, inodes);
}

void IdleFiles::update_watch(ShardId shard, const std::vector<InodeId>& candidates) {
  Watch& watch = watches_[shard];
  if (meta_.get_remaining(watch.lease) < lapse_margin_) handle_lapse(shard, nullptr);
  continue_sweep(shard);
  const bool is_sufficient = watch.is_granted && deactivate_files(watch, candidates) &&
                             watch.lease.expiry - Clock::now() > client::kMaxGrantAge / 2;
  if (!is_sufficient && Clock::now() >= watch.next_request_time) {
    request_watch(shard, !candidates.empty(), nullptr);
  }
}

bool IdleFiles::deactivate_files(const Watch& watch, const std::vector<InodeId>& candidates) {
  const TimePoint activation_limit = Clock::now() - kMinActiveTime;
  bool covers_all = true;
  std::vector<InodeId> unleased_inodes;
  for (const InodeId inode : candidates) {
    if (!watch.ranges.contains(inode)) {
      covers_all = false;
      continue;
    }
    const auto cached = cache_.find_inode(inode);
    if (cached && !synchronizer_.is_synchronized(*cached->record)) continue;
    if (pages_.deactivate_file(inode, activation_limit) && !cached)
      unleased_inodes.push_back(inode);
  }
  while (!unleased_inodes.empty()) verify_files(take_batch(unleased_inodes), nullptr);
  return covers_all;
}

void IdleFiles::request_watch(ShardId shard, bool has_candidates, Hold hold) {
  std::vector<InodeId> inodes;
  bool has_idle_files = false;
  for (const auto& file : pages_.list_open_files(shard)) {
    inodes.push_back(file.inode);
    has_idle_files |= file.is_idle();
  }
  if (!has_idle_files && !has_candidates) {
    watches_.erase(shard);
    return;
  }
  Watch& watch = watches_.at(shard);
  watch.ranges = client::InodeRanges(std::move(inodes));
  watch.sequence = ++last_sequence_;
  watch.is_granted = false;
  watch.next_request_time = TimePoint::max();
  pb::InodeWatch request = watch.ranges.encode();
  request.set_sequence(watch.sequence);
  request.set_is_resumed(has_idle_files);

  auto receipt = std::make_shared<std::unique_ptr<client::LeaseReceipt>>();
  auto handle_reply = [this, shard, request, receipt, hold = std::move(hold)] {
    const auto entry = watches_.find(shard);
    if (entry == watches_.end() || entry->second.sequence != request.sequence()) return;
    Watch& answered_watch = entry->second;
    answered_watch.next_request_time = Clock::now() + kMinRequestInterval;
    const auto lease = (*receipt)->accept(client::make_watch_key(request));
    if (!lease) return;
    answered_watch.lease = *lease;
    answered_watch.is_granted = answered_watch.is_continuous = true;
  };
  meta_.call_async(op::kWatchInodes, shard, request,
                   {.timeout = kCallTimeout, .receipt = receipt.get(), .requires_leases = true},
                   [strand = strand_, handle_reply = std::move(handle_reply)](const auto&) mutable {
                     strand->post(std::move(handle_reply));
                   });
}

void IdleFiles::handle_lapse(ShardId shard, const Hold& hold) {
  Watch& watch = watches_.at(shard);
  watch.is_granted = false;
  if (!std::exchange(watch.is_continuous, false)) return;
  watch.needs_sweep = true;
  for (const auto& file : pages_.list_open_files(shard)) {
    if (file.is_idle() && file.has_pages()) actions_.drop_pages(file.inode, hold);
  }
}

void IdleFiles::continue_sweep(ShardId shard) {
  Watch& watch = watches_.at(shard);
  if (!watch.is_continuous || watch.has_sweep_call || active_count_ > kMaxSweepActiveCount) return;
  // A sweep is never restarted, so that repeated lapses cannot keep it from its last files.
  if (watch.unswept_inodes.empty() && std::exchange(watch.needs_sweep, false)) {
    for (const auto& file : pages_.list_open_files(shard)) {
      if (file.is_idle()) watch.unswept_inodes.push_back(file.inode);
    }
    std::ranges::sort(watch.unswept_inodes);
  }
  if (watch.unswept_inodes.empty()) return;
  watch.has_sweep_call = true;
  verify_files(take_batch(watch.unswept_inodes), nullptr, [this, shard] {
    if (!watches_.contains(shard)) return;
    watches_.at(shard).has_sweep_call = false;
    continue_sweep(shard);
  });
}

void IdleFiles::verify_files(std::vector<InodeId> inodes, Hold hold, TaskPool::Task done) {
  pb::GetInodesRequest request;
  request.mutable_inodes()->Add(inodes.begin(), inodes.end());
  auto handle_reply = [this, inodes = std::move(inodes), hold = std::move(hold),
                       done = std::move(done)](const Result<pb::GetInodesReply>& reply) mutable {
    compare_files(inodes, reply, hold);
    done();
  };
  meta_.call_async(op::kGetInodes, get_shard(request.inodes(0)), request, {.timeout = kCallTimeout},
                   [strand = strand_, handle_reply = std::move(handle_reply)](
                       Result<pb::GetInodesReply> reply) mutable {
                     strand->post(std::bind_front(std::move(handle_reply), std::move(reply)));
                   });
}

void IdleFiles::compare_files(const std::vector<InodeId>& inodes,
                              const Result<pb::GetInodesReply>& reply, const Hold& hold) {
  absl::flat_hash_set<InodeId> missing_inodes(inodes.begin(), inodes.end());
  std::vector<InodeId> outdated_inodes;
  if (reply) {
    for (const pb::Inode& record : reply->inodes()) {
      missing_inodes.erase(record.id());
      if (!synchronizer_.is_synchronized(record)) outdated_inodes.push_back(record.id());
    }
  } else {
    outdated_inodes = inodes;
  }
  for (const InodeId inode : missing_inodes) actions_.drop_pages(inode, hold);
  for (const InodeId inode : outdated_inodes) pages_.activate_file(inode);
  active_count_ += outdated_inodes.size();
  if (!outdated_inodes.empty()) actions_.refresh_files(std::move(outdated_inodes), hold);
}

}  // namespace exnode::mount
