#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <memory>
#include <mutex>

#include "common/inheriting_mutex.h"
#include "depot/allocation_directory.h"
#include "depot/allocation_store.h"
#include "depot/journal.h"
#include "proto/cluster_map.pb.h"

namespace exnode::depot {

/// A sync of at most this many new bytes copies them to the journal and does not sync their file.
inline constexpr size_t kMaxJournaledSize = 128 * kKiB;

struct StoreOptions {
  uint64_t capacity_bytes = 0;  ///< 0 uses the size of the file system.
  size_t journal_file_size = 16 * kMiB;
  PacingConfig pacing;
};

struct StoreUsage {
  uint64_t capacity_bytes = 0;
  uint64_t free_bytes = 0;
  uint64_t used_bytes = 0;
  uint64_t allocation_count = 0;
  pb::FileSystemSpace file_system;
};

/// The allocations in one directory; docs/internals/depot.md describes the format. Thread-safe, but
/// calls of append() and sync() for one allocation must not overlap.
class DiskStore final : public AllocationStore {
 public:
  using SyncCallback = std::move_only_function<void(Status)>;

  /// Recovers the synced bytes of all allocations. On a full disk it leaves a part of that to
  /// finish_recovery().
  static Result<std::unique_ptr<DiskStore>> open(const std::filesystem::path& directory,
                                                 const StoreOptions& options);

  /// Moves the journal's bytes to their files. Until that has succeeded, the store refuses appends,
  /// and reads of the affected allocations. One thread at a time.
  Status finish_recovery();
  /// Binds the checksums of the allocations that are created from now on; see AllocationEnd.
  void enable_bound_checksums() { binds_checksums_ = true; }

  /// Offset 0 creates the allocation. `checksums` is as in pb::AppendRequest. After a failure the
  /// allocation is unchanged.
  Status append(AllocationId id, uint64_t offset, const Buffer& bytes,
                std::span<const uint32_t> checksums, CacheMode mode) {
    return append_buffers(id, offset, {&bytes, 1}, checksums, mode, /*ignores_capacity=*/false);
  }
  /// As append(), for the concatenation of `buffers`. All but the last end at the end of a block.
  Status append_buffers(AllocationId id, uint64_t offset, std::span<const Buffer> buffers,
                        std::span<const uint32_t> checksums, CacheMode mode, bool ignores_capacity);

  /// Starts making all of the allocation durable; a following flush() completes that. After a
  /// failure the allocation refuses appends and syncs; it is damaged if its own file failed.
  /// `writer_position` is as in pb::AppendRequest.
  void sync(AllocationId id, SyncCallback callback,
            const pb::LineagePosition& writer_position = {}) {
    add_sync_record(sync_file(id), std::move(callback), writer_position);
  }
  /// The two halves of sync(), for a caller that syncs several files before it adds their records.
  Result<JournalRecord> sync_file(AllocationId id);
  void add_sync_record(Result<JournalRecord> record, SyncCallback callback,
                       const pb::LineagePosition& writer_position);
  /// Like sync(), for a writer's position alone.
  void sync_position(ShardId shard, const pb::LineagePosition& position, SyncCallback callback);
  /// Commits the pending syncs of all threads together, and runs their callbacks.
  void flush() { journal_.flush(); }

  /// Returns the verified blocks that cover the range. Marks the allocation as damaged on a read
  /// error or checksum mismatch; a following flush() makes that durable. Also fails with kCorrupt
  /// if the allocation's checksums are not bound and differ from `expected`.
  Result<BlockRange> read(AllocationId id, uint64_t offset, uint64_t length,
                          ReadMode mode = ReadMode::kBlocking, ExpectedFragment expected = {});

  /// Like read(), but returns nothing if that would block or fail.
  std::optional<BlockRange> read_cached(AllocationId id, uint64_t offset, uint64_t length,
                                        ExpectedFragment expected = {});

  /// Marks a listed allocation as damaged if its file is absent or too short, and returns whether
  /// it is damaged. Blocks on the disk.
  bool detect_damage(const AllocationInfo& allocation);
  /// Returns false also for an absent or empty allocation.
  bool has_unbound_checksums(AllocationId id) const;
  /// Marks the allocation as damaged if a read with `expected` would fail. Blocks on the disk.
  void detect_wrong_fragment(AllocationId id, ExpectedFragment expected);
  /// If the allocation's file is longer than it, lists it as changed, so that lease renewal asks
  /// its shard and calls remove_tail(). Blocks on the disk.
  void detect_tail(AllocationId id);
  /// Calls detect_tail() for the newest allocations of `shard`, which a crash may have interrupted.
  void detect_recent_tails(ShardId shard);

  bool needs_checkpoint() const { return is_recovered_ && journal_.needs_checkpoint(); }
  /// Frees journal space. One thread at a time.
  Status checkpoint();
  /// Empties the journal, which shortens the next start. No other thread may be using the store.
  Status checkpoint_all();

