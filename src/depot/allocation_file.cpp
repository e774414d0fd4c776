#include "depot/allocation_file.h"

#include <fcntl.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <climits>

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

BackgroundClass get_class(CacheMode mode) {
  return mode == CacheMode::kRepair ? BackgroundClass::kRepair : BackgroundClass::kMigration;
}

BackgroundClass get_class(ReadMode mode) {
  if (mode == ReadMode::kScrub) return BackgroundClass::kScrub;
  return mode == ReadMode::kRepairUnverified ? BackgroundClass::kRepair
                                             : BackgroundClass::kMigration;
}

/// Calls `function` with each slice of `parts` that lies in one group, and its bytes.
Status for_each_group_slice(uint64_t offset, std::span<const std::string_view> parts,
                            absl::FunctionRef<Status(GroupSlice, std::string_view)> function) {
  for (std::string_view bytes : parts) {
    while (!bytes.empty()) {
      const GroupSlice slice = get_group_slice(offset, bytes.size());
      TRY(function(slice, bytes.substr(0, slice.size)));
      bytes.remove_prefix(slice.size);
      offset += slice.size;
    }
  }
  return {};
}

/// Writes bytes [offset, offset + size) of the concatenation of `parts`, which starts at
/// `file_offset`, in one request unless the write is short.
Status write_gathered(int descriptor, std::span<const std::string_view> parts, size_t offset,
                      size_t size, uint64_t file_offset) {
  for (const size_t end = offset + size; offset < end;) {
    std::vector<iovec> vectors;
    size_t part_offset = 0;
    for (const std::string_view part : parts) {
      const size_t first = std::max(offset, part_offset);
      const size_t last = std::min(end, part_offset + part.size());
      if (first < last && vectors.size() < IOV_MAX) {
        vectors.push_back({const_cast<char*>(part.data()) + (first - part_offset), last - first});
      }
      part_offset += part.size();
    }
    const ssize_t count = pwritev(descriptor, vectors.data(), static_cast<int>(vectors.size()),
                                  static_cast<off_t>(file_offset + offset));
    if (count < 0 && errno != EINTR) return make_system_error("write", "to a file");
    offset += std::max<ssize_t>(count, 0);
  }
  return {};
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
                               FileDescriptor background_file, DeviceScheduler& device,
                               ChecksumCache& checksum_cache)
    : id_(id),
      path_(std::move(path)),
      file_(std::move(file)),
      background_file_(std::move(background_file)),
      device_(device),
      checksum_cache_(checksum_cache) {
  // Only faster, not needed for durability: tmpfs before Linux 6.6 refuses the flag.
  if (device.get_config().uses_direct_io) fcntl(background_file_.get(), F_SETFL, O_DIRECT);
}

void AllocationFile::mask_checksums(std::span<uint32_t> checksums, uint64_t offset) const {
  uint64_t key = mix_bits(id_) + offset / kBlockSize;
  for (uint32_t& checksum : checksums) checksum ^= static_cast<uint32_t>(mix_bits(key++));
}

Result<AllocationEnd> AllocationFile::append(AllocationEnd end,
                                             std::span<const std::string_view> parts,
                                             std::span<const uint32_t> checksums, CacheMode mode) {
  AllocationEnd new_end = end;
  for (const std::string_view part : parts) new_end.length += part.size();
  if (new_end.length == end.length) return end;
  new_end.tail_checksum = new_end.length % kBlockSize == 0 ? 0 : checksums.back();
  const auto complete = checksums.first(new_end.length / kBlockSize - end.length / kBlockSize);
  std::vector<uint32_t> stored(complete.begin(), complete.end());
  if (end.is_bound) mask_checksums(stored, end.length);
  TRY(is_sequential(end, parts, mode) ? append_sequentially(end, parts, stored, mode)
                                      : append_by_group(end, parts, stored, mode));
  return new_end;
}

Status AllocationFile::append_by_group(AllocationEnd end, std::span<const std::string_view> parts,
                                       std::span<const uint32_t> stored_checksums, CacheMode mode) {
  const auto write_slice = [&](GroupSlice slice, std::string_view bytes) -> Status {
    TRY(write_data(bytes, get_data_position(slice.offset), mode));
    const size_t index = slice.offset / kBlockSize - end.length / kBlockSize;
    return write_checksums(stored_checksums.subspan(index, slice.complete_block_count),
                           slice.offset);
  };
  return for_each_group_slice(end.length, parts, write_slice);
}

bool AllocationFile::is_sequential(AllocationEnd end, std::span<const std::string_view> parts,
                                   CacheMode mode) const {
  const auto is_aligned = [&](std::string_view part) {
    return get_aligned_size(part, end.length) == round_down_to_block(part.size());
  };
  return (mode == CacheMode::kBackground || mode == CacheMode::kRepair) && device_.is_seeking() &&
         device_.get_config().uses_direct_io && end.length % kBlockSize == 0 &&
         std::ranges::all_of(parts, is_aligned);
}

