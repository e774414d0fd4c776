#pragma once

#include <cstdint>
#include <string>

#include "common/error.h"

namespace exnode::mount {

/// FUSE_DIRECT_IO_ALLOW_MMAP, which Debian 12's headers lack.
inline constexpr uint64_t kDirectIoAllowMmap = uint64_t{1} << 36;

/// What a kernel's FUSE can do, by the flags of its INIT request.
struct KernelFeatures {
  /// `release` is from uname(2). It decides only about one fix that has no flag.
  static KernelFeatures detect(uint64_t init_flags, const std::string& release);

  /// Fails if the kernel lacks a flag without which the mount would answer wrongly.
  Status check_requirements() const;

  uint64_t init_flags = 0;
  /// Without them, mmap with MAP_SHARED fails with ENODEV.
  bool has_shared_mappings = false;
  /// Whether entries may get timeouts. Without them, every path component is a request.
  bool can_cache_entries = false;
};

}  // namespace exnode::mount
