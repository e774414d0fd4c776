// Decodes the system calls and AIO requests that read or write a file.
#pragma once

#include <sys/uio.h>

#include <vector>

#include "common/ids.h"
#include "mount/process/system_call.h"

namespace exnode::mount {

/// What a direct READ or WRITE request states.
struct Transfer {
  enum class Direction : uint8_t { kRead, kWrite };

  Direction direction = Direction::kRead;
  InodeId inode = 0;
  uint64_t offset = 0;
  uint64_t length = 0;
  bool has_append_flag = false;  ///< The O_APPEND of a write's handle.
};

struct TransferCall {
  Transfer::Direction direction = Transfer::Direction::kRead;
  int descriptor = -1;
  uint64_t offset = 0;  ///< An append ignores it.
  uint64_t length = 0;
  uint64_t flags = 0;          ///< RWF_APPEND and the like.
  std::vector<iovec> buffers;  ///< None if the bytes come from another descriptor.

  /// Returns whether this call appends, on a handle with or without O_APPEND.
  bool is_append(bool has_append_flag) const;
  /// Compares the direction, the offset and the length, but not the file.
  bool contains_transfer(const Transfer& transfer) const;
};

/// Returns nullopt unless `call` transfers bytes in `direction`, and waits for the result.
std::optional<TransferCall> decode_blocking_transfer(pid_t thread, const SystemCall& call,
                                                     Transfer::Direction direction);
/// Returns the writes of `call` if it is an io_submit of at most IOV_MAX requests.
std::vector<TransferCall> decode_aio_writes(pid_t thread, const SystemCall& call);

}  // namespace exnode::mount
