#pragma once

#include <span>
#include <string>
#include <vector>

#include "client/meta/meta_client.h"
#include "proto/inode.pb.h"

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

struct SuspectVisitor {
  std::function<Status(const pb::Inode&)> handle_inode;  ///< Receives every inode.
  /// Receives sorted batches of IDs, among which is each that disagrees with the entries.
  std::function<Status(const std::vector<InodeId>&)> handle_suspects;
  std::function<void(InodeId)> handle_cycle;  ///< Receives one directory of each cycle.
};

/// Runs the scans of check_namespace(), and leaves the suspects to `visitor`.
Status visit_namespace_suspects(MetaClient& meta, const CallOptions& options,
                                const SuspectVisitor& visitor);

/// Returns one path from the root, such as "/a/b", for each of `inodes`, or "" for an inode that
/// has none. Scans every directory entry twice, so pass all inodes in one call.
Result<std::vector<std::string>> resolve_paths(MetaClient& meta, std::span<const InodeId> inodes,
                                               const CallOptions& options = {});

}  // namespace exnode::client
