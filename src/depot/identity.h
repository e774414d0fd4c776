#pragma once

#include <filesystem>

#include "common/file.h"
#include "common/ids.h"

namespace exnode::depot {

inline constexpr const char* kIdentityFileName = "identity";
/// The newest version of the files in a depot's directory. Version 2 adds bound checksums.
inline constexpr uint32_t kDirectoryFormatVersion = 2;

struct DiskIdentity {
  uint64_t disk_id = 0;
  uint64_t cluster_id = 0;  ///< 0 until the depot first reaches a cluster.
  DepotId depot_id = 0;     ///< 0 until it has registered.
  uint32_t format_version = 1;
};

/// Returns the identity of `directory`; an empty directory gets a new one.
Result<DiskIdentity> load_or_create_identity(const std::filesystem::path& directory);

Status save_identity(const std::filesystem::path& directory, const DiskIdentity& identity);

}  // namespace exnode::depot
