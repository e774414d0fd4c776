#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <mutex>
#include <vector>

#include "common/error.h"

namespace exnode::rpc {

/// The serial numbers of revoked certificates. A file keeps them through a restart, since a process
/// must refuse a revoked server before it accepts a cluster map from it. Thread-safe.
class RevocationList {
 public:
  /// Reads `path`, if it exists: one hexadecimal serial number on each line.
  static Result<std::shared_ptr<RevocationList>> load(std::filesystem::path path);

  bool contains(uint64_t serial) const;
  /// Takes effect even if the file cannot be written. Blocks only if `serials` differ.
  Status replace_serials(std::vector<uint64_t> serials);
  /// Likewise, but keeps the current ones.
  Status add_serials(std::vector<uint64_t> serials);

 private:
  std::filesystem::path path_;  ///< Empty unless loaded.
  mutable std::mutex mutex_;
  std::vector<uint64_t> serials_;  ///< Sorted.
};

}  // namespace exnode::rpc
