// The buffers of the system call in which a request's thread waits. All of these need the right to
// trace that thread, and find nothing without it.
#pragma once

#include <linux/aio_abi.h>
#include <sys/uio.h>

#include <span>
#include <string>
#include <vector>

#include "mount/system_call.h"

namespace exnode::mount {

/// Returns the buffers of a read or write call, with or without an offset or a vector.
std::vector<iovec> list_buffers(pid_t thread, const SystemCall& call);
/// Returns the offset at which such a call starts, or nullopt unless it is one on `inode`.
std::optional<uint64_t> find_start_offset(pid_t thread, const SystemCall& call, InodeId inode);
uint64_t get_total_length(std::span<const iovec> buffers);
/// Returns nullopt unless all of `buffers` is readable.
std::optional<std::string> read_buffers(pid_t thread, std::span<const iovec> buffers);
std::optional<std::string> read_memory(pid_t thread, uint64_t address, size_t length);

/// Returns the requests of `call` if it is an io_submit of at most IOV_MAX.
std::vector<iocb> list_aio_requests(pid_t thread, const SystemCall& call);

/// A part of some buffers that is a writable shared mapping of a file.
struct MappedPart {
  uint64_t position = 0;  ///< In the concatenation of the buffers.
  uint64_t length = 0;
  InodeId inode = 0;
  uint64_t file_offset = 0;
};

/// Returns those that map files of `device`.
std::vector<MappedPart> find_mapped_parts(pid_t thread, std::span<const iovec> buffers,
                                          dev_t device);

}  // namespace exnode::mount
