#include "meta/store/rocks_store.h"

#include <fcntl.h>
#include <pthread.h>
#include <rocksdb/convenience.h>
#include <rocksdb/db.h>
#include <rocksdb/filter_policy.h>
#include <rocksdb/table.h>
#include <rocksdb/utilities/checkpoint.h>
#include <rocksdb/utilities/table_properties_collectors.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <charconv>

#include "common/buffer.h"
#include "common/clock.h"
#include "common/file.h"
#include "meta/store/batch_reader.h"
#include "meta/store/buffered_snapshot.h"
#include "meta/store/cached_read_scope.h"
#include "meta/store/rocks_environment.h"
#include "meta/store/store_memory.h"
#include "meta/store/system_keys.h"
#include "protocol/operations/operation.h"

namespace exnode::meta {

std::shared_ptr<StoreMemory> create_store_memory(size_t total_bytes) {
  return std::make_shared<StoreMemory>(total_bytes);
}

/// An open RocksDB database, shared with its snapshots.
class Database {
 public:
  Database() = default;
  Database(const Database&) = delete;
  Database& operator=(const Database&) = delete;
  ~Database() {
    for (auto* family : families) rocks->DestroyColumnFamilyHandle(family).PermitUncheckedError();
    rocks.reset();
    std::error_code ignored;  // The next open removes what is left.
    if (is_replaced) std::filesystem::remove_all(directory, ignored);
  }

  rocksdb::ColumnFamilyHandle* get_family(Family family) const {
    return families[static_cast<size_t>(family)];
  }

