#include "depot/allocation_file.h"

#include <fcntl.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>

#include "common/hash.h"

namespace exnode::depot {
namespace {

constexpr size_t kChecksumSize = sizeof(uint32_t);

uint64_t get_group_position(uint64_t offset) {
  return offset / kChecksumGroupSize * (kBlockSize + kChecksumGroupSize);
}

uint64_t get_data_position(uint64_t offset) {
  return get_group_position(offset) + kBlockSize + offset % kChecksumGroupSize;
}

uint64_t get_checksum_position(uint64_t offset) {
  return get_group_position(offset) + offset % kChecksumGroupSize / kBlockSize * kChecksumSize;
}

/// The part of a byte range that lies in one group.
struct GroupSlice {
  uint64_t offset;
  size_t size;
  size_t complete_block_count;  ///< Blocks that end within the slice.
};

GroupSlice get_group_slice(uint64_t offset, size_t remaining_size) {
  const size_t size = std::min(remaining_size, kChecksumGroupSize - offset % kChecksumGroupSize);
  return {offset, size, (offset + size) / kBlockSize - offset / kBlockSize};
}

/// Returns the size of the prefix of `bytes` that direct I/O can transfer at `file_offset`.
size_t get_aligned_size(std::span<const char> bytes, uint64_t file_offset) {
  const bool is_aligned =
      (reinterpret_cast<uintptr_t>(bytes.data()) | file_offset) % kBlockSize == 0;
  return is_aligned ? round_down_to_block(bytes.size()) : 0;
}

}  // namespace

uint64_t get_min_file_size(uint64_t length) {
  return length == 0 ? 0 : get_data_position(length - 1) + 1;
}

std::vector<uint32_t> compute_block_checksums(AllocationEnd end, std::string_view bytes) {
  std::vector<uint32_t> checksums;
  checksums.reserve(bytes.size() / kBlockSize + 2);
  for (size_t size = kBlockSize - end.length % kBlockSize; !bytes.empty(); size = kBlockSize) {
    checksums.push_back(compute_block_checksum(bytes, size, std::exchange(end.tail_checksum, 0)));
    bytes.remove_prefix(std::min(size, bytes.size()));
  }
  return checksums;
}

uint64_t get_stored_size(uint64_t length) {
  return length == 0 ? 0 : round_up_to_block(get_data_position(length - 1) + 1);
}

AllocationFile::AllocationFile(AllocationId id, std::filesystem::path path, FileDescriptor file,
                               FileDescriptor background_file, DevicePacer& pacer)
    : id_(id),
      path_(std::move(path)),
      file_(std::move(file)),
      background_file_(std::move(background_file)),
      pacer_(pacer) {
  // Only faster, not needed for durability: tmpfs before Linux 6.6 refuses the flag.
  if (pacer.get_config().uses_direct_io) fcntl(background_file_.get(), F_SETFL, O_DIRECT);
}

void AllocationFile::mask_checksums(std::span<uint32_t> checksums, uint64_t offset) const {
  uint64_t key = mix_bits(id_) + offset / kBlockSize;
  for (uint32_t& checksum : checksums) checksum ^= static_cast<uint32_t>(mix_bits(key++));
}

Result<AllocationEnd> AllocationFile::append(AllocationEnd end, std::string_view bytes,
                                             std::span<const uint32_t> checksums, CacheMode mode) {
  while (!bytes.empty()) {
    const GroupSlice slice = get_group_slice(end.length, bytes.size());
    TRY(write_data(bytes.substr(0, slice.size), get_data_position(slice.offset), mode));
    const auto complete = checksums.first(slice.complete_block_count);
    std::vector<uint32_t> stored(complete.begin(), complete.end());
    if (end.is_bound) mask_checksums(stored, slice.offset);
    TRY(write_at(file_.get(), {reinterpret_cast<const char*>(stored.data()), complete.size_bytes()},
                 get_checksum_position(slice.offset)));
    bytes.remove_prefix(slice.size);
    checksums = checksums.subspan(slice.complete_block_count);
    end.length += slice.size;
    end.tail_checksum = end.length % kBlockSize == 0 ? 0 : checksums.front();
  }
  return end;
}

Status AllocationFile::write_data(std::string_view bytes, uint64_t file_offset, CacheMode mode) {
  if (mode == CacheMode::kBuffered) return write_at(file_.get(), bytes, file_offset);
  const auto write = [&](size_t offset, size_t size) {
    return write_piece(bytes.substr(offset, size), file_offset + offset);
  };
  if (mode == CacheMode::kStream) return pacer_.run_stream_transfer(bytes.size(), write);
  return pacer_.run_transfer(
      bytes.size(), write,
      mode == CacheMode::kRepair ? BackgroundWork::kRepairTransfer : BackgroundWork::kTransfer);
}

Status AllocationFile::write_piece(std::string_view bytes, uint64_t file_offset) {
  const size_t aligned_size = get_aligned_size(bytes, file_offset);
  TRY(write_at(background_file_.get(), bytes.substr(0, aligned_size), file_offset));
  TRY(write_at(file_.get(), bytes.substr(aligned_size), file_offset + aligned_size));
  if (pacer_.get_config().uses_direct_io && bytes.size() - aligned_size < kBlockSize) return {};
  return write_back_piece(file_offset, bytes.size());
}

Status AllocationFile::write_back(uint64_t offset, uint64_t size) const {
  const auto write = [&](size_t piece_offset, size_t piece_size) {
    return write_back_piece(get_data_position(offset + piece_offset), piece_size);
  };
  return pacer_.run_transfer(size, write, BackgroundWork::kMaintenance);
}

Status AllocationFile::write_back_piece(uint64_t file_offset, size_t size) const {
  // Each descriptor reports a writeback error once, so sync() still sees it on the other.
  if (sync_file_range(background_file_.get(), file_offset, size,
                      SYNC_FILE_RANGE_WRITE | SYNC_FILE_RANGE_WAIT_AFTER) != 0) {
    return make_system_error("write back", path_.native());
  }
  return {};
}

Status AllocationFile::read_data(std::span<char> output, uint64_t file_offset,
                                 ReadMode mode) const {
  if (mode == ReadMode::kBlocking || mode == ReadMode::kCachedOnly) {
    return read_exactly(output, file_offset, mode);
  }
  // The first access to a huge page can take milliseconds, and must not hold a slot of the pacer.
  for (size_t offset = 0; offset < output.size(); offset += kMiB) output[offset] = 0;
  const auto read = [&](size_t offset, size_t size) -> Status {
    const std::span<char> piece = output.subspan(offset, size);
    const uint64_t piece_offset = file_offset + offset;
    const size_t aligned_size = get_aligned_size(piece, piece_offset);
    // What a short or failed direct read leaves is read again, which also names the error.
    const size_t count =
        read_at(background_file_.get(), piece.first(aligned_size), piece_offset).value_or(0);
    return read_exactly(piece.subspan(count), piece_offset + count, ReadMode::kBlocking);
  };
  return pacer_.run_transfer(output.size(), read,
                             mode == ReadMode::kRepairUnverified ? BackgroundWork::kRepairTransfer
                                                                 : BackgroundWork::kTransfer);
}

Status AllocationFile::read_exactly(std::span<char> output, uint64_t file_offset,
                                    ReadMode mode) const {
  if (mode == ReadMode::kCachedOnly) {
    const iovec part{output.data(), output.size()};
    if (preadv2(file_.get(), &part, 1, file_offset, RWF_NOWAIT) == std::ssize(output)) return {};
    return std::unexpected(Error{ErrorCode::kBusy, "not cached"});
  }
  if (TRY(read_at(file_.get(), output, file_offset)) == output.size()) return {};
  return make_error(ErrorCode::kCorrupt, "{} is truncated", path_.native());
}

Status AllocationFile::read_checksums(std::span<uint32_t> checksums, uint64_t offset, bool is_bound,
                                      ReadMode mode) const {
  TRY(read_exactly({reinterpret_cast<char*>(checksums.data()), checksums.size_bytes()},
                   get_checksum_position(offset), mode));
  if (is_bound) mask_checksums(checksums, offset);
  return {};
}

Result<uint32_t> AllocationFile::read_fragment_checksum(uint64_t length, AllocationEnd end,
                                                        ReadMode mode) const {
  std::vector checksums(get_block_count(length), end.tail_checksum);
  for (uint64_t offset = 0; offset < length; offset += kChecksumGroupSize) {
    const size_t count = get_group_slice(offset, length - offset).complete_block_count;
    TRY(read_checksums({&checksums[offset / kBlockSize], count}, offset, end.is_bound, mode));
  }
  // No stored checksum covers a partial block that later appends have extended.
  if (length % kBlockSize != 0 && length != end.length) {
    std::string tail(length % kBlockSize, 0);
    TRY(read_exactly(tail, get_data_position(round_down_to_block(length)), mode));
    checksums.back() = compute_block_checksum(tail, tail.size());
  }
  return compute_fragment_checksum(checksums);
}

Result<bool> AllocationFile::holds_fragment(ExpectedFragment expected, AllocationEnd end,
                                            ReadMode mode) const {
  if (expected.length > end.length) return false;
  const uint32_t stored_checksum = TRY(read_fragment_checksum(expected.length, end, mode));
  const uint64_t mismatch = uint64_t{stored_checksum} << 32 | expected.checksum;
  if (stored_checksum == expected.checksum || mismatch == accepted_mismatch_) return true;
  if (mode == ReadMode::kCachedOnly) return false;
  // A damaged block checksum must cost only its own block.
  FragmentChecksummer checksummer;
  for (uint64_t offset = 0; offset < expected.length; offset += kChecksumGroupSize) {
    const Buffer bytes = Buffer::allocate(get_group_slice(offset, expected.length - offset).size);
    TRY(read_data(bytes.get_span(), get_data_position(offset), mode));
    checksummer.add_bytes(bytes.get_view());
  }
  if (checksummer.get_fragment_checksum() != expected.checksum) return false;
  accepted_mismatch_ = mismatch;
  return true;
}

Result<BlockRange> AllocationFile::read_blocks(uint64_t offset, uint64_t length, AllocationEnd end,
                                               ReadMode mode) const {
  const uint64_t start = round_down_to_block(offset);
  const size_t size = std::min(round_up_to_block(offset + length), end.length) - start;
  // A partial last block keeps the initial value.
  BlockRange range{Buffer::allocate(size),
                   std::vector(round_up_to_block(size) / kBlockSize, end.tail_checksum)};
  for (size_t position = 0; position < size;) {
    const GroupSlice slice = get_group_slice(start + position, size - position);
    TRY(read_checksums({&range.checksums[position / kBlockSize], slice.complete_block_count},
                       slice.offset, end.is_bound, mode));
    TRY(read_data(range.bytes.get_span().subspan(position, slice.size),
                  get_data_position(slice.offset), mode));
    position += slice.size;
  }
  if (mode == ReadMode::kBackgroundUnverified || mode == ReadMode::kRepairUnverified) return range;
  if (const auto index = find_corrupt_block(range.bytes.get_view(), range.checksums)) {
    return make_error(ErrorCode::kCorrupt, "checksum mismatch in {} at allocation offset {}",
                      path_.native(), start + *index * kBlockSize);
  }
  return range;
}

Status AllocationFile::free_blocks(TimePoint deadline) const {
  constexpr uint64_t kMaxTransferSize = 4 * kMiB;
  constexpr off_t kNegligibleSize = 256 * kKiB;
  off_t remaining = lseek(file_.get(), 0, SEEK_END);
  while (remaining > kNegligibleSize && Clock::now() < deadline) {
    const size_t size = std::min<uint64_t>(remaining, kMaxTransferSize);
    const auto truncate = [&](size_t /*offset*/, size_t piece_size) -> Status {
      remaining -= std::min<off_t>(remaining, piece_size);
      remaining = round_down_to_block(remaining);
      if (ftruncate(file_.get(), remaining) == 0) return {};
      return make_system_error("truncate", path_.native());
    };
    TRY(pacer_.run_transfer(size, truncate, BackgroundWork::kMaintenance));
  }
  return {};
}

Status AllocationFile::remove_tail(uint64_t length) const {
  const auto size = static_cast<off_t>(get_min_file_size(length));
  if (lseek(file_.get(), 0, SEEK_END) <= size || ftruncate(file_.get(), size) == 0) return {};
  return make_system_error("truncate", path_.native());
}

Status AllocationFile::sync() const {
  if (fdatasync(file_.get()) != 0) return make_system_error("sync", path_.native());
  return {};
}

}  // namespace exnode::depot
