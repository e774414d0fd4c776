#pragma once

#include <absl/container/flat_hash_map.h>

#include <span>

#include "client/meta/meta_client.h"

namespace exnode::client {

/// Returns the paths of `directories`, relative to `root`, from their parent links. A removed
/// directory has its last path, and a deleted one has "<inode N>". Omits those outside `root`.
Result<absl::flat_hash_map<InodeId, std::string>> resolve_directory_paths(
    MetaClient& meta, InodeId root, std::span<const InodeId> directories,
    const CallOptions& options);

}  // namespace exnode::client
