#pragma once

#include <span>
#include <string>
#include <vector>

#include "client/meta/meta_client.h"

namespace exnode::client {

struct NamespaceReport {
  uint64_t inode_count = 0;
  uint64_t entry_count = 0;
  uint64_t error_count = 0;
  std::vector<std::string> errors;  ///< Descriptions of the first 100 errors.
};

/// Finds dangling entries, unreachable inodes, and wrong link counts, entry counts and parents, on
/// a file system that is in use. Skips inodes that change meanwhile. Memory is bounded.
Result<NamespaceReport> check_namespace(MetaClient& meta, const CallOptions& options = {});

/// Returns one path from the root, such as "/a/b", for each of `inodes`, or "" for an inode that
/// has none. Scans every directory entry twice, so pass all inodes in one call.
Result<std::vector<std::string>> resolve_paths(MetaClient& meta, std::span<const InodeId> inodes,
                                               const CallOptions& options = {});

}  // namespace exnode::client
