#pragma once

#include <absl/container/btree_set.h>

#include <atomic>
#include <map>
#include <memory>
#include <mutex>
#include <span>

#include "meta/store/merge_changes.h"
#include "meta/store/overlay.h"

namespace exnode::meta {

/// The versions of recently written records. It replaces RocksDB's memtable on the apply thread,
/// whose skip list costs several microseconds an operation (journal/swap-throughput.md). One
/// thread writes; any number may read meanwhile, and a get takes no lock.
class WriteBuffer {
 public:
  /// A missing value marks an erased key.
  using Value = std::optional<std::string_view>;

  /// `expected_bytes` sizes the hash table.
  explicit WriteBuffer(size_t expected_bytes);
  ~WriteBuffer();

  /// Adds the changes of `overlay` as one version, and returns its number. `log_index` is that of
  /// the last entry that made them.
  uint64_t add_version(const Overlay& overlay, uint64_t log_index);
  /// Must not run concurrently with add_version.
  size_t get_memory_bytes() const { return memory_bytes_; }

  /// Returns the last change of `key` up to `version`, if there is one.
  std::optional<Value> find_change(const Key& key, uint64_t version) const;
  /// Returns at least the `log_index` of each change of `key`. It reads no record, which would cost
  /// several cache misses.
  uint64_t get_change_index_bound(const Key& key) const;
  /// Applies the changes up to `version` to the scan that `scan_base` performs.
  void scan(const Key& prefix, const Key& start, uint64_t version, BaseScan scan_base,
            Reader::Visitor visitor) const;
  /// Visits the last change of each key, in order. The buffer must no longer be written.
  void visit_changes(absl::FunctionRef<void(Family, std::string_view, Value)> visitor) const;

 private:
  struct Change;
  struct Record;
  class Cursor;

  /// Holds the 16 key bytes after the table byte, so that few comparisons read a record.
  struct IndexEntry {
    IndexEntry(std::string_view key, const Record* indexed_record);
    bool operator<(const IndexEntry& other) const;

    std::array<uint64_t, 2> key_words;
    const Record* record;  ///< Null precedes all records with these words.
  };
  using Table = std::pair<Family, uint8_t>;

  std::atomic<uint64_t>& get_bucket(size_t hash) const {
    return buckets_[hash & (buckets_.size() - 1)];
  }
  Record* find_record(Family family, std::string_view key, size_t hash) const;
  /// Returns the record of `key` if it is new.
  const Record* add_change(Family family, std::string_view key, Value value);
  void index_records(std::span<const Record* const> records);
  /// Returns a new `Header` that is followed by `bytes`.
  template <typename Header>
  Header* allocate_with_bytes(std::string_view bytes);

  std::vector<std::unique_ptr<char[]>> blocks_;
  std::span<char> free_bytes_;  // The end of the last block.
  /// The address of a chain's first record, below a Bloom filter of the chain's keys, which spares
  /// most lookups of absent keys a cache miss.
  mutable std::vector<std::atomic<uint64_t>> buckets_;
  std::array<std::atomic<uint64_t>, 4096> change_indexes_{};  ///< The last one for each key hash.
  uint64_t version_ = 0;
  size_t memory_bytes_ = 0;
  mutable std::mutex index_mutex_;
  std::map<Table, absl::btree_set<IndexEntry>> indexes_;
};

}  // namespace exnode::meta
