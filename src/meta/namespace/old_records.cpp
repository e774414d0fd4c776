#include "meta/namespace/old_records.h"

#include <ranges>

#include "meta/namespace/keys.h"

namespace exnode::meta {

pb::ShardSnapshots load_shard_snapshots(const Reader& store) {
  return store.load<pb::ShardSnapshots>(make_key(NamespaceTable::kShardSnapshots))
      .value_or(pb::ShardSnapshots());
}

void store_shard_snapshots(Transaction& store, const pb::ShardSnapshots& snapshots) {
  store.store(make_key(NamespaceTable::kShardSnapshots), snapshots);
}

Key make_old_record_key(uint64_t snapshot, std::string_view key) {
  return make_key(NamespaceTable::kOldRecords, snapshot).add_bytes(key);
}

std::string_view get_original_key(std::string_view old_record_key) {
  return old_record_key.substr(1 + sizeof(uint64_t));
}

void preserve_record(Transaction& store, const Key& key) {
  const pb::ShardSnapshots state = load_shard_snapshots(store);
  for (const ShardSnapshot& snapshot : std::views::reverse(state.snapshots())) {
    if (get_key_number(key.get_bytes(), 0) >= snapshot.first_new_inode()) return;
    // A deleted snapshot's copy still serves the earlier ones, but it gains no new copies.
    const Key old_key = make_old_record_key(snapshot.id(), key.get_bytes());
    if (store.get(old_key)) return;
    if (!snapshot.is_deleted()) return store.put(old_key, store.get(key).value_or(""));
  }
}

}  // namespace exnode::meta
