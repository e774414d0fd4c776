#pragma once

#include <absl/container/flat_hash_map.h>

#include <span>

#include "client/fsck/namespace_scanner.h"

namespace exnode::client {

/// Returns the records of `directories` and of their ancestors up to `root`, unless they are
/// deleted.
Result<InodeMap> fetch_ancestors(MetaClient& meta, InodeId root,
                                 std::span<const InodeId> directories, const CallOptions& options);

/// Returns the paths of `directories`, relative to `root`, from the parent links in `records`. A
/// removed directory has its last path. One that is deleted, or whose name `is_visible` refuses,
/// has
/// "<inode N>", so that all names above it are hidden too. Omits those outside `root`.
Result<absl::flat_hash_map<InodeId, std::string>> resolve_directory_paths(
    const InodeMap& records, InodeId root, std::span<const InodeId> directories,
    absl::FunctionRef<Result<bool>(const pb::Inode&, bool is_parent_hidden)> is_visible);

}  // namespace exnode::client
