#include "mount/process/transfer_calls.h"

#include <linux/aio_abi.h>
#include <sys/syscall.h>

#include <algorithm>
#include <climits>
#include <cstdlib>
#include <cstring>

#include "common/file.h"
#include "mount/process/caller_memory.h"

namespace exnode::mount {
namespace {

using enum Transfer::Direction;

/// RWF_NOAPPEND of Linux 6.9.
constexpr uint64_t kNoAppendFlag = 0x20;
/// The offset that stands for the file position.
constexpr uint64_t kCurrentPosition = UINT64_MAX;

/// A pair of calls whose arguments start with a descriptor, an address and a count.
struct MemoryCall {
  int64_t read_number;
  int64_t write_number;
  bool has_vector = false;
  bool has_offset = false;
  bool has_flags = false;
};
constexpr auto kMemoryCalls = std::to_array<MemoryCall>({
    {SYS_read, SYS_write},
    {SYS_pread64, SYS_pwrite64, false, true},
    {SYS_readv, SYS_writev, true},
    {SYS_preadv, SYS_pwritev, true, true},
    {SYS_preadv2, SYS_pwritev2, true, true, true},
});

/// A call updates the position only when it returns.
std::optional<uint64_t> read_file_position(pid_t thread, int descriptor) {
  constexpr std::string_view kLabel = "pos:";
  const auto text = read_file(fmt::format("/proc/{}/fdinfo/{}", thread, descriptor));
  if (!text || !text->starts_with(kLabel)) return std::nullopt;
  return std::strtoull(text->c_str() + kLabel.size(), nullptr, 10);
}

std::vector<iovec> read_vector(pid_t thread, const SystemCall& call, uint64_t address,
                               uint64_t count) {
  if (count > IOV_MAX) return {};
  const std::vector<uint64_t> words = read_words(thread, address, 2 * count, call.is_32_bit);
  std::vector<iovec> buffers;
  for (size_t index = 0; index < words.size(); index += 2)
    buffers.push_back(make_buffer(words[index], words[index + 1]));
  return buffers;
}

std::optional<TransferCall> decode_memory_call(pid_t thread, const SystemCall& call,
                                               Transfer::Direction direction) {
  const auto* format =
      std::ranges::find(kMemoryCalls, call.number,
                        direction == kRead ? &MemoryCall::read_number : &MemoryCall::write_number);
  if (format == kMemoryCalls.end()) return std::nullopt;
  const auto [descriptor, address, count, offset, unused, flags] = call.arguments;
  std::vector<iovec> buffers = format->has_vector ? read_vector(thread, call, address, count)
                                                  : std::vector{make_buffer(address, count)};
  return TransferCall{.direction = direction,
                      .descriptor = static_cast<int>(descriptor),
                      .offset = format->has_offset ? offset : kCurrentPosition,
                      .length = get_total_length(buffers),
                      .flags = format->has_flags ? flags : 0,
                      .buffers = std::move(buffers)};
}

/// Returns the write of a call that copies between descriptors.
std::optional<TransferCall> decode_copy_call(pid_t thread, const SystemCall& call) {
  const auto& arguments = call.arguments;
  if (call.number == SYS_sendfile)
    return TransferCall{kWrite, static_cast<int>(arguments[0]), kCurrentPosition, arguments[3]};
  if (call.number != SYS_splice && call.number != SYS_copy_file_range) return std::nullopt;
  const std::vector<uint64_t> offset =
      arguments[3] == 0 ? std::vector{kCurrentPosition}
                        : read_words(thread, arguments[3], 1, /*is_32_bit=*/false);
  if (offset.empty()) return std::nullopt;
  return TransferCall{kWrite, static_cast<int>(arguments[2]), offset[0], arguments[4]};
}

}  // namespace

bool TransferCall::is_append(bool has_append_flag) const {
  return direction == kWrite &&
         (has_append_flag ? (flags & kNoAppendFlag) == 0 : (flags & RWF_APPEND) != 0);
}

bool TransferCall::contains_transfer(const Transfer& transfer) const {
  if (direction != transfer.direction || transfer.length > length) return false;
  return is_append(transfer.has_append_flag) ||
         (transfer.offset >= offset && transfer.offset - offset <= length - transfer.length);
}

std::optional<TransferCall> decode_blocking_transfer(pid_t thread, const SystemCall& call,
                                                     Transfer::Direction direction) {
  if (call.is_kernel_worker) return std::nullopt;
  auto transfer = decode_memory_call(thread, call, direction);
  if (!transfer && direction == kWrite) transfer = decode_copy_call(thread, call);
  if (!transfer || transfer->offset != kCurrentPosition) return transfer;
  const auto position = read_file_position(thread, transfer->descriptor);
  if (!position) return std::nullopt;
  transfer->offset = *position;
  return transfer;
}

std::vector<TransferCall> decode_aio_writes(pid_t thread, const SystemCall& call) {
  const uint64_t count = call.arguments[1];
  if (call.is_kernel_worker || call.number != SYS_io_submit || count > IOV_MAX) return {};
  std::vector<iovec> locations;
  for (const uint64_t address : read_words(thread, call.arguments[2], count, call.is_32_bit))
    locations.push_back(make_buffer(address, sizeof(iocb)));
  const std::string bytes = read_buffers(thread, locations).value_or("");
  std::vector<TransferCall> writes;
  for (size_t position = 0; position < bytes.size(); position += sizeof(iocb)) {
    iocb request{};
    std::memcpy(&request, &bytes[position], sizeof request);
    const bool has_vector = request.aio_lio_opcode == IOCB_CMD_PWRITEV;
    if (!has_vector && request.aio_lio_opcode != IOCB_CMD_PWRITE) continue;
    std::vector<iovec> buffers =
        has_vector ? read_vector(thread, call, request.aio_buf, request.aio_nbytes)
                   : std::vector{make_buffer(request.aio_buf, request.aio_nbytes)};
    writes.push_back({.direction = kWrite,
                      .descriptor = static_cast<int>(request.aio_fildes),
                      .offset = static_cast<uint64_t>(request.aio_offset),
                      .length = get_total_length(buffers),
                      .flags = static_cast<uint32_t>(request.aio_rw_flags),
                      .buffers = std::move(buffers)});
  }
  return writes;
}

}  // namespace exnode::mount
