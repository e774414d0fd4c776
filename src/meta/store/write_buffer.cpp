#include "meta/store/write_buffer.h"

#include <absl/container/inlined_vector.h>
#include <absl/hash/hash.h>
#include <endian.h>

#include <bit>
#include <cstring>

#include "common/metrics.h"

namespace exnode::meta {
namespace {

/// The allocator reuses blocks of this size, whereas larger ones would fault in new pages.
constexpr size_t kBlockBytes = size_t{128} * 1024;
constexpr size_t kBytesPerBucket = 128;
/// Records that a writer or a scan handles with the index locked.
constexpr size_t kRecordsPerLock = 32;

/// Linux maps memory above 48 bits only on request.
constexpr int kAddressBits = 48;
constexpr uint64_t kAddressMask = (uint64_t{1} << kAddressBits) - 1;

/// Returns the first two numbers of `key`, padded with zeros.
std::array<uint64_t, 2> load_key_words(std::string_view key) {
  std::array<uint64_t, 2> words{};
  std::memcpy(words.data(), key.data() + 1, std::min(key.size() - 1, sizeof(words)));
  return {be64toh(words[0]), be64toh(words[1])};
}

/// Keys that differ only in the low 3 bits of a number, as those of neighboring inodes do, get
/// adjacent buckets, which share a cache line.
size_t hash_key(std::string_view key) {
  const auto [first, second] = load_key_words(key);
  const std::string_view rest = key.substr(std::min(key.size(), 1 + 2 * sizeof(uint64_t)));
  return absl::HashOf(key.front(), first / 8, second / 8, rest) ^ ((first ^ second) % 8);
}

uint64_t get_filter_bit(size_t hash) { return uint64_t{1} << (kAddressBits + (hash >> 60)); }

prometheus::Gauge& get_size_gauge() {
  static auto& gauge =
      get_gauge("exnode_meta_write_buffer_bytes", "Memory of the records that await a flush.");
  return gauge;
}

}  // namespace

/// Immutable, and followed by the value's bytes.
struct WriteBuffer::Change {
  Value get_value() const {
    return is_erasure ? Value() : std::string_view(reinterpret_cast<const char*>(this + 1), size);
  }

  const Change* previous;
  uint64_t version;
  uint32_t size;
  bool is_erasure;
};

/// Followed by the key's bytes.
struct WriteBuffer::Record {
  std::string_view get_key() const { return {reinterpret_cast<const char*>(this + 1), size}; }

  const Change* find_change(uint64_t version) const {
    const Change* change = last_change.load(std::memory_order_acquire);
    while (change != nullptr && change->version > version) change = change->previous;
    return change;
  }

  Record* next_in_bucket;
  std::atomic<const Change*> last_change;
  uint32_t size;
  Family family;
};

/// Steps through the changes of one version under a prefix. It holds no lock between calls.
class WriteBuffer::Cursor {
 public:
  Cursor(const WriteBuffer& buffer, const Key& prefix, std::string_view start, uint64_t version)
      : buffer_(buffer), prefix_(prefix), start_(start), version_(version) {
    if (start.starts_with(prefix.get_bytes())) load_records(IndexEntry(start, nullptr));
  }

  /// Returns the next change without consuming it.
  std::optional<KeyChange> peek_change() {
    for (; position_ < records_.size() || load_more_records(); ++position_) {
      const Record& record = *records_[position_];
      if (record.get_key() < start_) continue;
      if (!record.get_key().starts_with(prefix_.get_bytes())) break;
      if (const Change* change = record.find_change(version_)) {
        return KeyChange{record.get_key(), change->get_value()};
      }
    }
    return std::nullopt;
  }
  void advance() { ++position_; }

 private:
  bool load_more_records() {
    if (records_.size() == kRecordsPerLock) {
      load_records(IndexEntry(records_.back()->get_key(), records_.back()));
    }
    return position_ < records_.size();
  }

  void load_records(const IndexEntry& previous) {
    records_.clear();
    position_ = 0;
    const std::lock_guard lock(buffer_.index_mutex_);
    const auto index = buffer_.indexes_.find({prefix_.get_family(), prefix_.get_bytes().front()});
    if (index == buffer_.indexes_.end()) return;
    for (auto entry = index->second.upper_bound(previous);
         entry != index->second.end() && records_.size() < kRecordsPerLock; ++entry) {
      __builtin_prefetch(entry->record);
      records_.push_back(entry->record);
    }
  }

