#pragma once

#include <filesystem>

#include "common/error.h"
#include "exnode/cluster_view.h"
#include "proto/namespace_quota.pb.h"

namespace exnode::cli {

/// Walks the tree at `directory` with the caller's rights, and sums its regular files and
/// directories by policy. A file with several names counts once.
Result<pb::Usage> measure_tree_usage(const std::filesystem::path& directory,
                                     const ClusterView& cluster);

}  // namespace exnode::cli
