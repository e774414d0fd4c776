#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>

#include "cli/mount_path.h"
#include "proto/trash.pb.h"

namespace exnode::cli {

struct TrashListing {
  /// For two entries of one path. Compares clocks only if no directory orders them.
  bool is_removed_later(const pb::TrashEntry& entry, const pb::TrashEntry& other) const;

  std::vector<pb::TrashEntry> entries;    ///< At or below the path; by path, and then newest first.
  std::vector<pb::TrashEntry> ancestors;  ///< Removed directories above it, in the same order.
  absl::flat_hash_map<InodeId, const pb::TrashEntry*> directories;  ///< Those among both.
};

/// Reads all of the user's trash, in time proportional to its size. For `user`, see
/// pb::ListTrashRequest.
Result<TrashListing> fetch_trash(MountPath& path, std::optional<uint32_t> user);

Result<pb::TrashDirectory> fetch_trash_directory(mount::ControlClient& client, InodeId directory);

/// Returns whether the cluster lets this process act on other users' entries.
Result<bool> can_access_foreign_trash(MountPath& path);

std::string format_trash_id(InodeId inode, uint64_t index);
std::string format_trash_id(const pb::TrashEntry& entry);
/// Returns the value of --removal that selects `entry`.
std::string format_removal_id(const pb::TrashEntry& entry);

}  // namespace exnode::cli
