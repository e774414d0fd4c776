// The memory of a request's thread, for CallerInspector. All of these need the right to trace that
// thread, and find nothing without it.
#pragma once

#include <sys/uio.h>

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "common/ids.h"

namespace exnode::mount {

iovec make_buffer(uint64_t address, uint64_t length);
uint64_t get_total_length(std::span<const iovec> buffers);
/// Returns nullopt unless all of `buffers` is readable.
std::optional<std::string> read_buffers(pid_t thread, std::span<const iovec> buffers);
/// Returns whether reading the byte at `position` in the concatenation of `buffers` gives EFAULT.
bool is_unreadable(pid_t thread, std::span<const iovec> buffers, uint64_t position);
std::optional<std::string> read_memory(pid_t thread, uint64_t address, size_t length);
/// Returns `count` integers of 4 or 8 bytes each, or none.
std::vector<uint64_t> read_words(pid_t thread, uint64_t address, size_t count, bool is_32_bit);
std::optional<std::string> read_path(pid_t thread, uint64_t address);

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
