#include "depot/disk_store.h"

#include <spdlog/spdlog.h>
#include <sys/statvfs.h>

#include <algorithm>

#include "common/metrics.h"
#include "exnode/space.h"

namespace exnode::depot {
namespace {

/// Lease renewal waits for deletions, so a burst of them is paced only for this long.
constexpr Duration kMaxReleasePacingDuration = 500ms;
/// A pause of this length ends a burst.
constexpr Duration kReleaseBurstTimeout = 200ms;
/// For each shard. The scrub finds the tails of older allocations.
constexpr size_t kRecentAllocationCount = 1024;

/// Blocks of another allocation or offset match their checksums unless those are bound. The
/// segment's record then is the only evidence of which checksums belong here.
Status verify_fragment(const AllocationFile& file, AllocationEnd end, ExpectedFragment expected,
                       ReadMode mode) {
  if (end.is_bound || expected.length == 0) return {};
  if (TRY(file.holds_fragment(expected, end, mode))) return {};
  return make_error(ErrorCode::kCorrupt,
                    "the allocation does not hold the fragment of length {} with checksum {:08x}",
                    expected.length, expected.checksum);
}

prometheus::Counter& get_damage_counter() {
  return get_counter("exnode_depot_damaged_allocations_total", "Allocations found to be damaged");
}

}  // namespace

DiskStore::DiskStore(const std::filesystem::path& directory, const StoreOptions& options,
                     std::unique_ptr<DeviceScheduler> device)
    : path_(directory),
      options_(options),
      device_(std::move(device)),
      directory_(directory / "allocations", *device_),
      index_log_(directory / "index"),
      journal_(directory, options.journal_file_size,
               std::bind_front(&DiskStore::has_spare_space, this)) {
  get_damage_counter();  // An alert needs a sample from before the first event.
}

Status DiskStore::Entry::check_writable(AllocationId id) const {
  if (is_damaged) return make_error(ErrorCode::kIo, "allocation {:#x} is damaged", id);
  if (is_sealed) return make_error(ErrorCode::kIo, "a write to allocation {:#x} has failed", id);
  return {};
}

Result<DiskStore::Entry> DiskStore::get_entry(AllocationId id) const {
  const std::lock_guard lock(mutex_);
  const auto entry = entries_.find(id);
  if (entry != entries_.end()) return entry->second;
  return make_error(ErrorCode::kNotFound, "allocation {:#x} does not exist", id);
}

Result<DiskStore::Entry> DiskStore::get_writable_entry(AllocationId id) const {
  TRY(check_recovered());
  const Entry entry = TRY(get_entry(id));
  TRY(entry.check_writable(id));
  return entry;
}

Result<std::shared_ptr<AllocationFile>> DiskStore::open_existing_file(AllocationId id) {
  auto file = directory_.open_allocation(id, false);
  if (file) return file;
  // A lack of descriptors or a fault of the whole directory says nothing about the stored bytes.
  if (file.error().code == ErrorCode::kBusy || !check_paths()) {
    record_disk_error(file.error());
  } else {
    mark_damaged(id, file.error());
  }
  return file;
}

Status DiskStore::append_buffers(AllocationId id, uint64_t offset, std::span<const Buffer> buffers,
                                 std::span<const uint32_t> checksums, CacheMode mode,
                                 bool ignores_capacity) {
  TRY(check_recovered());
  Entry entry = get_entry(id).value_or(Entry());
  TRY(entry.check_writable(id));
  if (entry.length == 0) entry.is_bound = binds_checksums_;
  if (entry.length != offset) {
    return make_error(ErrorCode::kConflict, "append at offset {} to allocation {:#x} of length {}",
                      offset, id, entry.get_end().length);
  }
  std::vector<std::string_view> parts;
  std::vector<uint32_t> expected_checksums;
  uint64_t length = offset;
  for (const Buffer& buffer : buffers) {
    CHECK(parts.empty() || length % kBlockSize == 0);
    const AllocationEnd end = length == offset ? entry.get_end() : AllocationEnd{length};
    std::ranges::copy(compute_block_checksums(end, parts.emplace_back(buffer.get_view())),
                      std::back_inserter(expected_checksums));
    length += buffer.size();
  }
  if (!std::ranges::equal(checksums, expected_checksums)) {
    return make_error(ErrorCode::kCorrupt,
                      "the checksums of the append at offset {} to allocation {:#x} do not match",
                      offset, id);
  }
  const uint64_t added_size = get_stored_size(length) - get_stored_size(offset);
  TRY(begin_append(id, offset, added_size, ignores_capacity));
  const auto write = [&]() -> Result<AllocationEnd> {
    const auto file =
        TRY(offset == 0 ? directory_.open_allocation(id, true) : open_existing_file(id));
    auto end = file->append(entry.get_end(), parts, checksums, mode);
    // A writeback error may cover earlier bytes, and a sync on a reopened file would not report it.
    if (!end && end.error().code == ErrorCode::kIo) seal_allocation(id);
    return end;
  };
  const Result<AllocationEnd> end = write();
  if (end && mode != CacheMode::kBuffered) ++device_write_count_;
  if (!end && end.error().code != ErrorCode::kNotFound) record_disk_error(end.error());
  return finish_append(id, end, added_size);
}

Status DiskStore::begin_append(AllocationId id, uint64_t offset, uint64_t reserved_size,
                               bool ignores_capacity) {
  const std::lock_guard lock(mutex_);
  // remove_tail() may have sealed it since the caller's check.
  if (const auto position = entries_.find(id); position != entries_.end()) {
    TRY(position->second.check_writable(id));
  }
  if (options_.capacity_bytes > 0 && reserved_size > 0 && !ignores_capacity &&
      used_bytes_ + reserved_size > options_.capacity_bytes) {
    return make_error(ErrorCode::kNoSpace, "the depot is full: {} of {} bytes are used",
                      used_bytes_, options_.capacity_bytes);
  }
  used_bytes_ += reserved_size;
  if (offset == 0 && entries_.try_emplace(id).second) changed_ids_.insert(id);
  if (const auto position = entries_.find(id); position != entries_.end()) {
    position->second.is_appending = true;
  }
  return {};
}

Status DiskStore::finish_append(AllocationId id, const Result<AllocationEnd>& end,
                                uint64_t reserved_size) {
  std::unique_lock lock(mutex_);
  const auto position = entries_.find(id);
  if (!end || position == entries_.end()) used_bytes_ -= reserved_size;
  if (position == entries_.end()) {
    lock.unlock();
    TRY(directory_.remove_allocation(id));  // The append may have created it again.
    return make_error(ErrorCode::kNotFound, "allocation {:#x} was released", id);
  }
  Entry& entry = position->second;
  entry.is_appending = false;
  changed_ids_.insert(id);
  if (!end) {
    entry.has_tail = true;
    return std::unexpected(end.error());
  }
  if (entry.length == 0) created_ids_.push_back(id);
  entry.unsynced_size =
      std::min<uint64_t>(entry.unsynced_size + end->length - entry.length, UINT32_MAX);
  entry.length = end->length;
  entry.is_bound = end->is_bound;
  entry.tail_checksum = end->tail_checksum;
  return {};
}

void DiskStore::add_position_record(ShardId shard, const pb::LineagePosition& position,
                                    SyncCallback callback) {
  writer_positions_.add_position(shard, position);
  Buffer bytes = Buffer::copy_from(position.SerializeAsString());
  // At offset 1, an older program takes it for an append to a released allocation, and skips it.
  const IndexRecord state{.id = get_position_record_id(shard), .length = bytes.size() + 1};
  journal_.add_record({state, std::move(bytes)}, std::move(callback));
}

void DiskStore::sync_position(ShardId shard, const pb::LineagePosition& position,
                              SyncCallback callback) {
  auto finish = [this, shard, position,
                 callback = std::move(callback)](const Status& status) mutable {
    const bool is_full = !status && status.error().code == ErrorCode::kNoSpace;
    callback(is_full ? writer_positions_.store_in_slot(shard, position) : status);
  };
  if (const Status status = check_recovered(); !status) {
    writer_positions_.add_position(shard, position);
    return finish(status);
  }
  add_position_record(shard, position, std::move(finish));
}

Result<JournalRecord> DiskStore::sync_file(AllocationId id) {
  const Entry entry = TRY(get_writable_entry(id));
  const auto file = TRY(open_existing_file(id));
  Result<Buffer> bytes = prepare_sync(id, entry, *file);
  if (!bytes) {
    if (bytes.error().code != ErrorCode::kCorrupt) record_disk_error(bytes.error());
    mark_damaged(id, bytes.error());
    return std::unexpected(bytes.error());
  }
  const IndexRecord state{.id = id,
                          .length = entry.length,
                          .is_bound = entry.is_bound,
                          .tail_checksum = entry.tail_checksum};
  return JournalRecord{state, std::move(*bytes)};
}

void DiskStore::add_sync_record(Result<JournalRecord> record, SyncCallback callback,
                                const pb::LineagePosition& writer_position) {
  if (!record) return callback(std::unexpected(record.error()));
  const AllocationId id = record->state.id;
  if (writer_position.index() != 0) {
    writer_positions_.reserve_slot(get_shard(id));  // The disk may be full by the commit.
    add_position_record(get_shard(id), writer_position, [](const Status&) {});
  }
  journal_.add_record(std::move(*record),
                      [this, id, callback = std::move(callback)](const Status& status) mutable {
                        if (status) {
                          ++device_write_count_;
                        } else {
                          seal_allocation(id);
                          record_disk_error(status.error());
                        }
                        // An earlier record that this one continues may have failed.
                        const Result<Entry> current = get_writable_entry(id);
                        callback(!status || current ? status : std::unexpected(current.error()));
                      });
}

/// Syncs the allocation's file, or returns the unsynced bytes for the journal to carry.
Result<Buffer> DiskStore::prepare_sync(AllocationId id, const Entry& entry,
                                       const AllocationFile& file) {
  const size_t size = entry.unsynced_size;
  const bool uses_journal = size <= kMaxJournaledSize && !journal_.is_full();
  Buffer bytes;
  if (!uses_journal) {
    TRY(file.sync());
    if (!entry.is_name_durable) TRY(sync_names());
  } else if (size > 0) {
    const Buffer blocks = TRY(file.read_blocks(entry.length - size, size, entry.get_end())).bytes;
    bytes = blocks.get_slice(blocks.size() - size, size);
  }
  const std::lock_guard lock(mutex_);
  if (const auto position = entries_.find(id); position != entries_.end()) {
    position->second.unsynced_size = 0;
    if (!uses_journal) position->second.is_name_durable = true;
  }
  return bytes;
}

/// Syncs the directory, on behalf of all allocations whose files exist by now.
Status DiskStore::sync_names() {
  std::unique_lock lock(mutex_);
  const std::vector<AllocationId> ids = std::exchange(created_ids_, {});
  lock.unlock();
  TRY(directory_.sync());
  lock.lock();
  for (const AllocationId id : ids) {
    if (const auto position = entries_.find(id); position != entries_.end()) {
      position->second.is_name_durable = true;
    }
  }
  return {};
}

Result<BlockRange> DiskStore::read(AllocationId id, uint64_t offset, uint64_t length, ReadMode mode,
                                   ExpectedFragment expected) {
  const Entry entry = TRY(get_entry(id));
  if (entry.awaits_replay) {
    return make_error(ErrorCode::kBusy, "the disk has no space to recover allocation {:#x}", id);
  }
  const AllocationEnd end = entry.get_end();
  if (!end.contains(offset, length)) {
    return make_error(ErrorCode::kNotFound,
                      "read of {} bytes at offset {} from allocation {:#x} of length {}", length,
                      offset, id, end.length);
  }
  if (length == 0) return BlockRange();
  const auto file = TRY(open_existing_file(id));
  Result<BlockRange> range = file->read_blocks(offset, length, end, mode);
  const Status verification = range ? verify_fragment(*file, end, expected, mode) : Status();
  TRY(get_entry(id));  // A release truncates the file.
  TRY(verification);   // It rests on the reader's word, so the reader reports the damage.
  if (range) return range;
  if (range.error().code == ErrorCode::kIo) record_disk_error(range.error());
  mark_damaged(id, range.error());
  return range;
}

std::optional<BlockRange> DiskStore::read_cached(AllocationId id, uint64_t offset, uint64_t length,
                                                 ExpectedFragment expected) {
  const Entry entry = get_entry(id).value_or(Entry());
  const AllocationEnd end = entry.get_end();
  const auto file = directory_.find_open_allocation(id);
  if (!file || entry.awaits_replay || length == 0 || !end.contains(offset, length))
    return std::nullopt;
  Result<BlockRange> range = file->read_blocks(offset, length, end, ReadMode::kCachedOnly);
  if (!range || !verify_fragment(*file, end, expected, ReadMode::kCachedOnly)) return std::nullopt;
  return std::move(*range);
}

bool DiskStore::detect_damage(const AllocationInfo& allocation) {
  if (allocation.is_damaged || allocation.length == 0) return allocation.is_damaged;
  if (get_entry(allocation.id).value_or(Entry()).awaits_replay) return false;
  std::error_code error;
  const uint64_t size = std::filesystem::file_size(directory_.get_path(allocation.id), error);
  const bool is_damaged = error ? error == std::errc::no_such_file_or_directory && check_paths()
                                : size < get_min_file_size(allocation.length);
  if (is_damaged) mark_damaged(allocation.id, {ErrorCode::kCorrupt, "its file is absent or short"});
  return is_damaged;
}

bool DiskStore::has_unbound_checksums(AllocationId id) const {
  const Entry entry = get_entry(id).value_or(Entry());
  return entry.length > 0 && !entry.is_bound;
}

void DiskStore::detect_wrong_fragment(AllocationId id, ExpectedFragment expected) {
  const Result<BlockRange> range = read(id, 0, 1, ReadMode::kScrub, expected);
  if (!range && range.error().code == ErrorCode::kCorrupt) mark_damaged(id, range.error());
}

void DiskStore::detect_tail(AllocationId id) {
  std::error_code error;
  const uint64_t size = std::filesystem::file_size(directory_.get_path(id), error);
  const std::lock_guard lock(mutex_);
  const auto position = entries_.find(id);
  if (error || position == entries_.end() || position->second.is_appending ||
      size <= get_min_file_size(position->second.length) ||
      size == get_stored_size(position->second.length)) {  // The last block may be padded.
    return;
  }
  position->second.has_tail = true;
  changed_ids_.insert(id);
}

void DiskStore::detect_recent_tails(ShardId shard) {
  std::vector<AllocationId> ids;
  std::unique_lock lock(mutex_);
  const auto first = entries_.lower_bound(make_id(shard, 0));
  for (auto entry = entries_.upper_bound(get_position_record_id(shard));
       entry != first && ids.size() < kRecentAllocationCount;) {
    ids.push_back((--entry)->first);
  }
  lock.unlock();
  for (const AllocationId id : ids) detect_tail(id);
}

void DiskStore::remove_tail(AllocationId id) {
  std::unique_lock lock(mutex_);
  const auto position = entries_.find(id);
  // The end of an append lists the allocation as changed, which repeats this call.
  if (position == entries_.end() || !position->second.has_tail || position->second.is_appending)
    return;
  position->second.has_tail = false;
  position->second.is_sealed = true;
  const uint64_t length = position->second.length;
  lock.unlock();
  const auto file = directory_.open_allocation(id, false);
  const Status status = file ? (*file)->remove_tail(length) : std::unexpected(file.error());
  if (!status) spdlog::warn("cannot free the tail of allocation {:#x}: {}", id, status.error());
}

Status DiskStore::check_paths() const {
  TRY(directory_.check_access());
  return journal_.check_paths();
}

void DiskStore::record_disk_error(const Error& error) {
  const std::lock_guard lock(mutex_);
  if (!disk_error_) disk_error_ = error;
}

std::optional<Error> DiskStore::take_disk_error() {
  const std::lock_guard lock(mutex_);
  return std::exchange(disk_error_, std::nullopt);
}

void DiskStore::seal_allocation(AllocationId id) {
  const std::lock_guard lock(mutex_);
  if (const auto position = entries_.find(id); position != entries_.end()) {
    position->second.is_sealed = true;
  }
}

void DiskStore::mark_damaged(AllocationId id, const Error& cause) {
  {
    const std::lock_guard lock(mutex_);
    const auto position = entries_.find(id);
    if (position == entries_.end() || position->second.is_damaged) return;
    position->second.is_damaged = true;
    changed_ids_.insert(id);
  }
  spdlog::error("allocation {:#x} is damaged: {}", id, cause);
  get_damage_counter().Increment();
  // If this record is lost, the next read or scrub finds the damage again.
  if (is_recovered_) journal_.add_record({{.id = id, .is_damaged = true}}, [](const Status&) {});
}

Status DiskStore::release_allocations(std::span<const AllocationId> ids) {
  for (const AllocationId id : ids) {
    std::unique_lock lock(mutex_);
    const auto removed = entries_.extract(id);
    if (!removed) continue;
    const uint64_t stored_size = get_stored_size(removed.mapped().length);
    used_bytes_ -= stored_size;
    changed_ids_.erase(id);
    lock.unlock();
    if (const TimePoint now = Clock::now();
        now - last_release_time_.load() > kReleaseBurstTimeout) {
      release_pacing_deadline_ = now + kMaxReleasePacingDuration;
    }
    const Status status = directory_.remove_allocation(id, release_pacing_deadline_);
    last_release_time_ = Clock::now();
    ++release_count_;
    if (status) continue;
    lock.lock();  // It stays listed, so that the release is repeated.
    if (entries_.emplace(id, removed.mapped()).second) used_bytes_ += stored_size;
    return status;
  }
  return {};
}

/// The journal never shrinks, so it must leave the space that compaction needs (I11).
bool DiskStore::has_spare_space(uint64_t size) const {
  const Result<StoreUsage> usage = get_usage();
  return usage && usage->file_system.free_bytes() >=
                      size + get_min_free_bytes(usage->capacity_bytes, SpaceClass::kUser);
}

Result<StoreUsage> DiskStore::get_usage() const {
  struct statvfs file_system{};
  if (statvfs((path_ / "index").c_str(), &file_system) != 0) {
    return make_system_error("query the free space of", path_.native());
  }
  pb::FileSystemSpace space;
  space.set_id(file_system_id_);
  space.set_capacity_bytes(file_system.f_blocks * file_system.f_frsize);
  space.set_free_bytes(file_system.f_bavail * file_system.f_frsize);
  const std::lock_guard lock(mutex_);
  const uint64_t capacity =
      options_.capacity_bytes > 0 ? options_.capacity_bytes : space.capacity_bytes();
  return StoreUsage{
      .capacity_bytes = capacity,
      .free_bytes = std::min(space.free_bytes(), capacity - std::min(capacity, used_bytes_)),
      .used_bytes = used_bytes_,
      .allocation_count = entries_.size(),
      .file_system = space};
}

std::optional<AllocationInfo> DiskStore::find_next_allocation(AllocationId start) const {
  const std::lock_guard lock(mutex_);
  const auto entry = entries_.lower_bound(start);
  if (entry == entries_.end()) return std::nullopt;
  return entry->second.get_info(entry->first);
}

AllocationId DiskStore::get_highest_id(ShardId shard) const {
  const std::lock_guard lock(mutex_);
  const auto end = entries_.upper_bound(get_position_record_id(shard));
  return end == entries_.begin() ? 0 : std::prev(end)->first;
}

std::optional<AllocationInfo> DiskStore::find_allocation(AllocationId id) const {
  const auto next = find_next_allocation(id);
  return next && next->id == id ? next : std::nullopt;
}

std::vector<ShardId> DiskStore::list_shards() const {
  constexpr uint64_t kMaxSequence = (uint64_t{1} << kShardShift) - 1;
  std::vector<ShardId> shards;
  const std::lock_guard lock(mutex_);
  for (auto entry = entries_.begin(); entry != entries_.end();
       entry = entries_.upper_bound(entry->first | kMaxSequence)) {
    shards.push_back(get_shard(entry->first));
  }
  return shards;
}

std::vector<AllocationInfo> DiskStore::list_allocations(ShardId shard, AllocationId start,
                                                        size_t limit) const {
  std::vector<AllocationInfo> allocations;
  const std::lock_guard lock(mutex_);
  for (auto entry = entries_.lower_bound(std::max(start, make_id(shard, 0)));
       entry != entries_.end() && get_shard(entry->first) == shard && allocations.size() < limit;
       ++entry) {
    allocations.push_back(entry->second.get_info(entry->first));
  }
  return allocations;
}

std::vector<AllocationInfo> DiskStore::take_changed_allocations() {
  std::vector<AllocationInfo> allocations;
  const std::lock_guard lock(mutex_);
  allocations.reserve(changed_ids_.size());
  for (const AllocationId id : changed_ids_) allocations.push_back(entries_.at(id).get_info(id));
  changed_ids_.clear();
  return allocations;
}

}  // namespace exnode::depot