  std::filesystem::path directory;
  std::unique_ptr<rocksdb::DB> rocks;
  std::vector<rocksdb::ColumnFamilyHandle*> families;
  bool is_replaced = false;
  std::shared_ptr<int> lifetime = std::make_shared<int>();
};

namespace {

constexpr std::array<const char*, kFamilyCount> kFamilyNames{"default", "namespace", "layout",
                                                             "work"};

void check_status(const rocksdb::Status& status, const Database& database) {
  if (status.ok()) return;
  if (status.IsIncomplete() && CachedReadScope::is_active()) throw UncachedRead();
  exit_on_storage_failure(
      fmt::format("store {} failed: {}", database.directory.string(), status.ToString()));
}

Status convert_status(const rocksdb::Status& status, std::string_view operation,
                      const std::filesystem::path& directory) {
  if (status.ok()) return {};
  return make_error(status.IsCorruption() ? ErrorCode::kCorrupt : ErrorCode::kIo,
                    "cannot {} {}: {}", operation, directory.string(), status.ToString());
}

std::optional<std::string> read_value(const Database& database, const rocksdb::ReadOptions& options,
                                      const Key& key) {
  std::string value;
  const rocksdb::Status status =
      database.rocks->Get(options, database.get_family(key.get_family()), key.get_bytes(), &value);
  if (status.IsNotFound()) return std::nullopt;
  check_status(status, database);
  // RocksDB can report a record that it could not read from memory as an empty one.
  if (value.empty() && CachedReadScope::is_active()) throw UncachedRead();
  return value;
}

/// Returns 0 if `text` is not a decimal number.
uint64_t parse_number(std::string_view text) {
  uint64_t number = 0;
  std::from_chars(text.data(), text.data() + text.size(), number);
  return number;
}

uint64_t read_number(const Database& database, const Key& key,
                     const rocksdb::ReadOptions& options = {}) {
  return parse_number(read_value(database, options, key).value_or(""));
}

/// Returns the smallest key above all that begin with `prefix`, or an empty string if none is.
std::string get_prefix_end(std::string_view prefix) {
  std::string end(prefix.substr(0, prefix.find_last_not_of('\xff') + 1));
  if (!end.empty()) ++end.back();
  return end;
}

class RocksSnapshot final : public StoreSnapshot,
                            public std::enable_shared_from_this<RocksSnapshot> {
 public:
  RocksSnapshot(std::shared_ptr<Database> database, uint64_t index)
      : database_(std::move(database)), index_(index) {
    options_.snapshot = database_->rocks->GetSnapshot();
  }
  ~RocksSnapshot() override { database_->rocks->ReleaseSnapshot(options_.snapshot); }

  uint64_t get_index() const override { return index_; }

  std::shared_ptr<const StoreSnapshot> create_batch_reader() const override {
    return std::make_shared<BatchReader>(shared_from_this(), [this](Family family) {
      rocksdb::ReadOptions options = options_;
      options.max_skippable_internal_keys = BatchReader::kMaxSkippedVersionCount;
      return std::unique_ptr<rocksdb::Iterator>(
          database_->rocks->NewIterator(options, database_->get_family(family)));
    });
  }

  std::optional<std::string> get(const Key& key) const override {
    return read_value(*database_, get_options(), key);
  }

  void scan(const Key& prefix, const Key& start, Visitor visitor) const override {
    scan_range(get_options(), prefix, start, visitor);
  }

  void scan_uncached(const Key& prefix, const Key& start, Visitor visitor) const override {
    rocksdb::ReadOptions options = get_options();
    options.fill_cache = false;
    scan_range(options, prefix, start, visitor);
  }

  bool is_unchanged_since(const Key& /*key*/, uint64_t index) const override {
    return index_ <= index;
  }

 private:
  rocksdb::ReadOptions get_options() const {
    rocksdb::ReadOptions options = options_;
    if (CachedReadScope::is_active()) options.read_tier = rocksdb::kBlockCacheTier;
    return options;
  }

  void scan_range(rocksdb::ReadOptions options, const Key& prefix, const Key& start,
                  Visitor visitor) const {
    const std::string end = get_prefix_end(prefix.get_bytes());
    const rocksdb::Slice end_slice(end);
    if (!end.empty()) options.iterate_upper_bound = &end_slice;
    const std::unique_ptr<rocksdb::Iterator> iterator(
        database_->rocks->NewIterator(options, database_->get_family(prefix.get_family())));
    iterator->Seek(std::max(prefix.get_bytes(), start.get_bytes()));
    while (iterator->Valid() &&
           visitor(iterator->key().ToStringView(), iterator->value().ToStringView())) {
      iterator->Next();
    }
    check_status(iterator->status(), *database_);
  }

  std::shared_ptr<Database> database_;
  uint64_t index_;
  rocksdb::ReadOptions options_;
};

rocksdb::DBOptions make_database_options() {
  rocksdb::DBOptions options;
  set_rocks_environment(options);
  options.create_if_missing = true;
  options.create_missing_column_families = true;
  options.atomic_flush = true;
  // With one writer, this lets the skip list resume each insertion from the previous key.
  options.allow_concurrent_memtable_write = false;
  options.max_background_jobs = 8;
  options.bytes_per_sync = kMiB;  // A burst of write-back would delay the Raft log's syncs.
  options.avoid_unnecessary_blocking_io = true;
  options.allow_fallocate = false;
  options.max_file_opening_threads = 2;
  options.max_manifest_file_size = 16 * kMiB;
  options.stats_dump_period_sec = 0;
  options.stats_persist_period_sec = 0;
  return options;
}

rocksdb::BlockBasedTableOptions make_table_options(std::shared_ptr<rocksdb::Cache> block_cache) {
  // Partitioned indexes and filters in the block cache keep memory independent of the inode count.
  rocksdb::BlockBasedTableOptions table;
  table.block_cache = std::move(block_cache);
  table.filter_policy.reset(rocksdb::NewBloomFilterPolicy(10));
  table.index_type = rocksdb::BlockBasedTableOptions::kTwoLevelIndexSearch;
  table.partition_filters = true;
  table.cache_index_and_filter_blocks = true;
  table.pin_l0_filter_and_index_blocks_in_cache = true;
  return table;
}

rocksdb::ColumnFamilyOptions make_family_options(const StoreMemory& memory) {
  rocksdb::ColumnFamilyOptions options;
  options.table_factory.reset(
      rocksdb::NewBlockBasedTableFactory(make_table_options(memory.get_block_cache())));
  options.arena_block_size = 256 * kKiB;
  options.level_compaction_dynamic_level_bytes = true;
  options.compression = rocksdb::kLZ4Compression;
  // Queues and emptied directories leave runs of deletion markers, which slow scans.
  options.table_properties_collector_factories.push_back(
      rocksdb::NewCompactOnDeletionCollectorFactory(8192, 4096));
  return options;
}

std::vector<rocksdb::ColumnFamilyDescriptor> describe_families(const StoreMemory& memory,
                                                               size_t family_count) {
  std::vector<rocksdb::ColumnFamilyDescriptor> families;
  families.reserve(family_count);
  for (const char* name : std::span(kFamilyNames).first(family_count)) {
    families.emplace_back(name, make_family_options(memory));
  }
  return families;
}

Result<std::shared_ptr<Database>> open_read_only(const std::filesystem::path& directory,
                                                 const StoreMemory& memory, size_t family_count) {
  auto database = std::make_shared<Database>();
  database->directory = directory;
  rocksdb::DBOptions options;
  options.max_file_opening_threads = 1;
  rocksdb::DB* rocks = nullptr;
  TRY(convert_status(
      rocksdb::DB::OpenForReadOnly(options, directory, describe_families(memory, family_count),
                                   &database->families, &rocks),
      "open store", directory));
  database->rocks.reset(rocks);
  return database;
}

std::vector<std::filesystem::path> list_live_tables(const Database& database) {
  std::vector<rocksdb::LiveFileMetaData> files;
  database.rocks->GetLiveFilesMetaData(&files);
  std::vector<std::filesystem::path> paths;
  paths.reserve(files.size());
  for (const auto& file : files) paths.push_back(database.directory / file.relative_filename);
  return paths;
}

/// Opens only the first column family, read-only, so that a newer store is refused unmodified.
Status check_format_version(const std::filesystem::path& directory, const StoreMemory& memory) {
  if (access((directory / "CURRENT").c_str(), F_OK) != 0) return {};
  const auto database = TRY(open_read_only(directory, memory, 1));
  const uint64_t version = read_number(*database, system_keys::make_format_version_key());
  if (version <= op::kFormatVersion) return {};
  return make_error(ErrorCode::kUnsupportedVersion,
                    "store {} has format version {}; this program supports {}", directory.string(),
                    version, op::kFormatVersion);
}

/// Durably stores `buffer` as the state at log index `index`. One batch makes that atomic.
void flush_buffer(const Database& database, const WriteBuffer& buffer, uint64_t index) {
  rocksdb::WriteBatch batch(buffer.get_memory_bytes());
  const auto add_change = [&](Family family, std::string_view key, WriteBuffer::Value value) {
    auto* handle = database.get_family(family);
    check_status(value ? batch.Put(handle, key, *value) : batch.Delete(handle, key), database);
  };
  const Key index_key = system_keys::make_applied_index_key();
  add_change(index_key.get_family(), index_key.get_bytes(), std::to_string(index));
  buffer.visit_changes(add_change);
  rocksdb::WriteOptions options;
  options.disableWAL = true;
  check_status(database.rocks->Write(options, &batch), database);
  check_status(database.rocks->Flush({}, database.families), database);
}

/// Returns the uncompressed size of the live table files.
size_t count_table_bytes(const Database& database) {
  size_t byte_count = 0;
  for (auto* family : database.families) {
    rocksdb::TablePropertiesCollection tables;
    check_status(database.rocks->GetPropertiesOfAllTables(family, &tables), database);
    for (const auto& [name, table] : tables) {
      byte_count +=
          table->raw_key_size + table->raw_value_size + table->index_size + table->filter_size;
    }
  }
  return byte_count;
}

/// Returns the newest generation in `directory`, or 1, and deletes the others.
Result<uint64_t> select_generation(const std::filesystem::path& directory) {
  std::error_code error;
  std::map<uint64_t, std::filesystem::path> generations;
  for (const auto& entry : std::filesystem::directory_iterator(directory, error)) {
    const uint64_t generation = parse_number(entry.path().filename().string());
    if (generation != 0) generations[generation] = entry.path();
  }
  while (!error && generations.size() > 1) {
    std::filesystem::remove_all(generations.extract(generations.begin()).mapped(), error);
  }
  if (error) {
    return make_error(ErrorCode::kIo, "cannot open {}: {}", directory.string(), error.message());
  }
  return generations.empty() ? 1 : generations.begin()->first;
}

}  // namespace

Result<std::unique_ptr<RocksStore>> RocksStore::open(std::filesystem::path directory,
                                                     std::shared_ptr<StoreMemory> memory) {
  TRY(exnode::create_directories(directory));
  const uint64_t generation = TRY(select_generation(directory));
  TRY(exnode::create_directories(directory / std::to_string(generation)));
  std::unique_ptr<RocksStore> store(new RocksStore(std::move(directory), std::move(memory)));
  TRY(store->open_generation(generation));
  return store;
}

RocksStore::RocksStore(std::filesystem::path directory, std::shared_ptr<StoreMemory> memory)
    : directory_(std::move(directory)), memory_(std::move(memory)) {
  memory_->add_store();
}

RocksStore::~RocksStore() {
  flush();
  memory_->update_table_bytes(table_bytes_, 0);
  memory_->remove_store();
}

Status RocksStore::open_generation(uint64_t generation) {
  auto database = std::make_shared<Database>();
  database->directory = directory_ / std::to_string(generation);
  TRY(check_format_version(database->directory, *memory_));
  const auto families = describe_families(*memory_, kFamilyCount);
  rocksdb::DB* rocks = nullptr;
  TRY(convert_status(rocksdb::DB::Open(make_database_options(), database->directory, families,
                                       &database->families, &rocks),
                     "open store", database->directory));
  database->rocks.reset(rocks);

  if (database_) database_->is_replaced = true;
  {
    const std::lock_guard lock(snapshot_mutex_);  // For list_table_files().
    database_.swap(database);
  }
  generation_ = generation;
  update_table_bytes();
  const uint64_t index = read_number(*database_, system_keys::make_applied_index_key());
  std::shared_ptr<const StoreSnapshot> old_snapshot;
  const std::lock_guard lock(snapshot_mutex_);
  base_ = add_record_cache(std::make_shared<RocksSnapshot>(database_, index),
                           memory_->get_record_cache());
  buffer_ = nullptr;
  old_snapshot = publish_snapshot();
  return {};
}

std::shared_ptr<const StoreSnapshot> RocksStore::get_snapshot() const {
  const std::lock_guard lock(snapshot_mutex_);
  return snapshot_;
}

std::shared_ptr<const StoreSnapshot> RocksStore::publish_snapshot() {
  return std::exchange(snapshot_, buffer_ ? std::make_shared<BufferedSnapshot>(
                                                base_, buffer_, buffer_version_, applied_index_)
                                          : base_);
}

void RocksStore::update_table_bytes() {
  const size_t new_bytes = count_table_bytes(*database_);
  memory_->update_table_bytes(std::exchange(table_bytes_, new_bytes), new_bytes);
}

void RocksStore::write_changes(const Overlay& overlay, uint64_t index) {
  const size_t limit = memory_->get_buffer_limit();
  const auto buffer = buffer_ ? buffer_ : std::make_shared<WriteBuffer>(limit);
  const uint64_t version = buffer->add_version(overlay, index);
  std::unique_lock lock(snapshot_mutex_);
  buffer_ = buffer;
  buffer_version_ = version;
  applied_index_ = index;
  const auto old_snapshot = publish_snapshot();
  lock.unlock();
  if (buffer->get_memory_bytes() >= 2 * limit) wait_for_flush();
  if (buffer->get_memory_bytes() >= limit) request_flush();
}

void RocksStore::wait_for_flush() const {
  if (flush_.valid()) flush_.wait();
}

void RocksStore::start_flush() {
  wait_for_flush();
  if (!buffer_) return;
  std::unique_lock lock(snapshot_mutex_);
  base_ = snapshot_;
  std::shared_ptr<const WriteBuffer> full_buffer = std::move(buffer_);
  lock.unlock();
  const auto flush = [this, index = applied_index_](std::shared_ptr<const WriteBuffer> buffer) {
    pthread_setname_np(pthread_self(), "store-flush");
    flush_buffer(*database_, *buffer, index);
    update_table_bytes();
    auto base = add_record_cache(std::make_shared<RocksSnapshot>(database_, index),
                                 memory_->get_record_cache());
    std::shared_ptr<const StoreSnapshot> old_snapshot;
    const std::lock_guard flush_lock(snapshot_mutex_);
    base_.swap(base);
    old_snapshot = publish_snapshot();
  };
  flush_ = std::async(std::launch::async, flush, std::move(full_buffer));
}

std::weak_ptr<const void> RocksStore::get_database_lifetime() const { return database_->lifetime; }

uint64_t RocksStore::get_durable_index() const {
  rocksdb::ReadOptions options;
  options.read_tier = rocksdb::kPersistedTier;  // Skips memtables, as the WAL is disabled.
  return read_number(*database_, system_keys::make_applied_index_key(), options);
}

void RocksStore::request_flush() {
  if (!flush_.valid() || flush_.wait_for(Duration::zero()) == std::future_status::ready)
    start_flush();
}

void RocksStore::flush() {
  start_flush();
  wait_for_flush();
}

bool RocksStore::is_compacting() const {
  const auto get_count = [&](const std::string& property) {
    uint64_t count = 0;
    database_->rocks->GetAggregatedIntProperty(property, &count);
    return count;
  };
  using Properties = rocksdb::DB::Properties;
  // No compaction starts after an error.
  return get_count(Properties::kBackgroundErrors) == 0 &&
         get_count(Properties::kCompactionPending) +
                 get_count(Properties::kNumRunningCompactions) !=
             0;
}

Status RocksStore::create_checkpoint(const std::filesystem::path& directory) {
  flush();
  rocksdb::Checkpoint* created = nullptr;
  check_status(rocksdb::Checkpoint::Create(database_->rocks.get(), &created), *database_);
  const std::unique_ptr<rocksdb::Checkpoint> checkpoint(created);
  return convert_status(checkpoint->CreateCheckpoint(directory), "create checkpoint", directory);
}

Status RocksStore::verify_checkpoint(const std::filesystem::path& directory) const {
  const auto database = TRY(open_read_only(directory, *memory_, kFamilyCount));
  for (const std::filesystem::path& path : list_live_tables(*database))
    TRY(verify_table_file(path));
  return {};
}

Result<std::shared_ptr<const StoreSnapshot>> RocksStore::open_checkpoint(
    const std::filesystem::path& directory) const {
  const auto database = TRY(open_read_only(directory, *memory_, kFamilyCount));
  return std::make_shared<RocksSnapshot>(
      database, read_number(*database, system_keys::make_applied_index_key()));
}

std::vector<std::filesystem::path> RocksStore::list_table_files() const {
  std::unique_lock lock(snapshot_mutex_);
  const std::shared_ptr<Database> database = database_;
  lock.unlock();
  return list_live_tables(*database);
}

Status RocksStore::verify_manifest(const std::filesystem::path& directory) {
  const std::string current = read_file(directory / "CURRENT").value_or("");
  if (const auto file = open_file(directory / current.substr(0, current.find('\n')), O_RDONLY))
    posix_fadvise(file->get(), 0, 0, POSIX_FADV_DONTNEED);
  std::vector<std::string> families;
  const rocksdb::Status status = rocksdb::DB::ListColumnFamilies({}, directory, &families);
  // A snapshot may have replaced the store, or RocksDB its manifest.
  return status.IsPathNotFound() ? Status()
                                 : convert_status(status, "verify the manifest of", directory);
}

Status RocksStore::verify_table_file(const std::filesystem::path& path) {
  // The page cache would hide corruption on the disk. Direct reads also leave it unchanged.
  rocksdb::EnvOptions options;
  options.use_direct_reads = open_file(path, O_RDONLY | O_DIRECT).has_value();
  if (const auto file = open_file(path, O_RDONLY); file && !options.use_direct_reads)
    posix_fadvise(file->get(), 0, 0, POSIX_FADV_DONTNEED);
  // Only pinning reads the partitions of a filter. All copies of a file have the same cache keys,
  // so the node's cache would hide their corruption.
  auto table = make_table_options(rocksdb::NewLRUCache(kMiB, /*num_shard_bits=*/0));
  table.metadata_cache_options.top_level_index_pinning = rocksdb::PinningTier::kAll;
  table.metadata_cache_options.partition_pinning = rocksdb::PinningTier::kAll;
  rocksdb::Options table_options;
  table_options.table_factory.reset(rocksdb::NewBlockBasedTableFactory(table));
  const rocksdb::Status status = rocksdb::VerifySstFileChecksum(table_options, options, path);
  if (!status.ok() && access(path.c_str(), F_OK) != 0 && errno == ENOENT) return {};
  return convert_status(status, "verify", path);
}

Status RocksStore::install_checkpoint(const std::filesystem::path& directory) {
  wait_for_flush();
  const std::filesystem::path target = directory_ / std::to_string(generation_ + 1);
  TRY(sync_directory(directory));
  if (::rename(directory.c_str(), target.c_str()) != 0) {
    return make_system_error("rename", directory.string());
  }
  TRY(sync_directory(directory_));
  return open_generation(generation_ + 1);
}

}  // namespace exnode::meta

#ifdef __SANITIZE_THREAD__
// The system's RocksDB is not instrumented, so ThreadSanitizer misses the atomics that order the
// reads and writes of its memtables. It also confuses the descriptors of the mount's threads that
// have a table of their own.
extern "C" const char* __tsan_default_suppressions() {
  return "race:librocksdb.so\nrace:mount/self_client.cpp\nrace:mount/superblock_pin.cpp\n";
}
#endif
