#pragma once

#include <absl/functional/function_ref.h>

#include "cli/mount_path.h"
#include "proto/snapshot.pb.h"

namespace exnode::cli {

struct CopyReport {
  uint64_t file_count = 0;  ///< Includes directories.
  uint64_t byte_count = 0;
  uint64_t failed_count = 0;
};

/// Returns the record that `source` has in `snapshot`.
Result<pb::Inode> fetch_snapshot_record(MountPath& source, uint64_t snapshot);

/// Copies `source` as it is in `snapshot` to `other_path`, or if that is empty to its own path,
/// like `cp -a`. The target must not exist. Prints each failure, and continues with the other
/// files.
Result<CopyReport> copy_from_snapshot(MountPath& source, uint64_t snapshot,
                                      const std::filesystem::path& other_path);

/// Returns the ID that a snapshot has on the cluster of a mount.
using SnapshotFinder = absl::FunctionRef<Result<uint64_t>(mount::ControlClient&)>;

/// Resolves `path` with the symbolic links and permissions of a snapshot, wherever it is on a
/// mount.
Result<MountPath> resolve_snapshot_path(const std::filesystem::path& path,
                                        SnapshotFinder find_snapshot);

}  // namespace exnode::cli
