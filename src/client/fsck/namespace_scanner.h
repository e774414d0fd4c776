#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <span>

#include "client/meta/meta_client.h"
#include "protocol/operations/namespace_internal.h"

namespace exnode::client {

using InodeMap = absl::flat_hash_map<InodeId, pb::Inode>;

/// Reads the namespace of all shards page by page. Each page is a separate snapshot.
class NamespaceScanner {
 public:
  NamespaceScanner(MetaClient& meta, CallOptions options)
      : meta_(meta), options_(std::move(options)) {}

  Status scan_inodes(absl::FunctionRef<Status(const pb::Inode&)> visitor);
  Status scan_entries(
      absl::FunctionRef<void(InodeId directory, const pb::DirectoryEntry&)> visitor);
  /// Omits the inodes that do not exist.
  Result<InodeMap> get_inodes(std::span<const InodeId> ids);
  /// Returns one or more ancestors of `directory`, the parent first; none if one does not exist.
  Result<std::vector<InodeId>> get_ancestors(InodeId directory);
  /// Returns once every cross-shard transaction that began before the call has ended.
  Status wait_for_transactions();

 private:
  uint32_t get_shard_count() const { return meta_.get_cluster()->get_shard_count(); }

  MetaClient& meta_;
  CallOptions options_;
};

}  // namespace exnode::client
