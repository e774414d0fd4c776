#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/node_hash_map.h>

#include "mount/control/control_client.h"
#include "proto/namespace.pb.h"

namespace exnode::cli {

/// Returns those of `ids` that exist. Requires an administrator.
Result<std::vector<pb::Inode>> fetch_inodes(mount::ControlClient& client, std::vector<InodeId> ids);

/// Finds the current paths of directories from their inodes. Requires an administrator.
class DirectoryPaths {
 public:
  explicit DirectoryPaths(mount::ControlClient& client) : client_(client) {}

  /// Reads the names of `directories` and of their ancestors, a batch for each shard and level.
  Status fetch_names(std::vector<InodeId> directories);
  /// Gives `directory` a name for the case that it has been deleted. Call it before fetch_names.
  void add_removed_directory(InodeId directory, const pb::Inode::LinkName& name);
  /// Returns the escaped path from the root, which is empty for the root itself, or null if
  /// `directory` or an ancestor is deleted and its name unknown.
  const std::string* find_path(InodeId directory);

 private:
  mount::ControlClient& client_;
  absl::flat_hash_map<InodeId, pb::Inode::LinkName> names_;  ///< Directory 0: unknown.
  absl::flat_hash_map<InodeId, pb::Inode::LinkName> removed_names_;
  absl::node_hash_map<InodeId, std::string> paths_{{kRootInode, ""}};
};

}  // namespace exnode::cli
