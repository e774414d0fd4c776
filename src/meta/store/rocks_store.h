#pragma once

#include <filesystem>
#include <future>
#include <memory>
#include <mutex>

#include "meta/store/overlay.h"

namespace exnode::meta {

class StoreMemory;
std::shared_ptr<StoreMemory> create_store_memory(size_t total_bytes);

class Database;
class WriteBuffer;

/// An immutable view of a store. It stays readable after the store is closed or replaced.
class StoreSnapshot : public Reader {
 public:
  /// Returns the last log entry that the view reflects.
  virtual uint64_t get_index() const = 0;
  /// Returns a reader of this view for one thread and one batch of work. It is several times faster
  /// for gets of neighboring keys in ascending order, and pins memory while it exists.
  virtual std::shared_ptr<const StoreSnapshot> create_batch_reader() const = 0;
};

/// One shard's state in RocksDB, below a write buffer that another thread flushes. There is no
/// write-ahead log: the Raft log is replayed from the applied index, which is flushed atomically
/// with the data. Unless noted, only get_snapshot() is thread-safe.
class RocksStore {
 public:
  /// Creates an empty store if `directory` has none.
  static Result<std::unique_ptr<RocksStore>> open(std::filesystem::path directory,
                                                  std::shared_ptr<StoreMemory> memory);
  /// Flushes all writes.
  ~RocksStore();

  /// Returns the state after the last write; cheap.
  std::shared_ptr<const StoreSnapshot> get_snapshot() const;
  /// Atomically writes `overlay` as the state at log index `index`.
  void write_changes(const Overlay& overlay, uint64_t index);

  uint64_t get_durable_index() const;
  /// Starts to make all writes durable, unless a flush is in progress, and returns at once.
  void request_flush();
  /// Makes all writes durable.
  void flush();
  /// Returns whether a compaction is running or due.
  bool is_compacting() const;
  Status create_checkpoint(const std::filesystem::path& directory);
  /// Checks every block of a checkpoint; kCorrupt if one is damaged. Thread-safe.
  Status verify_checkpoint(const std::filesystem::path& directory) const;
  /// Returns the state in a verified checkpoint, and changes no file. Thread-safe.
  Result<std::shared_ptr<const StoreSnapshot>> open_checkpoint(
      const std::filesystem::path& directory) const;
  /// Returns the paths of the live table files. Thread-safe.
  std::vector<std::filesystem::path> list_table_files() const;
  /// Checks every block of a table file, unless a compaction has deleted it.
  static Status verify_table_file(const std::filesystem::path& path);
  /// Checks the manifest in `directory`, which holds a store's table files, unless that is gone.
  static Status verify_manifest(const std::filesystem::path& directory);
  /// Replaces all state by renaming `directory`, a synced checkpoint.
  Status install_checkpoint(const std::filesystem::path& directory);
  /// Expires once the store and all its snapshots are destroyed and the database has closed.
  std::weak_ptr<const void> get_database_lifetime() const;

 private:
  RocksStore(std::filesystem::path directory, std::shared_ptr<StoreMemory> memory);

  Status open_generation(uint64_t generation);
  /// Tells `memory_` the size of the table files. Must not run concurrently with a flush.
  void update_table_bytes();
  /// Waits for the previous flush, and starts one of the active buffer unless that is empty.
  void start_flush();
  void wait_for_flush() const;
  /// Requires `snapshot_mutex_`. Returns the old snapshot, to be released without the mutex.
  std::shared_ptr<const StoreSnapshot> publish_snapshot();

  std::filesystem::path directory_;
  std::shared_ptr<StoreMemory> memory_;
  uint64_t generation_ = 0;  // Names the database's subdirectory; each checkpoint starts a new one.
  std::shared_ptr<Database> database_;
  std::future<void> flush_;
  size_t table_bytes_ = 0;

  mutable std::mutex snapshot_mutex_;  // For the members below.
  std::shared_ptr<const StoreSnapshot>
      base_;                             // The database, and the buffer that is being flushed.
  std::shared_ptr<WriteBuffer> buffer_;  // Null while no write is newer than `base_`.
  uint64_t buffer_version_ = 0;
  uint64_t applied_index_ = 0;
  std::shared_ptr<const StoreSnapshot> snapshot_;
};

}  // namespace exnode::meta
