#include "meta/snapshots/snapshot_reader.h"

#include <map>

#include "meta/namespace/keys.h"
#include "meta/store/merge_changes.h"

namespace exnode::meta {
namespace {

/// A scan reads this many old records of each snapshot at a time.
constexpr int kScanBatchSize = 256;

using OldRecords = std::map<std::string, std::string, std::less<>>;

bool is_preserved(const Key& key) {
  using enum NamespaceTable;
  const auto table = static_cast<NamespaceTable>(key.get_bytes().front());
  return key.get_family() == Family::kNamespace &&
         (table == kInodes || table == kEntries || table == kXattrs);
}

struct OldRecordCursor {
  std::optional<KeyChange> peek_change() const {
    if (position == end) return std::nullopt;
    if (position->second.empty()) return KeyChange{position->first, std::nullopt};
    return KeyChange{position->first, position->second};
  }
  void advance() { ++position; }

  OldRecords::const_iterator position;
  OldRecords::const_iterator end;
};

}  // namespace

Result<SnapshotReader> SnapshotReader::open(const Reader& live, uint64_t snapshot) {
  SnapshotReader reader(live);
  const pb::ShardSnapshots state = load_shard_snapshots(live);
  for (const ShardSnapshot& other : state.snapshots()) {
    if (other.id() >= snapshot) reader.snapshot_ids_.push_back(other.id());
    if (other.id() == snapshot && !other.is_deleted())
      reader.first_new_inode_ = other.first_new_inode();
  }
  if (reader.first_new_inode_ != 0) return reader;
  // After ESTALE, a mount would list a directory as empty.
  return make_error(ErrorCode::kIo, "snapshot {} was deleted, or this shard has lost it", snapshot);
}

std::optional<std::string> SnapshotReader::get(const Key& key) const {
  if (!is_preserved(key)) return live_.get(key);
  if (get_key_number(key.get_bytes(), 0) >= first_new_inode_) return std::nullopt;
  for (const uint64_t id : snapshot_ids_) {
    if (auto value = live_.get(make_old_record_key(id, key.get_bytes())))
      return value->empty() ? std::nullopt : std::move(value);
  }
  return live_.get(key);
}

void SnapshotReader::scan(const Key& prefix, const Key& start, Visitor visitor) const {
  if (!is_preserved(prefix)) return live_.scan(prefix, start, visitor);
  if (get_key_number(prefix.get_bytes(), 0) >= first_new_inode_) return;
  bool should_continue = true;
  for (std::string position(start.get_bytes()); should_continue;) {
    OldRecords old_records;
    std::optional<std::string> limit;  // The first key from which old_records may be incomplete.
    for (const uint64_t id : snapshot_ids_) {
      int record_count = 0;
      live_.scan(make_old_record_key(id, prefix.get_bytes()), make_old_record_key(id, position),
                 [&](std::string_view old_key, std::string_view value) {
                   const std::string_view key = get_original_key(old_key);
                   if (limit && key >= *limit) return false;
                   if (++record_count > kScanBatchSize) limit = key;
                   if (record_count <= kScanBatchSize) old_records.emplace(key, value);
                   return record_count <= kScanBatchSize;
                 });
    }
    OldRecordCursor cursor{old_records.begin(),
                           limit ? old_records.lower_bound(*limit) : old_records.end()};
    const auto scan_live = [&](Visitor merge) {
      live_.scan(prefix, Key(Family::kNamespace, position[0]).add_bytes(position.substr(1)),
                 [&](std::string_view key, std::string_view value) {
                   return (!limit || key < *limit) && merge(key, value);
                 });
    };
    merge_changes(cursor, scan_live, [&](std::string_view key, std::string_view value) {
      return should_continue = visitor(key, value);
    });
    if (!limit) return;
    position = std::move(*limit);
  }
}

}  // namespace exnode::meta
