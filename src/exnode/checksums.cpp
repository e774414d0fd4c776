#include "exnode/checksums.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "common/background_thread.h"
#include "common/crc32c.h"

namespace exnode {
namespace {

static_assert(std::endian::native == std::endian::little);

uint32_t extend_fragment_checksum(std::span<const uint32_t> checksums, uint32_t previous_crc) {
  return compute_crc32c({reinterpret_cast<const char*>(checksums.data()), checksums.size_bytes()},
                        previous_crc);
}

}  // namespace

uint32_t compute_block_checksum(std::string_view bytes, size_t size, uint32_t previous_crc) {
  constexpr size_t kCacheLineSize = 64;
  constexpr uint32_t kBlocksPerYield = 32;
  thread_local uint32_t block_count = 0;
  if (++block_count % kBlocksPerYield == 0) yield_to_foreground();
  const size_t prefetch_end = std::min<size_t>(bytes.size(), size + kChecksumBlockSize);
  for (size_t offset = size; offset < prefetch_end; offset += kCacheLineSize) {
    __builtin_prefetch(&bytes[offset]);
  }
  return compute_crc32c(bytes.substr(0, size), previous_crc);
}

std::optional<size_t> find_corrupt_block(std::string_view bytes,
                                         std::span<const uint32_t> checksums) {
  for (size_t index = 0; index < get_block_count(bytes.size()); ++index) {
    const uint32_t checksum =
        compute_block_checksum(bytes.substr(index * kChecksumBlockSize), kChecksumBlockSize);
    if (index >= checksums.size() || checksum != checksums[index]) return index;
  }
  return std::nullopt;
}

uint32_t compute_fragment_checksum(std::span<const uint32_t> block_checksums) {
  return extend_fragment_checksum(block_checksums, 0);
}

void FragmentChecksummer::add_bytes(std::string_view bytes) {
  while (!bytes.empty()) {
    const std::string_view part =
        bytes.substr(0, kChecksumBlockSize - length_ % kChecksumBlockSize);
    partial_block_crc_ = compute_block_checksum(bytes, part.size(), partial_block_crc_);
    length_ += part.size();
    bytes.remove_prefix(part.size());
    if (length_ % kChecksumBlockSize == 0) {
      new_checksums_.push_back(std::exchange(partial_block_crc_, 0));
    }
  }
}

std::vector<uint32_t> FragmentChecksummer::take_block_checksums() {
  full_blocks_crc_ = extend_fragment_checksum(new_checksums_, full_blocks_crc_);
  if (length_ > taken_length_ && length_ % kChecksumBlockSize != 0) {
    new_checksums_.push_back(partial_block_crc_);
  }
  taken_length_ = length_;
  return std::exchange(new_checksums_, {});
}

uint32_t FragmentChecksummer::get_fragment_checksum() const {
  const uint32_t crc = extend_fragment_checksum(new_checksums_, full_blocks_crc_);
  if (length_ % kChecksumBlockSize == 0) return crc;
  return extend_fragment_checksum({&partial_block_crc_, 1}, crc);
}

}  // namespace exnode