Status AllocationFile::append_sequentially(AllocationEnd end,
                                           std::span<const std::string_view> parts,
                                           std::span<const uint32_t> stored_checksums,
                                           CacheMode mode) {
  const auto get_group_checksums = [&](uint64_t offset) {
    const auto remaining = stored_checksums.subspan((offset - end.length) / kBlockSize);
    return remaining.first(
        get_group_slice(offset, remaining.size() * kBlockSize).complete_block_count);
  };
  BufferList padded_blocks;
  std::vector<std::string_view> blocks;
  size_t size = 0;
  const auto add_padded_block = [&](std::span<const std::byte> bytes) {
    const Buffer& block = padded_blocks.emplace_back(Buffer::allocate(kBlockSize));
    std::ranges::fill(block.get_span(), 0);
    std::ranges::copy(bytes, reinterpret_cast<std::byte*>(block.data()));
    size += blocks.emplace_back(block.get_view()).size();
  };
  TRY(for_each_group_slice(end.length, parts, [&](GroupSlice slice, std::string_view bytes) {
    if (slice.offset % kChecksumGroupSize == 0) {
      const auto checksums = get_group_checksums(slice.offset);
      checksum_cache_.add_block(id_, slice.offset, checksums);
      add_padded_block(std::as_bytes(checksums));
    }
    const size_t aligned_size = round_down_to_block(bytes.size());
    size += blocks.emplace_back(bytes.substr(0, aligned_size)).size();
    if (aligned_size < bytes.size()) {
      add_padded_block(std::as_bytes(std::span(bytes.substr(aligned_size))));
    }
    return Status();
  }));
  const bool starts_group = end.length % kChecksumGroupSize == 0;
  const uint64_t file_offset =
      starts_group ? get_group_position(end.length) : get_data_position(end.length);
  // Only faster: the file gets one extent, and ext4 runs writes that extend a file one at a time.
  fallocate(file_.get(), 0, static_cast<off_t>(file_offset), static_cast<off_t>(size));
  TRY(device_.run_sequential_write(get_class(mode), size, [&](size_t offset, size_t piece_size) {
    return write_gathered(background_file_.get(), blocks, offset, piece_size, file_offset);
  }));
  return starts_group ? Status() : write_checksums(get_group_checksums(end.length), end.length);
}

Status AllocationFile::write_checksums(std::span<const uint32_t> stored_checksums,
                                       uint64_t offset) {
  if (stored_checksums.empty()) return {};
  // The kernel would first read a block that is written in part and is not in the page cache.
  const auto block = checksum_cache_.update_block(id_, offset, stored_checksums);
  const std::span<const uint32_t> checksums = block ? *block : stored_checksums;
  return write_at(file_.get(),
                  {reinterpret_cast<const char*>(checksums.data()), checksums.size_bytes()},
                  block ? get_group_position(offset) : get_checksum_position(offset));
}

Status AllocationFile::write_data(std::string_view bytes, uint64_t file_offset, CacheMode mode) {
  if (mode == CacheMode::kBuffered) return write_at(file_.get(), bytes, file_offset);
  const auto write = [&](size_t offset, size_t size) {
    return write_piece(bytes.substr(offset, size), file_offset + offset);
  };
  if (mode == CacheMode::kStream) return device_.run_stream_transfer(bytes.size(), write);
  return device_.run_sequential_write(get_class(mode), bytes.size(), write);
}

Status AllocationFile::write_piece(std::string_view bytes, uint64_t file_offset) {
  const size_t aligned_size = get_aligned_size(bytes, file_offset);
  TRY(write_at(background_file_.get(), bytes.substr(0, aligned_size), file_offset));
  TRY(write_at(file_.get(), bytes.substr(aligned_size), file_offset + aligned_size));
  if (device_.get_config().uses_direct_io && bytes.size() - aligned_size < kBlockSize) return {};
  return write_back_piece(file_offset, bytes.size());
}

Status AllocationFile::sync_in_background(uint64_t offset, uint64_t size) const {
  const auto write = [&](size_t piece_offset, size_t piece_size) {
    return write_back_piece(get_data_position(offset + piece_offset), piece_size);
  };
  TRY(device_.run_transfer(BackgroundClass::kMaintenance, size, write));
  Status status;
  device_.run_steps(BackgroundClass::kMaintenance, [&] {
    status = sync();
    return false;
  });
  return status;
}

Status AllocationFile::write_back_piece(uint64_t file_offset, size_t size) const {
  // Each descriptor reports a writeback error once, so sync() still sees it on the other.
  if (sync_file_range(background_file_.get(), file_offset, size,
                      SYNC_FILE_RANGE_WRITE | SYNC_FILE_RANGE_WAIT_AFTER) != 0) {
    return make_system_error("write back", path_.native());
  }
  return {};
}

