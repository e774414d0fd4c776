#pragma once

#include <linux/magic.h>
#include <sys/resource.h>
#include <sys/vfs.h>

#include <cstdint>
#include <filesystem>

namespace exnode {

inline bool is_on_tmpfs(const std::filesystem::path& path) {
  struct statfs file_system{};
  return statfs(path.c_str(), &file_system) == 0 && file_system.f_type == TMPFS_MAGIC;
}

/// Returns the bytes that the calling thread has read from block devices.
inline uint64_t get_device_read_bytes() {
  rusage usage{};
  getrusage(RUSAGE_THREAD, &usage);
  return usage.ru_inblock * 512;
}

}  // namespace exnode
