#include "depot/checksum_cache.h"

#include <algorithm>

namespace exnode::depot {
namespace {

size_t get_checksum_index(uint64_t offset) {
  return offset % kChecksumGroupSize / kChecksumBlockSize;
}

}  // namespace

ChecksumCache::Block* ChecksumCache::find_block(AllocationId id, uint64_t offset) {
  const auto position = positions_.find(Key(id, offset / kChecksumGroupSize));
  if (position == positions_.end()) return nullptr;
  blocks_.splice(blocks_.begin(), blocks_, position->second);
  return &position->second->second;
}

void ChecksumCache::add_block(AllocationId id, uint64_t offset,
                              std::span<const uint32_t> checksums) {
  const std::lock_guard lock(mutex_);
  if (find_block(id, offset) == nullptr) {
    const Key key(id, offset / kChecksumGroupSize);
    positions_[key] = blocks_.emplace(blocks_.begin(), key, Block());
  }
  std::ranges::copy(checksums, &blocks_.front().second[get_checksum_index(offset)]);
  if (blocks_.size() <= max_block_count_) return;
  positions_.erase(blocks_.back().first);
  blocks_.pop_back();
}

std::optional<ChecksumCache::Block> ChecksumCache::update_block(
    AllocationId id, uint64_t offset, std::span<const uint32_t> checksums) {
  const std::lock_guard lock(mutex_);
  Block* block = find_block(id, offset);
  if (block == nullptr) return std::nullopt;
  std::ranges::copy(checksums, &(*block)[get_checksum_index(offset)]);
  return *block;
}

bool ChecksumCache::read_checksums(AllocationId id, uint64_t offset,
                                   std::span<uint32_t> checksums) {
  const std::lock_guard lock(mutex_);
  const Block* block = find_block(id, offset);
  if (block == nullptr) return false;
  std::copy_n(&(*block)[get_checksum_index(offset)], checksums.size(), checksums.begin());
  return true;
}

}  // namespace exnode::depot