Status AllocationFile::read_data(std::span<char> output, uint64_t file_offset, ReadMode mode,
                                 absl::FunctionRef<Status()> prepare) const {
  if (mode == ReadMode::kBlocking || mode == ReadMode::kCachedOnly) {
    TRY(prepare());
    return read_exactly(output, file_offset, mode);
  }
  // The first access to a huge page can take milliseconds, and must not hold the device's slot.
  for (size_t offset = 0; offset < output.size(); offset += kMiB) output[offset] = 0;
  const auto read = [&](size_t offset, size_t size) -> Status {
    if (offset == 0) TRY(prepare());
    const std::span<char> piece = output.subspan(offset, size);
    const uint64_t piece_offset = file_offset + offset;
    if (mode == ReadMode::kScrub) return read_exactly(piece, piece_offset, mode);
    const size_t aligned_size = get_aligned_size(piece, piece_offset);
    // What a short or failed direct read leaves is read again, which also names the error.
    const size_t count =
        read_at(background_file_.get(), piece.first(aligned_size), piece_offset).value_or(0);
    return read_exactly(piece.subspan(count), piece_offset + count, ReadMode::kBlocking);
  };
  return device_.run_transfer(get_class(mode), output.size(), read);
}

Status AllocationFile::read_exactly(std::span<char> output, uint64_t file_offset,
                                    ReadMode mode) const {
  if (mode == ReadMode::kCachedOnly) {
    const iovec part{output.data(), output.size()};
    if (preadv2(file_.get(), &part, 1, file_offset, RWF_NOWAIT) == std::ssize(output)) return {};
    return std::unexpected(Error{ErrorCode::kBusy, "not cached"});
  }
  const size_t byte_count =
      TRY(mode == ReadMode::kScrub ? read_uncached(output, file_offset)
                                   : read_at(file_.get(), output, file_offset));
  if (byte_count == output.size()) return {};
  return make_error(ErrorCode::kCorrupt, "{} is truncated", path_.native());
}

Result<size_t> AllocationFile::read_uncached(std::span<char> output, uint64_t file_offset) const {
  if (output.empty()) return 0;
  const int descriptor = background_file_.get();
  if ((fcntl(descriptor, F_GETFL) & O_DIRECT) == 0) {
    // The kernel evicts only the folios that lie wholly within the range.
    constexpr uint64_t kMaxFolioSize = 2 * kMiB;
    posix_fadvise(descriptor, file_offset - file_offset % kMaxFolioSize,
                  output.size() + 2 * kMaxFolioSize, POSIX_FADV_DONTNEED);
    posix_fadvise(descriptor, 0, 0, POSIX_FADV_RANDOM);  // The next call would evict a read-ahead.
    const Result<size_t> byte_count = read_at(descriptor, output, file_offset);
    posix_fadvise(descriptor, 0, 0, POSIX_FADV_NORMAL);
    return byte_count;
  }
  const size_t padding = file_offset % kBlockSize;
  const Buffer blocks = Buffer::allocate(round_up_to_block(padding + output.size()));
  // One call, since a second one would start at the unaligned end of the file.
  const ssize_t byte_count = pread(descriptor, blocks.data(), blocks.size(), file_offset - padding);
  if (byte_count < 0) return make_system_error("read", path_.native());
  if (std::cmp_less(byte_count, padding)) return 0;
  return blocks.get_view().substr(0, byte_count).copy(output.data(), output.size(), padding);
}

Status AllocationFile::read_checksums(std::span<uint32_t> checksums, uint64_t offset, bool is_bound,
                                      ReadMode mode) const {
  if (mode == ReadMode::kScrub || !checksum_cache_.read_checksums(id_, offset, checksums)) {
    TRY(read_exactly({reinterpret_cast<char*>(checksums.data()), checksums.size_bytes()},
                     get_checksum_position(offset), mode));
  }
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
    TRY(read_data(bytes.get_span(), get_data_position(offset), mode, [] { return Status(); }));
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
    TRY(read_data(range.bytes.get_span().subspan(position, slice.size),
                  get_data_position(slice.offset), mode, [&] {
                    return read_checksums(
                        {&range.checksums[position / kBlockSize], slice.complete_block_count},
                        slice.offset, end.is_bound, mode);
                  }));
    position += slice.size;
  }
  if (mode == ReadMode::kBackgroundUnverified || mode == ReadMode::kRepairUnverified) return range;
  if (const auto index = find_corrupt_block(range.bytes.get_view(), range.checksums)) {
    return make_error(ErrorCode::kCorrupt, "checksum mismatch in {} at allocation offset {}",
                      path_.native(), start + *index * kBlockSize);
  }
  return range;
}

void AllocationFile::free_blocks(TimePoint deadline) const {
  constexpr off_t kStepSize = kMiB;
  constexpr off_t kNegligibleSize = 256 * kKiB;
  off_t size = lseek(file_.get(), 0, SEEK_END);
  const auto has_step = [&] { return size > kNegligibleSize && Clock::now() < deadline; };
  if (!has_step()) return;
  device_.run_steps(BackgroundClass::kMaintenance, [&] {
    size = (size - 1) / kStepSize * kStepSize;
    return ftruncate(file_.get(), size) == 0 && has_step();
  });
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
