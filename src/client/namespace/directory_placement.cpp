#include "client/namespace/directory_placement.h"

namespace exnode::client {

void DirectoryPlacement::record_creation(ShardId shard) {
  const std::lock_guard lock(mutex_);
  ++creation_counts_[shard];
}

ShardId DirectoryPlacement::choose_shard(const pb::Inode& parent, uint32_t depth,
                                         uint32_t shard_count) {
  const ShardId parent_shard = get_shard(parent.id());
  const std::lock_guard lock(mutex_);
  uint64_t& creation_count = creation_counts_[parent_shard];
  const bool is_busy = creation_count >= kBusyCreationCount;
  const bool is_wide = parent.link_count() >= 2 + kWideSubdirectoryCount;
  if (depth > kSpreadDepth && !is_wide && !is_busy) return parent_shard;
  creation_count = 0;
  return static_cast<ShardId>(next_turn_++ % shard_count);
}

}  // namespace exnode::client
