#pragma once

#include <rocksdb/cache.h>

#include <atomic>
#include <memory>
#include <mutex>

#include "meta/store/record_cache.h"

namespace exnode::meta {

/// The memory that all stores of a node share: at most half of `total_bytes` for the block cache,
/// and half for the write buffers and the record cache. Thread-safe.
class StoreMemory {
 public:
  explicit StoreMemory(size_t total_bytes);

  void add_store() { ++store_count_; }
  void remove_store() { --store_count_; }
  /// Returns the size at which a store flushes its write buffer.
  size_t get_buffer_limit() const;

  const std::shared_ptr<RecordCache>& get_record_cache() const { return record_cache_; }
  const std::shared_ptr<rocksdb::Cache>& get_block_cache() const { return block_cache_; }
  /// Records a change in the uncompressed size of one store's table files. RocksDB keeps the blocks
  /// of deleted files until its cache is full, so the capacity follows the size of the live ones.
  void update_table_bytes(size_t old_bytes, size_t new_bytes);
  /// Sets the metric of the block cache's usage.
  void publish_usage() const;

 private:
  const size_t total_bytes_;
  const std::shared_ptr<rocksdb::Cache> block_cache_;
  const std::shared_ptr<RecordCache> record_cache_;
  std::atomic<size_t> store_count_ = 0;
  std::mutex mutex_;
  size_t table_bytes_ = 0;
};

}  // namespace exnode::meta