  const WriteBuffer& buffer_;
  const Key& prefix_;
  const std::string_view start_;
  const uint64_t version_;
  absl::InlinedVector<const Record*, kRecordsPerLock> records_;
  size_t position_ = 0;
};

WriteBuffer::IndexEntry::IndexEntry(std::string_view key, const Record* indexed_record)
    : key_words(load_key_words(key)), record(indexed_record) {}

bool WriteBuffer::IndexEntry::operator<(const IndexEntry& other) const {
  if (key_words[0] != other.key_words[0]) return key_words[0] < other.key_words[0];
  if (key_words[1] != other.key_words[1]) return key_words[1] < other.key_words[1];
  return other.record != nullptr &&
         (record == nullptr || record->get_key() < other.record->get_key());
}

WriteBuffer::WriteBuffer(size_t expected_bytes)
    : buckets_(std::bit_ceil(expected_bytes / kBytesPerBucket)) {}

WriteBuffer::~WriteBuffer() { get_size_gauge().Decrement(static_cast<double>(memory_bytes_)); }

WriteBuffer::Record* WriteBuffer::find_record(Family family, std::string_view key,
                                              size_t hash) const {
  const uint64_t bucket = get_bucket(hash).load(std::memory_order_acquire);
  if ((bucket & get_filter_bit(hash)) == 0) return nullptr;
  auto* record = std::bit_cast<Record*>(bucket & kAddressMask);
  while (record != nullptr && (record->family != family || record->get_key() != key)) {
    record = record->next_in_bucket;
  }
  return record;
}

template <typename Header>
Header* WriteBuffer::allocate_with_bytes(std::string_view bytes) {
  const size_t size = (sizeof(Header) + bytes.size() + 7) & ~size_t{7};
  if (size > free_bytes_.size()) {
    const size_t block_size = std::max(size, kBlockBytes);
    free_bytes_ = {blocks_.emplace_back(std::make_unique_for_overwrite<char[]>(block_size)).get(),
                   block_size};
    memory_bytes_ += block_size;
  }
  auto* header = new (free_bytes_.data()) Header{.size = uint32_t(bytes.size())};
  free_bytes_ = free_bytes_.subspan(size);
  std::ranges::copy(bytes, reinterpret_cast<char*>(header + 1));
  return header;
}

const WriteBuffer::Record* WriteBuffer::add_change(Family family, std::string_view key,
                                                   Value value) {
  const size_t hash = hash_key(key);
  Record* record = find_record(family, key, hash);
  const bool is_new = record == nullptr;
  if (is_new) {
    record = allocate_with_bytes<Record>(key);
    record->family = family;
    const auto address = std::bit_cast<uint64_t>(record);
    CHECK(address <= kAddressMask);
    const uint64_t bucket = get_bucket(hash).load(std::memory_order_relaxed);
    record->next_in_bucket = std::bit_cast<Record*>(bucket & kAddressMask);
    get_bucket(hash).store((bucket & ~kAddressMask) | get_filter_bit(hash) | address,
                           std::memory_order_release);
  }
  auto* change = allocate_with_bytes<Change>(value.value_or(""));
  change->previous = record->last_change.load(std::memory_order_relaxed);
  change->version = version_;
  change->is_erasure = !value;
  record->last_change.store(change, std::memory_order_release);
  return is_new ? record : nullptr;
}

void WriteBuffer::index_records(std::span<const Record* const> records) {
  memory_bytes_ += records.size() * sizeof(IndexEntry) * 3 / 2;  // Nodes are two thirds full.
  while (!records.empty()) {
    const size_t count = std::min(records.size(), kRecordsPerLock);
    const std::lock_guard lock(index_mutex_);
    for (const Record* record : records.first(count)) {
      indexes_[{record->family, record->get_key().front()}].emplace(record->get_key(), record);
    }
    records = records.subspan(count);
  }
}

uint64_t WriteBuffer::add_version(const Overlay& overlay, uint64_t log_index) {
  ++version_;
  const size_t old_bytes = memory_bytes_;
  std::vector<const Record*> new_records;
  for (size_t index = 0; index < kFamilyCount; ++index) {
    const auto family = static_cast<Family>(index);
    for (const auto& [key, value] : overlay.get_changes(family)) {
      change_indexes_[hash_key(key) % change_indexes_.size()].store(log_index,
                                                                    std::memory_order_relaxed);
      if (const Record* record = add_change(family, key, value)) new_records.push_back(record);
    }
  }
  index_records(new_records);
  get_size_gauge().Increment(static_cast<double>(memory_bytes_ - old_bytes));
  return version_;
}

std::optional<WriteBuffer::Value> WriteBuffer::find_change(const Key& key, uint64_t version) const {
  const Record* record = find_record(key.get_family(), key.get_bytes(), hash_key(key.get_bytes()));
  const Change* change = record == nullptr ? nullptr : record->find_change(version);
  if (change == nullptr) return std::nullopt;
  return std::optional<Value>(std::in_place, change->get_value());
}

uint64_t WriteBuffer::get_change_index_bound(const Key& key) const {
  return change_indexes_[hash_key(key.get_bytes()) % change_indexes_.size()].load(
      std::memory_order_relaxed);
}

void WriteBuffer::scan(const Key& prefix, const Key& start, uint64_t version, BaseScan scan_base,
                       Reader::Visitor visitor) const {
  Cursor cursor(*this, prefix, std::max(prefix.get_bytes(), start.get_bytes()), version);
  merge_changes(cursor, scan_base, visitor);
}

void WriteBuffer::visit_changes(
    absl::FunctionRef<void(Family, std::string_view, Value)> visitor) const {
  for (const auto& [table, index] : indexes_) {
    for (const IndexEntry& entry : index) {
      visitor(table.first, entry.record->get_key(), entry.record->last_change.load()->get_value());
    }
  }
}

}  // namespace exnode::meta
