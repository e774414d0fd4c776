#include "mount/cache/page_cache.h"

#include <linux/fuse.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <thread>

#include "common/error.h"
#include "common/hash_tables.h"
#include "mount/process/caller_inspector.h"

namespace exnode::mount {
namespace {

/// Below the kernel's limit of background requests. Asynchronous writes count towards that, and the
/// read-ahead that has locked their pages needs one too.
constexpr size_t kMaxAdmittedWriteCount = 4096;
constexpr Duration kAdmissionTimeout = 1s;
constexpr Duration kNotificationPollInterval = 5ms;
constexpr size_t kMaxBackgroundNotificationCount = 128;  ///< For one file.
/// For one file. Each takes a thread and one of the kernel's background requests.
constexpr size_t kMaxDelayedWriteCount = 8;
/// Bounds the commits that one call such as mmap waits for, which writes each dirty page
/// separately.
constexpr uint32_t kMaxSerialDelayCount = 16;
constexpr Duration kMaxSerialWriteGap = 50ms;
constexpr client::FileRange kWholeFile{0, INT64_MAX};

/// A drop that waits for the write-back of a dirty page keeps it locked, so that no mapping shows
/// it, but does not reach the later pages. Returns `range.begin` if there are none.
uint64_t find_split_offset(client::FileRange range) {
  const uint64_t page_size = get_page_size();
  const uint64_t first_index = range.begin / page_size;
  const uint64_t page_count = (range.end - 1) / page_size - first_index + 1;
  if (page_count == 1) return range.begin;
  // The page that a truncation divides is the most likely to be dirty.
  return (first_index + (range.begin % page_size != 0 ? 1 : page_count / 2)) * page_size;
}

}  // namespace

PageCache::CachedFile& PageCache::Stripe::activate_file(CachedFile& file) {
  if (file.is_idle()) active_inodes.insert(file.inode);
  file.activation_time = Clock::now();
  return file;
}

void PageCache::open_file(InodeId inode, Access access) {
  Stripe& stripe = get_stripe(inode);
  const std::lock_guard lock(stripe.mutex);
  CachedFile& state = stripe.open_files.try_emplace(inode, CachedFile{inode}).first->second;
  if (const auto closed_version = stripe.closed_versions.extract(inode)) {
    state.data_version = closed_version.mapped();
    state.last_fill = ++stripe.fill_count;
  }
  state.has_had_writer |= access.can_write;
  stripe.activate_file(state);
  ++state.open_count;
  if (access.can_read) ++state.reader_count;
  if (access.can_write) ++state.writer_count;
  if (access.can_read && access.can_write) ++state.read_write_count;
}

void PageCache::close_file(InodeId inode, Access access, bool may_keep_pages) {
  Stripe& stripe = get_stripe(inode);
  std::unique_lock lock(stripe.mutex);
  const auto get_state = [&]() -> CachedFile& { return stripe.open_files.at(inode); };
  while (get_state().open_count == 1 && get_state().has_pages()) {
    if (const CachedFile& file = get_state();
        may_keep_pages && !file.has_had_writer && file.validated_count == file.outdated_count) {
      stripe.closed_versions[inode] = file.data_version;  // The next open validates the pages.
      break;
    }
    lock.unlock();
    drop_pages(inode);
    lock.lock();
  }
  CachedFile& state = get_state();
  if (access.can_read) --state.reader_count;
  if (access.can_write) --state.writer_count;
  if (access.can_read && access.can_write) --state.read_write_count;
  for (size_t index = 0; state.read_write_count == 0 && state.mapping_users.any(); ++index) {
    if (state.mapping_users[index]) --mapped_file_counts_[index];
    state.mapping_users.reset(index);
  }
  if (--state.open_count > 0) return;
  stripe.open_files.erase(inode);
  stripe.active_inodes.erase(inode);
  shrink_sparse_table(stripe.open_files);
}

void PageCache::forget_inode(InodeId inode) {
  Stripe& stripe = get_stripe(inode);
  const std::lock_guard lock(stripe.mutex);
  stripe.closed_versions.erase(inode);
  shrink_sparse_table(stripe.closed_versions);
}

PageCache::Hold PageCache::start_activity(InodeId inode, Activity activity,
                                          client::FileRange range) {
  Stripe& stripe = get_stripe(inode);
  const std::lock_guard lock(stripe.mutex);
  const auto entry =
      stripe.activities.emplace(inode, RunningActivity{activity, range, Clock::now()});
  return {nullptr, [&stripe, entry](void*) {
            const std::lock_guard guard(stripe.mutex);
            stripe.activities.erase(entry);
          }};
}

std::optional<PageCache::Hold> PageCache::start_read_validation(InodeId inode,
                                                                const std::stop_token& stop_token) {
  Stripe& stripe = get_stripe(inode);
  std::unique_lock lock(stripe.mutex);
  const auto is_idle = [&] {
    return stripe.count_activities(inode, Activity::kReadValidation) == 0;
  };
  if (!stripe.changed.wait(lock, stop_token, is_idle)) return std::nullopt;
  return stripe.start_awaited_activity(inode, Activity::kReadValidation);
}

PageCache::Hold PageCache::Stripe::start_awaited_activity(InodeId inode, Activity activity) {
  const auto entry = activities.emplace(inode, RunningActivity{activity, {}, Clock::now()});
  return {nullptr, [this, entry](void*) {
            const std::lock_guard guard(mutex);
            activities.erase(entry);
            changed.notify_all();
          }};
}

void PageCache::start_seek(InodeId inode) {
  Stripe& stripe = get_stripe(inode);
  std::unique_lock lock(stripe.mutex);
  ++stripe.open_files.at(inode).seek_count;
  stripe.changed.wait(lock,
                      [&] { return stripe.count_activities(inode, Activity::kSizeHiding) == 0; });
}

void PageCache::finish_seeks(InodeId inode, uint64_t count) {
  Stripe& stripe = get_stripe(inode);
  const std::lock_guard lock(stripe.mutex);
  const auto entry = stripe.open_files.find(inode);
  if (entry == stripe.open_files.end()) return;
  CachedFile& file = entry->second;
  file.finished_seek_count = std::clamp(count, file.finished_seek_count, file.seek_count);
}

std::optional<PageCache::Hold> PageCache::try_start_hiding(InodeId inode) {
  Stripe& stripe = get_stripe(inode);
  const std::lock_guard lock(stripe.mutex);
  const auto entry = stripe.open_files.find(inode);
  if (entry == stripe.open_files.end() ||
      entry->second.finished_seek_count < entry->second.seek_count)
    return std::nullopt;
  return stripe.start_awaited_activity(inode, Activity::kSizeHiding);
}

PageCache::Hold PageCache::start_fill(InodeId inode, client::FileRange range,
                                      uint64_t data_version) {
  Hold hold = start_activity(inode, Activity::kFill, range);
  Stripe& stripe = get_stripe(inode);
  const std::lock_guard lock(stripe.mutex);
  CachedFile& file = stripe.activate_file(stripe.open_files.at(inode));
  if (!file.has_pages()) file.data_version = std::max(file.data_version, data_version);
  file.last_fill = ++stripe.fill_count;
  return hold;
}

std::optional<Duration> PageCache::find_activity_age(InodeId inode, Activity activity) {
  Stripe& stripe = get_stripe(inode);
  const std::lock_guard lock(stripe.mutex);
  for (auto [entry, last] = stripe.activities.equal_range(inode); entry != last; ++entry) {
    if (entry->second.activity == activity) return Clock::now() - entry->second.start_time;
  }
  return std::nullopt;
}

void PageCache::record_mapping_user(InodeId inode, uid_t user) {
  const size_t index = user % kUserClassCount;
  Stripe& stripe = get_stripe(inode);
  const std::lock_guard lock(stripe.mutex);
  CachedFile& file = stripe.open_files.at(inode);
  if (file.read_write_count == 0 || file.mapping_users[index]) return;
  file.mapping_users.set(index);
  ++mapped_file_counts_[index];
}

std::optional<PageCache::Hold> PageCache::admit_write() {
  for (const TimePoint deadline = Clock::now() + kAdmissionTimeout;
       ++admitted_write_count_ > kMaxAdmittedWriteCount;) {
    --admitted_write_count_;
    if (Clock::now() > deadline) return std::nullopt;
    std::this_thread::sleep_for(kAdmissionTimeout / 50);
  }
  return Hold(nullptr, [this](void*) { --admitted_write_count_; });
}

void PageCache::extend_lease(const pb::Inode& record, Duration remaining) {
  const TimePoint expiry = Clock::now() + remaining;
  Stripe& stripe = get_stripe(record.id());
  const std::lock_guard lock(stripe.mutex);
  const auto entry = stripe.open_files.find(record.id());
  if (entry == stripe.open_files.end()) return;
  CachedFile& file = entry->second;
  file.lease_expiry = expiry;
  file.leased_data_version = std::max(file.leased_data_version, record.data_version());
  file.is_shard_unreachable = false;
}

void PageCache::record_unreachable_shard(InodeId inode) {
  Stripe& stripe = get_stripe(inode);
  const std::lock_guard lock(stripe.mutex);
  stripe.open_files.at(inode).is_shard_unreachable = true;
}

bool PageCache::try_finish_copy(InodeId inode) {
  Stripe& stripe = get_stripe(inode);
  const std::lock_guard lock(stripe.mutex);
  CachedFile& file = stripe.open_files.at(inode);
  if (file.read_write_count > 0) return false;
  file.has_finished_copy = true;
  return true;
}

void PageCache::mark_outdated(InodeId inode) {
  Stripe& stripe = get_stripe(inode);
  const std::lock_guard lock(stripe.mutex);
  const auto entry = stripe.open_files.find(inode);
  if (entry != stripe.open_files.end()) ++stripe.activate_file(entry->second).outdated_count;
}

void PageCache::record_remote_change(InodeId inode) {
  Stripe& stripe = get_stripe(inode);
  const std::lock_guard lock(stripe.mutex);
  const auto entry = stripe.open_files.find(inode);
  if (entry != stripe.open_files.end()) entry->second.has_remote_changes = true;
}

bool PageCache::has_outdated_pages(const pb::Inode& record) {
  const auto file = find_open_file(record.id());
  return file && file->has_pages() &&
         (file->data_version < record.data_version() ||
          file->validated_count < file->outdated_count);
}

void PageCache::record_validation(const CachedFile& file, uint64_t data_version) {
  Stripe& stripe = get_stripe(file.inode);
  const std::lock_guard lock(stripe.mutex);
  const auto entry = stripe.open_files.find(file.inode);
  if (entry == stripe.open_files.end()) return;
  CachedFile& state = entry->second;
  state.data_version = std::max(state.data_version, data_version);
  state.validated_count =
      std::clamp(file.outdated_count, state.validated_count, state.outdated_count);
}

std::vector<client::FileRange> PageCache::Stripe::skip_activities(InodeId inode, Activity activity,
                                                                  client::FileRange range) {
  std::vector<client::FileRange> ranges;
  const TimePoint now = Clock::now();
  for (auto [entry, last] = activities.equal_range(inode); entry != last; ++entry) {
    RunningActivity& other = entry->second;
    if (other.activity != activity || other.start_time > now || other.range.begin >= range.end ||
        range.begin >= other.range.end)
      continue;
    other.is_skipped = true;
    ranges.push_back(other.range);
  }
  std::ranges::sort(ranges, {}, &client::FileRange::begin);
  return ranges;
}

size_t PageCache::Stripe::count_activities(InodeId inode, Activity activity) const {
  const auto [first, last] = activities.equal_range(inode);
  return std::count_if(first, last,
                       [&](const auto& entry) { return entry.second.activity == activity; });
}

uint32_t PageCache::Stripe::count_serial_write(InodeId inode, client::FileRange range) {
  SerialWrites& writes = open_files.at(inode).serial_writes;
  const TimePoint now = Clock::now();
  const bool continues_run = range.end - range.begin == get_page_size() &&
                             range.begin >= writes.end_offset &&
                             now - writes.reply_time < kMaxSerialWriteGap &&
                             count_activities(inode, Activity::kDelayedWrite) == 0;
  writes = {continues_run ? writes.count + 1 : 1, range.end, now};
  return writes.count;
}

bool PageCache::run_repeatable_read(InodeId inode, client::FileRange range, Duration delay,
                                    absl::FunctionRef<void()> read) {
  Stripe& stripe = get_stripe(inode);
  std::unique_lock lock(stripe.mutex);
  const auto entry = stripe.activities.emplace(
      inode, RunningActivity{Activity::kRepeatableRead, range, Clock::now() + delay});
  lock.unlock();
  read();
  lock.lock();
  return !stripe.activities.extract(entry).mapped().is_skipped;
}

void PageCache::delay_page_write(InodeId inode, client::FileRange range,
                                 std::stop_source stop_source, absl::FunctionRef<void()> wait) {
  const Hold fill = start_activity(inode, Activity::kFill, range);
  Stripe& stripe = get_stripe(inode);
  std::unique_lock lock(stripe.mutex);
  if (!stripe.skip_activities(inode, Activity::kInvalidation, range).empty()) return;
  if (stripe.count_serial_write(inode, range) > kMaxSerialDelayCount) return;
  const auto own_entry = stripe.activities.emplace(
      inode,
      RunningActivity{Activity::kDelayedWrite, range, Clock::now(), false, std::move(stop_source)});
  size_t write_count = stripe.count_activities(inode, Activity::kDelayedWrite);
  for (auto entry = stripe.activities.lower_bound(inode); write_count > kMaxDelayedWriteCount;
       ++entry) {
    if (entry->second.activity != Activity::kDelayedWrite) continue;
    entry->second.stop_source.request_stop();
    --write_count;
  }
  lock.unlock();
  wait();
  lock.lock();
  stripe.activities.erase(own_entry);
  stripe.open_files.at(inode).serial_writes.reply_time = Clock::now();
}

PageCache::Hold PageCache::stop_delayed_writes(InodeId inode, client::FileRange range) {
  Hold hold = start_activity(inode, Activity::kInvalidation, range);
  Stripe& stripe = get_stripe(inode);
  const std::lock_guard lock(stripe.mutex);
  for (auto [entry, last] = stripe.activities.equal_range(inode); entry != last; ++entry) {
    const RunningActivity& other = entry->second;
    if (other.range.begin < range.end && range.begin < other.range.end)
      other.stop_source.request_stop();
  }
  return hold;
}

std::vector<client::FileRange> PageCache::run_notification(InodeId inode, client::FileRange range,
                                                           const std::function<void()>& notify) {
  const Hold hold = start_activity(inode, Activity::kNotification);
  struct Progress {
    std::atomic<pid_t> thread = 0;
    bool is_finished = false;
    Hold background_activity;
  };
  Stripe& stripe = get_stripe(inode);
  const auto progress = std::make_shared<Progress>();
  // The deleter also runs if a stopped pool drops the task.
  Hold finish(nullptr, [&stripe, progress](void*) {
    const std::lock_guard lock(stripe.mutex);
    progress->is_finished = true;
    stripe.changed.notify_all();
  });
  notifiers_.post([progress, notify, finish = std::move(finish)]() mutable {
    progress->thread = gettid();
    notify();
    finish.reset();
  });
  std::unique_lock lock(stripe.mutex);
  for (Duration delay = kNotificationPollInterval;
       !stripe.changed.wait_for(lock, delay, [&] { return progress->is_finished; });
       delay = std::min(2 * delay, 16 * kNotificationPollInterval)) {
    if (stripe.count_activities(inode, Activity::kBackgroundNotification) >=
        kMaxBackgroundNotificationCount)
      continue;
    lock.unlock();
    // The kernel changes the attributes, and unmaps a page, before it sleeps.
    const bool is_blocked = CallerInspector(progress->thread).get_call_number(0s) == SYS_writev;
    lock.lock();
    if (!is_blocked) continue;
    std::vector<client::FileRange> ranges =
        stripe.skip_activities(inode, Activity::kRepeatableRead, range);
    if (ranges.empty() && stripe.count_activities(inode, Activity::kTruncation) > 0 &&
        stripe.skip_activities(inode, Activity::kFill, range).empty()) {
      const uint64_t offset = find_split_offset(range);
      ranges.push_back({offset, offset == range.begin ? range.end : offset});
    }
    if (ranges.empty()) continue;
    lock.unlock();
    progress->background_activity = start_activity(inode, Activity::kBackgroundNotification);
    return ranges;
  }
  lock.unlock();
  if (progress->thread == 0) notify();
  return {};
}

bool PageCache::drop_range(InodeId inode, client::FileRange range,
                           std::vector<client::FileRange> skipped_ranges) {
  if (range.begin >= range.end) return true;
  if (skipped_ranges.empty()) {
    Stripe& stripe = get_stripe(inode);
    const std::lock_guard lock(stripe.mutex);
    skipped_ranges = stripe.skip_activities(inode, Activity::kRepeatableRead, range);
  }
  if (skipped_ranges.empty()) {
    skipped_ranges =
        run_notification(inode, range, [this, inode, range] { invalidate_range(inode, range); });
  }
  if (skipped_ranges.empty()) return true;
  for (const auto& [begin, end] : skipped_ranges) {
    drop_range(inode, {range.begin, begin});
    range.begin = std::max(range.begin, end);
  }
  drop_range(inode, range);
  return false;
}

void PageCache::invalidate_range(InodeId inode, client::FileRange range) {
  const Hold hold = start_activity(inode, Activity::kInvalidation, range);
  fuse_lowlevel_notify_inval_inode(session_, inode, static_cast<off_t>(range.begin),
                                   static_cast<off_t>(range.end - range.begin));
}

void PageCache::drop_written_pages(InodeId inode, client::FileRange range) {
  if (find_open_file(inode).value_or(CachedFile()).has_pages()) invalidate_range(inode, range);
}

void PageCache::drop_unlocked_pages(InodeId inode) {
  Stripe& stripe = get_stripe(inode);
  std::unique_lock lock(stripe.mutex);
  std::vector<client::FileRange> fills = stripe.skip_activities(inode, Activity::kFill, kWholeFile);
  lock.unlock();
  drop_range(inode, kWholeFile, std::move(fills));
}

void PageCache::raise_size(InodeId inode, uint64_t size) {
  // fuse_notify_store (fs/fuse/dev.c) raises the size before it copies the bytes. That copy fails
  // with EFAULT here, so no page changes.
  static void* const unreadable_page =
      mmap(nullptr, 1, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  CHECK(unreadable_page != MAP_FAILED);
  run_notification(inode, {size - 1, size}, [this, inode, size] {
    // libfuse would print that error.
    fuse_notify_store_out store{.nodeid = inode, .offset = size - 1, .size = 1};
    fuse_out_header header{.len = sizeof header + sizeof store + 1, .error = FUSE_NOTIFY_STORE};
    const std::array<iovec, 3> parts{
        {{&header, sizeof header}, {&store, sizeof store}, {unreadable_page, 1}}};
    std::ignore = writev(fuse_session_fd(session_), parts.data(), parts.size());
  });
}

void PageCache::drop_pages(InodeId inode, uint64_t offset, uint64_t length) {
  Stripe& stripe = get_stripe(inode);
  std::unique_lock lock(stripe.mutex);
  auto entry = stripe.open_files.find(inode);
  if (entry == stripe.open_files.end() || !entry->second.has_pages()) return;
  const uint64_t last_fill = entry->second.last_fill;
  lock.unlock();
  const bool is_complete =
      drop_range(inode, {offset, length == 0 ? kWholeFile.end : offset + length});
  if (!is_complete || offset != 0 || length != 0) return;
  lock.lock();
  entry = stripe.open_files.find(inode);
  if (entry == stripe.open_files.end()) return;
  entry->second.last_dropped_fill = std::max(entry->second.last_dropped_fill, last_fill);
}

bool PageCache::invalidate_attributes(InodeId inode) {
  bool is_known = true;
  for (const NodeId node : nodes_.list_nodes(inode)) {
    is_known &= fuse_lowlevel_notify_inval_inode(session_, node, -1, 0) == 0;
  }
  return is_known;
}

std::optional<PageCache::CachedFile> PageCache::find_open_file(InodeId inode) {
  Stripe& stripe = get_stripe(inode);
  const std::lock_guard lock(stripe.mutex);
  const auto entry = stripe.open_files.find(inode);
  if (entry == stripe.open_files.end()) return std::nullopt;
  return entry->second;
}

std::vector<PageCache::CachedFile> PageCache::list_open_files(std::optional<ShardId> shard) {
  std::vector<CachedFile> files;
  for (Stripe& stripe : stripes_) {
    const std::lock_guard lock(stripe.mutex);
    for (const auto& [inode, state] : stripe.open_files) {
      if (!shard || get_shard(inode) == *shard) files.push_back(state);
    }
  }
  return files;
}

void PageCache::activate_file(InodeId inode) {
  Stripe& stripe = get_stripe(inode);
  const std::lock_guard lock(stripe.mutex);
  const auto entry = stripe.open_files.find(inode);
  if (entry != stripe.open_files.end()) stripe.activate_file(entry->second);
}

bool PageCache::deactivate_file(InodeId inode, TimePoint limit) {
  Stripe& stripe = get_stripe(inode);
  const std::lock_guard lock(stripe.mutex);
  const auto entry = stripe.open_files.find(inode);
  if (entry == stripe.open_files.end() || entry->second.activation_time > limit) return false;
  entry->second.activation_time = {};
  stripe.active_inodes.erase(inode);
  return true;
}

std::vector<PageCache::CachedFile> PageCache::list_active_files() {
  std::vector<CachedFile> files;
  for (Stripe& stripe : stripes_) {
    const std::lock_guard lock(stripe.mutex);
    for (const InodeId inode : stripe.active_inodes) files.push_back(stripe.open_files.at(inode));
  }
  return files;
}

}  // namespace exnode::mount
