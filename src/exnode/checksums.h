#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

namespace exnode {

/// Each block of an allocation has one CRC32C.
inline constexpr uint64_t kChecksumBlockSize = 4096;
/// A depot stores this many bytes of an allocation contiguously, after one block of their
/// checksums.
inline constexpr uint64_t kChecksumGroupSize =
    kChecksumBlockSize / sizeof(uint32_t) * kChecksumBlockSize;

constexpr uint64_t get_block_count(uint64_t length) {
  return (length + kChecksumBlockSize - 1) / kChecksumBlockSize;
}

/// Returns the CRC32C of the first `size` of `bytes`, continuing from `previous_crc`, and
/// prefetches the block after them. On bytes that are not in the cache, that is up to four times as
/// fast.
uint32_t compute_block_checksum(std::string_view bytes, size_t size, uint32_t previous_crc = 0);

/// Returns the index of the first block of `bytes` (which start at a block boundary) whose entry in
/// `checksums` is wrong or absent.
std::optional<size_t> find_corrupt_block(std::string_view bytes,
                                         std::span<const uint32_t> checksums);

/// Returns Fragment.checksum for a fragment with these block checksums.
uint32_t compute_fragment_checksum(std::span<const uint32_t> block_checksums);

/// Computes the checksums of a growing fragment in constant memory.
class FragmentChecksummer {
 public:
  void add_bytes(std::string_view bytes);
  /// Returns AppendRequest.checksums for the bytes added since the previous call.
  std::vector<uint32_t> take_block_checksums();
  /// Returns Fragment.checksum at the current length.
  uint32_t get_fragment_checksum() const;
  uint64_t get_length() const { return length_; }

 private:
  uint64_t length_ = 0;
  uint64_t taken_length_ = 0;
  uint32_t partial_block_crc_ = 0;
  uint32_t full_blocks_crc_ = 0;  ///< Covers the checksums of the full blocks already taken.
  std::vector<uint32_t> new_checksums_;
};

}  // namespace exnode
