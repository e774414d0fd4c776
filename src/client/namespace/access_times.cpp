#include "client/namespace/access_times.h"

#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include "common/hash_tables.h"
#include "exnode/file_ages.h"

namespace exnode::client {
namespace {

constexpr Duration kSaveInterval = 500ms;
constexpr Duration kFinalSaveTimeout = 500ms;
constexpr int64_t kRelatimeIntervalNs = std::chrono::nanoseconds(24h).count();
constexpr size_t kMaxPendingUpdates = size_t{1} << 18;
constexpr int kMaxBatchSize = 256;
constexpr size_t kMaxSaveThreadCount = 256;

}  // namespace

AccessTimes::AccessTimes(NamespaceClient& names, const MetaClient& meta)
    : names_(names),
      meta_(meta),
      saves_(kMaxSaveThreadCount, "access-times"),
      thread_([this](std::stop_token stop_token) { run(stop_token); }) {}

AccessTimes::~AccessTimes() {
  std::unique_lock lock(mutex_);
  is_closing_ = true;
  changed_.notify_all();
  changed_.wait_for(lock, kFinalSaveTimeout, [&] { return updates_.empty(); });
}

void AccessTimes::record_access(const pb::Inode& inode) {
  const int64_t now_ns = get_wall_time_ns();
  const int64_t change_time_ns = std::max(inode.mtime_ns(), inode.ctime_ns());
  int64_t interval_ns = rule_interval_ns_;
  if (interval_ns == 0 || interval_ns > kRelatimeIntervalNs || !S_ISREG(inode.mode()))
    interval_ns = kRelatimeIntervalNs;
  if (inode.atime_ns() >= now_ns) {
    // The atime stays, so only rules need the update.
    if (!is_used_by_rules() || !S_ISREG(inode.mode()) ||
        get_access_time_ns(inode, now_ns) > now_ns - interval_ns)
      return;
  } else if (inode.atime_ns() > change_time_ns && inode.atime_ns() > now_ns - interval_ns) {
    return;
  }
  const std::lock_guard lock(mutex_);
  if (updates_.size() >= kMaxPendingUpdates) return;
  const auto [entry, is_new] = updates_.try_emplace(inode.id(), Update{now_ns});
  if (!is_new && entry->second.atime_ns <= change_time_ns) entry->second.atime_ns = now_ns;
  entry->second.seen_version = std::max(entry->second.seen_version, inode.version());
  has_updates_ = true;
}

void AccessTimes::add_handle(InodeId inode, bool updates_atime) {
  const std::lock_guard lock(mutex_);
  HandleCounts& file = open_files_[inode];
  ++file.handle_count;
  if (updates_atime) ++file.updating_handle_count;
}

void AccessTimes::remove_handle(InodeId inode, bool updates_atime) {
  const std::lock_guard lock(mutex_);
  HandleCounts& file = open_files_.at(inode);
  if (updates_atime) --file.updating_handle_count;
  if (--file.handle_count == 0) open_files_.erase(inode);
  shrink_sparse_table(open_files_);
}

void AccessTimes::record_page_fill(InodeId inode) {
  const std::lock_guard lock(mutex_);
  open_files_.at(inode).has_pages = true;
}

void AccessTimes::record_page_reads() {
  const Duration interval(std::min<int64_t>(rule_interval_ns_, kRelatimeIntervalNs));
  if (!is_used_by_rules() || Clock::now() < page_read_time_ + interval) return;
  page_read_time_ = Clock::now();
  for (const auto& [inode, file] : open_files_) {
    if (!file.has_pages || file.updating_handle_count == 0) continue;
    // The access follows any explicit time that the file has now.
    updates_.try_emplace(inode, Update{get_wall_time_ns(), UINT64_MAX});
    has_updates_ = true;
  }
}

void AccessTimes::overlay_attributes(pb::Inode& inode) {
  if (!has_updates_) return;
  const std::lock_guard lock(mutex_);
  const auto entry = updates_.find(inode.id());
  if (entry != updates_.end() && entry->second.seen_version >= inode.explicit_atime_version())
    inode.set_atime_ns(std::max(inode.atime_ns(), entry->second.atime_ns));
}

Status AccessTimes::cancel_update(InodeId inode, std::stop_token stop_token) {
  std::unique_lock lock(mutex_);
  const bool is_idle = changed_.wait(lock, stop_token, [&] {
    const auto entry = updates_.find(inode);
    return entry == updates_.end() || !entry->second.is_in_flight;
  });
  if (!is_idle) return make_error(ErrorCode::kCancelled, "interrupted");
  updates_.erase(inode);
  return {};
}

void AccessTimes::run(std::stop_token stop_token) {
  std::unique_lock lock(mutex_);
  while (!stop_token.stop_requested()) {
    rule_interval_ns_ = meta_.get_cluster()->get_map().rule_set().atime_interval_ns();
    changed_.wait_for(lock, stop_token, kSaveInterval,
                      [&] { return is_closing_ && !updates_.empty() && saving_shards_.empty(); });
    record_page_reads();
    start_saves(stop_token);
  }
}

void AccessTimes::start_saves(const std::stop_token& stop_token) {
  absl::flat_hash_map<ShardId, std::vector<InodeId>> shard_inodes;
  for (const auto& [inode, update] : updates_) {
    if (!saving_shards_.contains(get_shard(inode))) shard_inodes[get_shard(inode)].push_back(inode);
  }
  for (auto& [shard, inodes] : shard_inodes) {
    std::ranges::sort(inodes);
    saving_shards_.insert(shard);
    saves_.post([this, shard, inodes = std::move(inodes), stop_token] {
      save_updates(shard, inodes, stop_token);
    });
  }
}

void AccessTimes::save_updates(ShardId shard, const std::vector<InodeId>& inodes,
                               const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  for (auto next = inodes.begin(); next != inodes.end();) {
    pb::UpdateAccessTimesRequest request;
    for (; next != inodes.end(); ++next) {
      if (request.inodes_size() == kMaxBatchSize) break;
      const auto entry = updates_.find(*next);
      if (entry == updates_.end()) continue;
      entry->second.is_in_flight = true;
      request.add_inodes(*next);
      request.add_atime_ns(entry->second.atime_ns);
      request.add_seen_versions(entry->second.seen_version);
    }
    if (request.inodes().empty()) continue;

    lock.unlock();
    const Status status = names_.update_access_times(request, stop_token);
    if (!status) spdlog::debug("cannot save access times on shard {}: {}", shard, status.error());
    lock.lock();
    for (int index = 0; index < request.inodes_size(); ++index) {
      Update& update = updates_[request.inodes(index)];
      update.is_in_flight = false;
      if (update.atime_ns == request.atime_ns(index)) updates_.erase(request.inodes(index));
    }
    has_updates_ = !updates_.empty();
    changed_.notify_all();
  }
  saving_shards_.erase(shard);
  changed_.notify_all();
}

}  // namespace exnode::client
