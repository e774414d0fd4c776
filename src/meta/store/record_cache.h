#pragma once

#include <array>
#include <memory>
#include <mutex>
#include <vector>

#include "meta/store/rocks_store.h"

namespace exnode::meta {

/// Holds the results of recent gets from RocksDB, including absent records. Each belongs to one
/// immutable snapshot, so none needs invalidation. The oldest results are overwritten first
/// (journal/small-file-worst-case.md). Thread-safe, and never waits for another thread.
class RecordCache {
 public:
  using Value = std::optional<std::string>;
  static constexpr size_t kMaxValueBytes = 512;

  explicit RecordCache(size_t capacity_bytes);

  /// May return nothing at any time.
  std::optional<Value> find_value(uint64_t snapshot_id, const Key& key);
  void add_value(uint64_t snapshot_id, const Key& key, const Value& value);

 private:
  struct alignas(64) Partition {
    std::mutex mutex;
    std::unique_ptr<char[]> ring;     ///< Entries: a header, the key and the value.
    uint64_t end_position = 0;        ///< Only grows; a position modulo `ring_bytes_` is an offset.
    std::vector<uint64_t> positions;  ///< Of the last entry for each hash.
  };

  std::array<Partition, 32> partitions_;
  const size_t ring_bytes_;
};

/// Returns a view of the immutable `snapshot` whose gets use `cache`, as do its batch readers.
std::shared_ptr<const StoreSnapshot> add_record_cache(std::shared_ptr<const StoreSnapshot> snapshot,
                                                      std::shared_ptr<RecordCache> cache);

}  // namespace exnode::meta
