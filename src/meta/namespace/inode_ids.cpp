#include "meta/namespace/inode_ids.h"

#include <google/protobuf/wrappers.pb.h>

#include "meta/inode_pages.h"
#include "meta/namespace/keys.h"
#include "meta/namespace/usage.h"

namespace exnode::meta {
namespace {

using google::protobuf::UInt64Value;

constexpr uint64_t kIdsPerSlot = kInodeIdStride;
constexpr uint64_t kSlotCount = (uint64_t{1} << 32) / kIdsPerSlot;
constexpr uint64_t kSlotsPerWord = 64;
/// With more inodes, the search for free slots would use up the shard's IDs, so slots are shared.
constexpr uint64_t kMaxUniqueInodeCount = kSlotCount * 3 / 4;

uint64_t get_slot(InodeId id) { return id / kIdsPerSlot % kSlotCount; }
uint64_t get_slot_mask(InodeId id) { return uint64_t{1} << get_slot(id) % kSlotsPerWord; }
Key make_word_key(InodeId id) {
  return make_key(NamespaceTable::kInodeSlots, get_slot(id) / kSlotsPerWord);
}
Key make_last_id_key() { return make_key(NamespaceTable::kLastInodeId); }

uint64_t load_number(const Reader& store, const Key& key) {
  return store.load<UInt64Value>(key).value_or(UInt64Value()).value();
}

void store_number(Transaction& store, const Key& key, uint64_t number) {
  UInt64Value record;
  record.set_value(number);
  number == 0 ? store.erase(key) : store.store(key, record);
}

void raise_last_id(Transaction& store, InodeId id) {
  store_number(store, make_last_id_key(), std::max(id, load_number(store, make_last_id_key())));
}

}  // namespace

InodeId get_max_inode_id(ShardId shard, uint64_t index) {
  // Multiples of 2^32 divided by the golden ratio keep the low 32 bits far from those of other
  // shards with the same low 6 bits, and from those of the IDs before format version 3.
  constexpr uint32_t kShardStride = 0x9e3779b9;
  const uint32_t offset = (shard + 1) * kShardStride;
  return make_id(shard, index + kRootInode + offset);
}

uint64_t get_inode_high_water_mark(const Reader& store, ShardId shard) {
  const InodeId base = get_max_inode_id(shard, 0);
  return std::max(load_number(store, make_last_id_key()), base) - base;
}

void raise_inode_high_water_mark(CommandContext& context, uint64_t index) {
  raise_last_id(context.store, get_max_inode_id(context.shard, index));
}

InodeId get_min_new_inode_id(const CommandContext& context) {
  // A command creates at most one inode, and the root has the ID of index 0.
  if (context.format_version < 3) return make_id(context.shard, context.index + kRootInode);
  const InodeId id = std::max(get_max_inode_id(context.shard, context.index),
                              load_number(context.store, make_last_id_key()) + 1);
  return id + (context.shard - id) % kIdsPerSlot;
}

InodeId make_inode_id(const CommandContext& context) {
  const InodeId first_id = get_min_new_inode_id(context);
  if (std::cmp_greater(load_inode_count(context.store).inodes(), kMaxUniqueInodeCount))
    return first_id;
  // The steps grow, which bounds their number. They depend on the time, so that a restored copy of
  // the shard does not leave a long run of used slots at the same ID as its lost future did.
  for (uint64_t distance = 0; distance < kSlotCount;
       distance += 1 + mix_bits(context.time_ns + distance) % (1 + distance / 8)) {
    const InodeId id = first_id + distance * kIdsPerSlot;
    if ((load_number(context.store, make_word_key(id)) & get_slot_mask(id)) == 0) return id;
  }
  return first_id;
}

void reserve_inode_id(CommandContext& context, InodeId id) {
  Transaction& store = context.store;
  raise_last_id(store, id);
  store_number(store, make_word_key(id), load_number(store, make_word_key(id)) | get_slot_mask(id));
}

void release_inode_slot(Transaction& store, InodeId id) {
  store_number(store, make_word_key(id),
               load_number(store, make_word_key(id)) & ~get_slot_mask(id));
}

}  // namespace exnode::meta
