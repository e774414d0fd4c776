#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "common/buffer.h"
#include "common/device_pacer.h"
#include "common/file.h"
#include "common/ids.h"
#include "exnode/checksums.h"

namespace exnode::depot {

/// The unit of checksums and of journal writes.
inline constexpr size_t kBlockSize = kChecksumBlockSize;

constexpr uint64_t round_down_to_block(uint64_t size) { return size / kBlockSize * kBlockSize; }
constexpr uint64_t round_up_to_block(uint64_t size) {
  return round_down_to_block(size + kBlockSize - 1);
}

/// The end of an allocation. The checksum of a partial last block changes with each append, so it
/// is stored with the length and not in the allocation's file.
struct AllocationEnd {
  uint64_t length = 0;
  uint32_t tail_checksum = 0;  ///< 0 if `length` is a multiple of kBlockSize.
  /// The checksums in the file are masked with a hash of the allocation's ID and the block's index.
  bool is_bound = false;

  bool contains(uint64_t offset, uint64_t size) const {
    return offset <= length && size <= length - offset;
  }
};

/// Returns the CRC32C of each block that `bytes` touches when it is appended at `end`.
std::vector<uint32_t> compute_block_checksums(AllocationEnd end, std::string_view bytes);

/// Returns the disk space of an allocation of `length` bytes.
uint64_t get_stored_size(uint64_t length);

/// Returns the least size of the file of an allocation of `length` bytes.
uint64_t get_min_file_size(uint64_t length);

/// The committed prefix of an allocation, as its segment describes it. Length 0 means unknown.
struct ExpectedFragment {
  uint64_t length = 0;
  uint32_t checksum = 0;
};

struct BlockRange {
  Buffer bytes;
  std::vector<uint32_t> checksums;
};

enum class CacheMode : uint8_t {
  kBuffered,    ///< The bytes stay dirty in the page cache.
  kStream,      ///< They go to the device in pieces that yield to small requests.
  kBackground,  ///< They go to the device in paced pieces.
  kRepair,      ///< Like kBackground, at the rate of repair.
};

enum class ReadMode : uint8_t {
  kBlocking,
  kCachedOnly,  ///< Fails with kBusy where it would block.
  kBackground,  ///< Reads from the device in paced pieces.
  /// Like kBackground, but leaves the checksums to the receiver, which checks them anyway. After
  /// direct I/O, a check here is the only access of this CPU to the bytes.
  kBackgroundUnverified,
  kRepairUnverified,  ///< Like kBackgroundUnverified, at the rate of repair.
};

/// The file of one allocation: groups of one block of checksums followed by the 1024 blocks that
/// they cover. Each byte and each checksum is written once. One writer and any number of readers
/// may use it at once.
class AllocationFile {
 public:
  /// `background_file` is a second descriptor of the same file.
  AllocationFile(AllocationId id, std::filesystem::path path, FileDescriptor file,
                 FileDescriptor background_file, DevicePacer& pacer);

  /// Writes `bytes` at `end` and returns the new end. `checksums` is the result of
  /// compute_block_checksums().
  Result<AllocationEnd> append(AllocationEnd end, std::string_view bytes,
                               std::span<const uint32_t> checksums, CacheMode mode);

  /// Reads the blocks that cover a range within `end`. Fails with kCorrupt if they are incomplete
  /// or do not match their checksums.
  Result<BlockRange> read_blocks(uint64_t offset, uint64_t length, AllocationEnd end,
                                 ReadMode mode = ReadMode::kBlocking) const;

  /// Returns whether the stored block checksums, or else the bytes, are those of `expected`.
  Result<bool> holds_fragment(ExpectedFragment expected, AllocationEnd end, ReadMode mode) const;

  /// Writes a cached range to the device in paced pieces, so that a following sync() is short.
  Status write_back(uint64_t offset, uint64_t size) const;

  Status sync() const;
  /// Removes what the file holds past the first `length` bytes of the allocation.
  Status remove_tail(uint64_t length) const;
  /// Frees the blocks of an unlinked file in paced steps. A file system that discards freed blocks
  /// would otherwise occupy the device for about as long as writing them took. Starts no step
  /// after `deadline`.
  Status free_blocks(TimePoint deadline) const;

 private:
  /// Returns Fragment.checksum of the first `length` bytes, from the stored block checksums.
  Result<uint32_t> read_fragment_checksum(uint64_t length, AllocationEnd end, ReadMode mode) const;
  /// Converts `checksums` of the blocks from `offset` on to their bound form, or back.
  void mask_checksums(std::span<uint32_t> checksums, uint64_t offset) const;
  /// Reads the checksums of complete blocks of one group, starting with the block at `offset`.
  Status read_checksums(std::span<uint32_t> checksums, uint64_t offset, bool is_bound,
                        ReadMode mode) const;
  Status write_data(std::string_view bytes, uint64_t file_offset, CacheMode mode);
  Status write_piece(std::string_view bytes, uint64_t file_offset);
  Status write_back_piece(uint64_t file_offset, size_t size) const;
  Status read_data(std::span<char> output, uint64_t file_offset, ReadMode mode) const;
  Status read_exactly(std::span<char> output, uint64_t file_offset, ReadMode mode) const;

  AllocationId id_;
  std::filesystem::path path_;
  FileDescriptor file_;
  FileDescriptor background_file_;
  DevicePacer& pacer_;
  /// The last pair of a stored and a different expected fragment checksum whose bytes were right.
  mutable std::atomic<uint64_t> accepted_mismatch_ = 0;
};

}  // namespace exnode::depot