  /// Fails unless the store's paths still name its files, as after a removal or an unmount.
  Status check_paths() const;
  const std::filesystem::path& get_allocations_path() const { return directory_.get_path(); }
  std::filesystem::path get_allocation_path(AllocationId id) const {
    return directory_.get_path(id);
  }
  /// Returns a count that rises whenever the device completes a write.
  uint64_t get_device_write_count() const { return device_write_count_; }
  /// Counts the attempted deletions of allocations.
  uint64_t get_release_count() const { return release_count_; }
  std::optional<TimePoint> get_commit_start_time() { return journal_.get_commit_start_time(); }
  /// Returns the first failure of a write, a sync or an open since the previous call.
  std::optional<Error> take_disk_error();

  DeviceScheduler& get_device() { return *device_; }
  Result<StoreUsage> get_usage() const;
  /// Returns the allocation with the lowest ID that is at least `start`.
  std::optional<AllocationInfo> find_next_allocation(AllocationId start) const;
  /// Returns the highest ID of an allocation of `shard` or a lower one, or 0.
  AllocationId get_highest_id(ShardId shard) const;

  std::vector<ShardId> list_shards() const override;
  std::vector<AllocationInfo> list_allocations(ShardId shard, AllocationId start,
                                               size_t limit) const override;
  std::optional<AllocationInfo> find_allocation(AllocationId id) const override;
  std::vector<AllocationInfo> take_changed_allocations() override;
  Status release_allocations(std::span<const AllocationId> ids) override;
  void remove_tail(AllocationId id) override;
  WriterPositions& get_writer_positions() override { return writer_positions_; }

 private:
  struct Entry {
    uint64_t length : 57 = 0;
    uint64_t is_bound : 1 = 0;
    uint64_t awaits_replay : 1 = 0;  // Its file may lack bytes that are in the journal.
    uint64_t is_damaged : 1 = 0;
    uint64_t is_sealed : 1 = 0;        // A write or journal record was lost, so none may follow.
    uint64_t is_name_durable : 1 = 0;  // The directory was synced after the file's creation.
    uint64_t is_appending : 1 = 0;
    uint64_t has_tail : 1 = 0;  // Its file may hold bytes past `length`.
    uint32_t tail_checksum = 0;
    uint32_t unsynced_size = 0;  // Saturates.

    Status check_writable(AllocationId id) const;
    AllocationEnd get_end() const { return {length, tail_checksum, is_bound != 0}; }
    AllocationInfo get_info(AllocationId id) const { return {id, length, is_damaged != 0}; }
  };

  DiskStore(const std::filesystem::path& directory, const StoreOptions& options,
            std::unique_ptr<DeviceScheduler> device);

  /// Returns the ID, which no allocation has, of the journal records that hold a writer's position.
  static AllocationId get_position_record_id(ShardId shard) { return make_id(shard + 1, 0) - 1; }
  void add_position_record(ShardId shard, const pb::LineagePosition& position,
                           SyncCallback callback);

  Status load_index();
  Status replay_record(const JournalRecord& record, absl::btree_set<AllocationId>& recreated_ids);
  Status replay_appends(AllocationId id);
  Status check_recovered() const;
  Status sync_journaled_bytes(const AllocationFile& file, const Journal::Summary& summary);
  bool has_spare_space(uint64_t size) const;
  Status write_checkpoint(const Journal::Summaries& summaries);

  Result<Entry> get_entry(AllocationId id) const;
  Result<Entry> get_writable_entry(AllocationId id) const;
  Status begin_append(AllocationId id, uint64_t offset, uint64_t reserved_size,
                      bool ignores_capacity);
  Status finish_append(AllocationId id, const Result<AllocationEnd>& end, uint64_t reserved_size);
  Result<std::shared_ptr<AllocationFile>> open_existing_file(AllocationId id);
  Status sync_names();
  Result<Buffer> prepare_sync(AllocationId id, const Entry& entry, const AllocationFile& file);
  void record_disk_error(const Error& error);
  void seal_allocation(AllocationId id);
  void mark_damaged(AllocationId id, const Error& cause);

  std::filesystem::path path_;
  StoreOptions options_;
  uint64_t file_system_id_ = 0;
  std::unique_ptr<DeviceScheduler> device_;
  AllocationDirectory directory_;
  IndexLog index_log_;
  Journal journal_;
  WriterPositions writer_positions_;
  /// The journaled appends that finish_recovery() has yet to repeat, each with the end before it.
  absl::btree_map<AllocationId, std::vector<std::pair<AllocationEnd, Buffer>>> unreplayed_appends_;
  std::atomic<bool> is_recovered_ = false;
  std::atomic<bool> binds_checksums_ = false;

  mutable InheritingMutex mutex_;
  absl::btree_map<AllocationId, Entry> entries_;
  absl::btree_set<AllocationId> changed_ids_;
  std::vector<AllocationId> created_ids_;  // Since the last sync_names().
  uint64_t used_bytes_ = 0;                // Includes appends in progress.
  std::optional<Error> disk_error_;
  std::atomic<uint64_t> device_write_count_ = 0;
  std::atomic<uint64_t> release_count_ = 0;
  std::atomic<TimePoint> last_release_time_;
  std::atomic<TimePoint> release_pacing_deadline_;
};

}  // namespace exnode::depot
