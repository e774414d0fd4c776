#include "depot/append_executor.h"

#include <algorithm>

namespace exnode::depot {
namespace {

/// A seek then takes a tenth of the disk's time; journal/device-priority.md compares sizes.
constexpr uint32_t kMergedSize = 16 * kMiB;
/// A sync waits this long for others, if the disk has appends to write meanwhile.
constexpr Duration kMaxSyncDelay = 400ms;

constexpr std::array<CacheMode, pb::Priority_ARRAYSIZE> kLargeAppendModes{
    CacheMode::kStream, CacheMode::kRepair, CacheMode::kBackground};

/// The checksums of two appends concatenate only at the end of a block.
bool can_merge(const Append& previous, const Append& next) {
  const uint64_t end = previous.request.offset() + previous.payload.size();
  return !previous.request.sync() && next.request.offset() == end && end % kBlockSize == 0 &&
         next.request.priority() == previous.request.priority() &&
         next.request.reserve_access() == previous.request.reserve_access();
}

bool is_repair(const std::shared_ptr<Append>& append) {
  return append->request.priority() == pb::PRIORITY_REPAIR;
}

BackgroundClass get_class(bool is_repair) {
  return is_repair ? BackgroundClass::kRepair : BackgroundClass::kMigration;
}

}  // namespace

uint32_t AppendExecutor::get_preferred_window() const {
  const bool is_limited = is_throttled_ || device_.get_config().fixed_bandwidth != 0;
  return device_.is_seeking() && !is_limited ? kMergedSize : 0;
}

std::shared_ptr<Append> AppendExecutor::add_append(Append append) {
  auto result = std::make_shared<Append>(std::move(append));
  if (result->request.priority() == pb::PRIORITY_FOREGROUND) return result;
  const std::lock_guard lock(mutex_);
  queues_[result->request.allocation()].push_back(result);
  ++unwritten_count_;
  return result;
}

void AppendExecutor::execute_append(const std::shared_ptr<Append>& append, TimePoint transfer_end) {
  if (append->is_merged) return;
  // The store forbids an append during a sync of its allocation.
  if (has_deferred_sync(append->request.allocation())) run_deferred_syncs();
  if (append->request.priority() == pb::PRIORITY_FOREGROUND) {
    return execute_foreground_append(append, transfer_end);
  }
  execute_background_append(append, transfer_end);
}

void AppendExecutor::execute_foreground_append(const std::shared_ptr<Append>& append,
                                               TimePoint transfer_end) {
  const bool is_large = append->payload.size() > kMaxJournaledSize;
  if (is_large || append->request.sync()) {
    append->complete =
        [this, complete = std::move(append->complete),
         request = device_.start_request(is_large ? RequestClass::kLarge : RequestClass::kSmall)](
            TimePoint end_time, Status status) mutable {
          complete(end_time, std::move(status));
          device_.finish_request(request);
        };
  }
  const Status status = write_appends({append});
  if (!status || !append->request.sync()) return append->complete(transfer_end, status);
  add_sync_record(store_.sync_file(append->request.allocation()), append, transfer_end);
}

void AppendExecutor::execute_background_append(const std::shared_ptr<Append>& append,
                                               TimePoint transfer_end) {
  const size_t window = get_preferred_window();
  const AppendList appends = take_merged_appends(append, window);
  const Status status = write_appends(appends);
  const bool needs_sync = status && appends.back()->request.sync();
  for (const auto& merged : std::span(appends).first(appends.size() - (needs_sync ? 1 : 0))) {
    merged->complete(transfer_end, status);
  }
  if (needs_sync && window == 0) {
    device_.run_steps(get_class(is_repair(append)), [&] {
      add_sync_record(store_.sync_file(append->request.allocation()), append, transfer_end);
      return false;
    });
  }
  std::unique_lock lock(mutex_);
  const TimePoint now = Clock::now();
  if (needs_sync && window != 0) {
    deferred_syncs_.push_back(appends.back());
    has_deferred_syncs_ = true;
    sync_due_time_ = std::min(sync_due_time_, now + kMaxSyncDelay);
  }
  unwritten_count_ -= appends.size();
  if (!has_deferred_syncs_ || (unwritten_count_ > 0 && now < sync_due_time_)) return;
  lock.unlock();
  run_deferred_syncs();
}

AppendExecutor::AppendList AppendExecutor::take_merged_appends(const std::shared_ptr<Append>& first,
                                                               size_t max_size) {
  const std::lock_guard lock(mutex_);
  const auto position = queues_.find(first->request.allocation());
  auto& queue = position->second;
  std::erase(queue, first);  // Appends from two connections may execute in the other order.
  AppendList appends{first};
  for (size_t size = first->payload.size();
       size < max_size && !queue.empty() && can_merge(*appends.back(), *queue.front());
       queue.pop_front()) {
    size += queue.front()->payload.size();
    queue.front()->is_merged = true;
    appends.push_back(queue.front());
  }
  if (queue.empty()) queues_.erase(position);
  return appends;
}

Status AppendExecutor::write_appends(const AppendList& appends) {
  BufferList payloads;
  std::vector<uint32_t> checksums;
  for (const auto& append : appends) {
    payloads.push_back(std::move(append->payload));
    const auto& added = append->request.checksums();
    checksums.insert(checksums.end(), added.begin(), added.end());
  }
  const pb::AppendRequest& request = appends.front()->request;
  const size_t size = get_total_size(payloads);
  const CacheMode mode =
      size > kMaxJournaledSize ? kLargeAppendModes[request.priority()] : CacheMode::kBuffered;
  return reserve_.admit_append(request, size, [&] {
    return store_.append_buffers(request.allocation(), request.offset(), payloads, checksums, mode,
                                 ignores_capacity(request));
  });
}

bool AppendExecutor::has_deferred_sync(AllocationId id) {
  if (!has_deferred_syncs_) return false;
  const std::lock_guard lock(mutex_);
  return std::ranges::any_of(
      deferred_syncs_, [id](const auto& append) { return append->request.allocation() == id; });
}

/// The first file's sync commits the file system's journal for all, and one write commits the
/// depot's.
void AppendExecutor::run_deferred_syncs() {
  const std::lock_guard sync_lock(sync_mutex_);
  std::unique_lock lock(mutex_);
  if (deferred_syncs_.empty()) return;
  const BackgroundClass work_class = get_class(std::ranges::any_of(deferred_syncs_, is_repair));
  lock.unlock();
  AppendList appends;
  std::vector<Result<JournalRecord>> records;
  device_.run_steps(work_class, [&] {
    if (appends.empty()) {  // Only now, as the transfer that had the disk may have added a sync.
      const std::lock_guard step_lock(mutex_);
      appends = deferred_syncs_;
      sync_due_time_ = TimePoint::max();
    }
    if (records.size() < appends.size()) {
      records.push_back(store_.sync_file(appends[records.size()]->request.allocation()));
      return true;
    }
    for (size_t index = 0; index < appends.size(); ++index) {
      add_sync_record(std::move(records[index]), appends[index], {});
    }
    store_.flush();
    return false;
  });
  lock.lock();
  deferred_syncs_.erase(deferred_syncs_.begin(), deferred_syncs_.begin() + std::ssize(appends));
  has_deferred_syncs_ = !deferred_syncs_.empty();
}

void AppendExecutor::add_sync_record(Result<JournalRecord> record,
                                     const std::shared_ptr<Append>& append,
                                     TimePoint transfer_end) {
  store_.add_sync_record(
      std::move(record),
      [append, transfer_end](Status status) { append->complete(transfer_end, std::move(status)); },
      append->request.seen_position());
}

}  // namespace exnode::depot
