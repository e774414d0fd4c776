#include "meta/store/record_cache.h"

#include <absl/hash/hash.h>

#include <atomic>
#include <cstring>

namespace exnode::meta {
namespace {

/// Of the capacity, so that a ring of small entries has about three hash slots for each.
constexpr size_t kBytesPerSlot = 40;
constexpr size_t kMaxKeyBytes = 64;

struct EntryHeader {
  uint64_t snapshot_id;
  uint16_t key_size;
  uint16_t value_size;
  Family family;
  bool has_value;
};

constexpr size_t kMaxEntryBytes = sizeof(EntryHeader) + kMaxKeyBytes + RecordCache::kMaxValueBytes;

size_t hash_key(uint64_t snapshot_id, const Key& key) {
  return absl::HashOf(snapshot_id, key.get_family(), key.get_bytes());
}

class CachingSnapshot final : public StoreSnapshot {
 public:
  CachingSnapshot(std::shared_ptr<const StoreSnapshot> base, std::shared_ptr<RecordCache> cache,
                  uint64_t id)
      : base_(std::move(base)), cache_(std::move(cache)), id_(id) {}

  uint64_t get_index() const override { return base_->get_index(); }
  std::shared_ptr<const StoreSnapshot> create_batch_reader() const override {
    return std::make_shared<CachingSnapshot>(base_->create_batch_reader(), cache_, id_);
  }
  std::optional<std::string> get(const Key& key) const override {
    if (auto cached = cache_->find_value(id_, key)) return std::move(*cached);
    RecordCache::Value value = base_->get(key);
    cache_->add_value(id_, key, value);
    return value;
  }
  void scan(const Key& prefix, const Key& start, Visitor visitor) const override {
    base_->scan(prefix, start, visitor);
  }
  void scan_uncached(const Key& prefix, const Key& start, Visitor visitor) const override {
    base_->scan_uncached(prefix, start, visitor);
  }
  bool is_unchanged_since(const Key& key, uint64_t index) const override {
    return base_->is_unchanged_since(key, index);
  }

 private:
  const std::shared_ptr<const StoreSnapshot> base_;
  const std::shared_ptr<RecordCache> cache_;
  const uint64_t id_;
};

}  // namespace

RecordCache::RecordCache(size_t capacity_bytes)
    : ring_bytes_(std::max(
          capacity_bytes / partitions_.size() / kBytesPerSlot * (kBytesPerSlot - sizeof(uint64_t)),
          kMaxEntryBytes)) {
  for (Partition& partition : partitions_) {
    partition.ring = std::make_unique_for_overwrite<char[]>(ring_bytes_);
    partition.positions.resize(ring_bytes_ / (kBytesPerSlot - sizeof(uint64_t)));
    partition.end_position = ring_bytes_ + 1;  // An unused slot's position 0 counts as overwritten.
  }
}

std::optional<RecordCache::Value> RecordCache::find_value(uint64_t snapshot_id, const Key& key) {
  const size_t hash = hash_key(snapshot_id, key);
  Partition& partition = partitions_[hash % partitions_.size()];
  const std::unique_lock lock(partition.mutex, std::try_to_lock);
  if (!lock) return std::nullopt;
  const uint64_t position =
      partition.positions[hash / partitions_.size() % partition.positions.size()];
  if (partition.end_position - position > ring_bytes_) return std::nullopt;
  const char* entry = &partition.ring[position % ring_bytes_];
  EntryHeader header{};
  std::memcpy(&header, entry, sizeof header);
  const std::string_view entry_key(entry + sizeof header, header.key_size);
  if (header.snapshot_id != snapshot_id || header.family != key.get_family() ||
      entry_key != key.get_bytes()) {
    return std::nullopt;
  }
  return header.has_value ? Value(std::in_place, entry_key.end(), header.value_size) : Value();
}

void RecordCache::add_value(uint64_t snapshot_id, const Key& key, const Value& value) {
  const std::string_view key_bytes = key.get_bytes();
  const std::string_view value_bytes = value ? *value : std::string_view();
  if (key_bytes.size() > kMaxKeyBytes || value_bytes.size() > kMaxValueBytes) return;
  const size_t hash = hash_key(snapshot_id, key);
  Partition& partition = partitions_[hash % partitions_.size()];
  const std::unique_lock lock(partition.mutex, std::try_to_lock);
  if (!lock) return;
  const size_t size = sizeof(EntryHeader) + key_bytes.size() + value_bytes.size();
  // No entry wraps around.
  if (const size_t free_bytes = ring_bytes_ - partition.end_position % ring_bytes_;
      free_bytes < size) {
    partition.end_position += free_bytes;
  }
  const EntryHeader header{snapshot_id, static_cast<uint16_t>(key_bytes.size()),
                           static_cast<uint16_t>(value_bytes.size()), key.get_family(),
                           value.has_value()};
  char* entry = &partition.ring[partition.end_position % ring_bytes_];
  std::memcpy(entry, &header, sizeof header);
  std::ranges::copy(value_bytes, std::ranges::copy(key_bytes, entry + sizeof header).out);
  partition.positions[hash / partitions_.size() % partition.positions.size()] =
      partition.end_position;
  partition.end_position += size;
}

std::shared_ptr<const StoreSnapshot> add_record_cache(std::shared_ptr<const StoreSnapshot> snapshot,
                                                      std::shared_ptr<RecordCache> cache) {
  static std::atomic<uint64_t> last_id = 0;
  return std::make_shared<CachingSnapshot>(std::move(snapshot), std::move(cache), ++last_id);
}

}  // namespace exnode::meta
