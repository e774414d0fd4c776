#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "common/buffer.h"
#include "common/file.h"
#include "common/ids.h"
#include "depot/checksum_cache.h"
#include "exnode/checksums.h"
#include "pacing/device_scheduler.h"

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
  kBackground,  ///< They go to the device in pieces that yield to all requests.
  kRepair,      ///< Like kBackground, in the class of repair.
};

enum class ReadMode : uint8_t {
  kBlocking,
  kCachedOnly,  ///< Fails with kBusy where it would block.
  /// Reads in background pieces, and takes no byte or checksum from the page cache, which would
  /// hide corruption on the device.
  kScrub,
  /// Reads in background pieces, and leaves the checksums to the receiver, which checks them
  /// anyway. After direct I/O, a check here is the only access of this CPU to the bytes.
  kBackgroundUnverified,
  kRepairUnverified,  ///< Like kBackgroundUnverified, in the class of repair.
};

/// The file of one allocation: groups of one block of checksums followed by the 1024 blocks that
/// they cover. Each byte and each checksum is written once. One writer and any number of readers
/// may use it at once.
class AllocationFile {
 public:
  /// `background_file` is a second descriptor of the same file.
  AllocationFile(AllocationId id, std::filesystem::path path, FileDescriptor file,
                 FileDescriptor background_file, DeviceScheduler& device,
                 ChecksumCache& checksum_cache);

  /// Writes the concatenation of `parts` at `end` and returns the new end. `checksums` is the
  /// result of compute_block_checksums(). All parts but the last end at the end of a block.
  Result<AllocationEnd> append(AllocationEnd end, std::span<const std::string_view> parts,
                               std::span<const uint32_t> checksums, CacheMode mode);

  /// Reads the blocks that cover a range within `end`. Fails with kCorrupt if they are incomplete
  /// or do not match their checksums.
  Result<BlockRange> read_blocks(uint64_t offset, uint64_t length, AllocationEnd end,
                                 ReadMode mode = ReadMode::kBlocking) const;

  /// Returns whether the stored block checksums, or else the bytes, are those of `expected`.
  Result<bool> holds_fragment(ExpectedFragment expected, AllocationEnd end, ReadMode mode) const;

  /// As sync(), but as background work that first writes the given cached range in pieces.
  Status sync_in_background(uint64_t offset, uint64_t size) const;

  Status sync() const;
  /// Removes what the file holds past the first `length` bytes of the allocation.
  Status remove_tail(uint64_t length) const;
  /// Frees the blocks of an unlinked file in background steps. A file system that discards freed
  /// blocks would otherwise occupy the device for about as long as writing them took. Starts no
  /// step after `deadline`.
  void free_blocks(TimePoint deadline) const;

 private:
  /// Returns Fragment.checksum of the first `length` bytes, from the stored block checksums.
  Result<uint32_t> read_fragment_checksum(uint64_t length, AllocationEnd end, ReadMode mode) const;
  /// Converts `checksums` of the blocks from `offset` on to their bound form, or back.
  void mask_checksums(std::span<uint32_t> checksums, uint64_t offset) const;
  /// Reads the checksums of complete blocks of one group, starting with the block at `offset`.
  Status read_checksums(std::span<uint32_t> checksums, uint64_t offset, bool is_bound,
                        ReadMode mode) const;
  /// Returns whether append_sequentially() applies.
  bool is_sequential(AllocationEnd end, std::span<const std::string_view> parts,
                     CacheMode mode) const;
  /// Writes the bytes and the checksum blocks between them as one direct transfer, so that a disk
  /// seeks once. Pads a partial last block with zeros. Only a group that began before `end` needs
  /// its checksums written separately.
  Status append_sequentially(AllocationEnd end, std::span<const std::string_view> parts,
                             std::span<const uint32_t> stored_checksums, CacheMode mode);
  Status append_by_group(AllocationEnd end, std::span<const std::string_view> parts,
                         std::span<const uint32_t> stored_checksums, CacheMode mode);
  /// Writes checksums of one group to the page cache, starting with the block at `offset`.
  Status write_checksums(std::span<const uint32_t> stored_checksums, uint64_t offset);
  Status write_data(std::string_view bytes, uint64_t file_offset, CacheMode mode);
  Status write_piece(std::string_view bytes, uint64_t file_offset);
  Status write_back_piece(uint64_t file_offset, size_t size) const;
  /// Calls `prepare` first. In a background mode, its I/O is a part of the first piece.
  Status read_data(std::span<char> output, uint64_t file_offset, ReadMode mode,
                   absl::FunctionRef<Status()> prepare) const;
  Status read_exactly(std::span<char> output, uint64_t file_offset, ReadMode mode) const;
  /// As read_at, but from the device, at any alignment.
  Result<size_t> read_uncached(std::span<char> output, uint64_t file_offset) const;

  AllocationId id_;
  std::filesystem::path path_;
  FileDescriptor file_;
  FileDescriptor background_file_;
  DeviceScheduler& device_;
  ChecksumCache& checksum_cache_;
  /// The last pair of a stored and a different expected fragment checksum whose bytes were right.
  mutable std::atomic<uint64_t> accepted_mismatch_ = 0;
};

}  // namespace exnode::depot
