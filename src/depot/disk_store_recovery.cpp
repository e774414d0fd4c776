// DiskStore's start-up and checkpoints.
#include <spdlog/spdlog.h>

#include "depot/disk_store.h"
#include "depot/file_system_id.h"

namespace exnode::depot {

Result<std::unique_ptr<DiskStore>> DiskStore::open(const std::filesystem::path& directory,
                                                   const StoreOptions& options) {
  auto device = TRY(DeviceScheduler::open(options.pacing));
  std::unique_ptr<DiskStore> store(new DiskStore(directory, options, std::move(device)));
  store->device_->set_bypassed(true);
  TRY(store->load_index());
  TRY(store->writer_positions_.load_file(directory));
  store->file_system_id_ = TRY(get_file_system_id(directory));
  absl::btree_set<AllocationId> recreated_ids;
  TRY(store->journal_.replay(
      [&](const JournalRecord& record) { return store->replay_record(record, recreated_ids); }));
  TRY(sync_directory(directory));
  if (const Status status = store->finish_recovery(); !status) {
    if (status.error().code != ErrorCode::kNoSpace) return std::unexpected(status.error());
    spdlog::warn("refusing appends until the journal can be replayed: {}", status.error());
  }
  for (const auto& [id, entry] : store->entries_) {
    store->used_bytes_ += get_stored_size(entry.length);
  }
  store->changed_ids_.clear();
  store->device_->set_bypassed(false);
  return store;
}

/// A record without a file was released. A file without a record was never synced, or its record is
/// corrupt; it gets length 0, and only its shard decides whether it is deleted (I6).
Status DiskStore::load_index() {
  const std::vector<AllocationId> ids = TRY(directory_.scan());
  const std::vector<IndexRecord> records = TRY(index_log_.load());
  auto record = records.begin();
  for (const AllocationId id : ids) {
    while (record != records.end() && record->id < id) ++record;
    Entry entry;
    if (record != records.end() && record->id == id) {
      entry = {.length = record->length,
               .is_bound = record->is_bound,
               .is_damaged = record->is_damaged,
               .tail_checksum = record->tail_checksum};
    }
    entries_.emplace_hint(entries_.end(), id, entry);
  }
  return {};
}

/// `recreated_ids` collects the allocations whose files only this replay has created.
Status DiskStore::replay_record(const JournalRecord& record,
                                absl::btree_set<AllocationId>& recreated_ids) {
  const IndexRecord& state = record.state;
  if (pb::LineagePosition position; state.id == get_position_record_id(get_shard(state.id))) {
    if (position.ParseFromArray(record.bytes.data(), static_cast<int>(record.bytes.size()))) {
      writer_positions_.add_position(get_shard(state.id), position);
    }
    return {};
  }
  const uint64_t offset = state.length - record.bytes.size();
  const bool is_creation = offset == 0 && !state.is_damaged;
  if (!is_creation && !entries_.contains(state.id)) return {};  // It was released.
  if (!entries_.contains(state.id)) recreated_ids.insert(state.id);
  Entry& entry = entries_[state.id];
  if (record.bytes.empty() && state.length > entry.length && recreated_ids.contains(state.id)) {
    // Bytes bypass the journal only once the file's name is durable, so it was released since.
    entries_.erase(state.id);
    unreplayed_appends_.erase(state.id);
    return directory_.remove_allocation(state.id);
  }
  entry.is_damaged |= state.is_damaged;
  if (state.length <= entry.length && !is_creation) return {};
  if (state.length > entry.length) entry.is_bound = state.is_bound;
  if (offset == entry.length) {
    unreplayed_appends_[state.id].emplace_back(entry.get_end(), record.bytes);
    entry.awaits_replay = true;
  } else if (!record.bytes.empty() && state.length > entry.length) {
    entry.is_damaged = true;  // The record that this one continues is lost.
  }
  if (state.length > entry.length) {
    entry.length = state.length;
    entry.tail_checksum = state.tail_checksum;
  }
  return {};
}

Status DiskStore::replay_appends(AllocationId id) {
  if (find_allocation(id)) {
    const auto file = TRY(directory_.open_allocation(id, true));
    for (const auto& [end, buffer] : unreplayed_appends_.at(id)) {
      const std::string_view bytes = buffer.get_view();
      TRY(file->append(end, {&bytes, 1}, compute_block_checksums(end, bytes),
                       CacheMode::kBuffered));
    }
  }
  std::unique_lock lock(mutex_);
  if (const auto position = entries_.find(id); position != entries_.end()) {
    position->second.awaits_replay = false;
    return {};
  }
  lock.unlock();
  return directory_.remove_allocation(id);  // A replay during its release may have created it.
}

Status DiskStore::finish_recovery() {
  if (is_recovered_) return {};
  Status result;
  for (auto entry = unreplayed_appends_.begin(); entry != unreplayed_appends_.end();) {
    Status status = replay_appends(entry->first);
    if (!status && status.error().code != ErrorCode::kNoSpace) return status;
    entry = status ? unreplayed_appends_.erase(entry) : std::next(entry);
    if (!status) result = std::move(status);
  }
  TRY(result);
  TRY(checkpoint_all());
  is_recovered_ = true;
  return {};
}

Status DiskStore::check_recovered() const {
  if (is_recovered_) return {};
  return make_error(ErrorCode::kNoSpace, "the disk has no space to replay the journal");
}

/// A checkpoint is background work, until commits start to depend on it.
Status DiskStore::sync_journaled_bytes(const AllocationFile& file,
                                       const Journal::Summary& summary) {
  if (!is_recovered_ || journal_.is_full()) return file.sync();
  const uint64_t size = std::min(summary.byte_count, summary.state.length);
  return file.sync_in_background(summary.state.length - size, size);
}

Status DiskStore::write_checkpoint(const Journal::Summaries& summaries) {
  std::vector<IndexRecord> records;
  for (const auto& [id, summary] : summaries) {
    if (!find_allocation(id)) continue;
    if (summary.byte_count > 0) {
      const auto file = directory_.open_allocation(id, false);
      if (!file && file.error().code != ErrorCode::kNotFound) return std::unexpected(file.error());
      const Status status =
          file ? sync_journaled_bytes(**file, summary) : std::unexpected(file.error());
      if (!status) mark_damaged(id, status.error());
    }
    if (const auto current = find_allocation(id)) {
      records.push_back(summary.state);
      records.back().is_damaged = current->is_damaged;
    }
  }
  TRY(sync_names());
  TRY(index_log_.append(records));
  // On a full disk the journal keeps the positions until a renewal has confirmed them.
  TRY(writer_positions_.save_file(path_));
  std::unique_lock lock(mutex_);
  const size_t live_count = entries_.size();
  lock.unlock();
  const Status status = index_log_.compact(
      live_count, [this](AllocationId id) { return find_allocation(id).has_value(); });
  if (!status) spdlog::warn("cannot compact the index: {}", status.error());
  return {};
}

Status DiskStore::checkpoint() {
  Status status = journal_.checkpoint(std::bind_front(&DiskStore::write_checkpoint, this));
  if (!status) record_disk_error(status.error());
  return status;
}

Status DiskStore::checkpoint_all() {
  if (!unreplayed_appends_.empty()) return check_recovered();
  return journal_.checkpoint_all(std::bind_front(&DiskStore::write_checkpoint, this));
}

}  // namespace exnode::depot
