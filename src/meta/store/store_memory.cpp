#include "meta/store/store_memory.h"

#include <algorithm>

#include "common/buffer.h"
#include "common/metrics.h"

namespace exnode::meta {
namespace {

/// Bounds the log that a restart replays.
constexpr size_t kMaxBufferBytes = 32 * kMiB;
constexpr size_t kMinBufferBytes = kMiB;
/// A store holds two buffers and, during a flush, copies in a write batch and in a memtable.
constexpr size_t kBuffersPerStore = 4;

constexpr size_t kMinCacheBytes = 4 * kMiB;
/// Every live block fits, although dead ones may fill the cache's high-priority half and the
/// allocator rounds sizes up.
constexpr size_t kCacheBytesPerTableByte = 3;

/// Up to the inodes and extents of about 60,000 small files, which a leader reads when it plans
/// their copies, and again when it applies their swaps.
size_t get_record_cache_bytes(size_t total_bytes) { return std::min(total_bytes / 32, 16 * kMiB); }

}  // namespace

StoreMemory::StoreMemory(size_t total_bytes)
    : total_bytes_(total_bytes),
      block_cache_(rocksdb::NewLRUCache(total_bytes / 2)),
      record_cache_(std::make_shared<RecordCache>(get_record_cache_bytes(total_bytes))) {}

size_t StoreMemory::get_buffer_limit() const {
  const size_t budget = total_bytes_ / 2 - get_record_cache_bytes(total_bytes_);
  return std::clamp(budget / kBuffersPerStore / store_count_, kMinBufferBytes, kMaxBufferBytes);
}

void StoreMemory::update_table_bytes(size_t old_bytes, size_t new_bytes) {
  static auto& capacity_gauge =
      get_gauge("exnode_meta_block_cache_limit_bytes", "Current capacity of the block cache.");
  const std::lock_guard lock(mutex_);
  table_bytes_ = table_bytes_ - old_bytes + new_bytes;
  const size_t capacity =
      std::min(total_bytes_ / 2, kMinCacheBytes + kCacheBytesPerTableByte * table_bytes_);
  block_cache_->SetCapacity(capacity);
  capacity_gauge.Set(static_cast<double>(capacity));
}

void StoreMemory::publish_usage() const {
  static auto& gauge = get_gauge("exnode_meta_block_cache_bytes", "Memory of the cached blocks.");
  gauge.Set(static_cast<double>(block_cache_->GetUsage()));
}

}  // namespace exnode::meta
