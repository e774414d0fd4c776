#pragma once

#include <optional>

#include "cli/mount_path.h"
#include "proto/trash.pb.h"

namespace exnode::cli {

struct TrashFilter {
  bool matches_age(const pb::TrashEntry& entry) const {
    return max_age == 0s || entry.removal_time_ns() >= time_ns - max_age / 1ns;
  }

  int64_t time_ns = get_wall_time_ns();
  std::optional<uint32_t> user;  ///< See pb::ListTrashRequest.
  Duration max_age{};            ///< Since the removal; zero selects all.
  std::string id;                ///< Of the one version of the path itself; empty selects all.
};

struct TrashListing {
  std::vector<pb::TrashEntry> entries;    ///< At or below the path; by path, and then newest first.
  std::vector<pb::TrashEntry> ancestors;  ///< Removed directories above it, in the same order.
};

/// Reads all of the user's trash, in time proportional to its size.
Result<TrashListing> fetch_trash(MountPath& path, const TrashFilter& filter);

/// Returns whether the cluster lets this process act on other users' entries.
Result<bool> can_access_foreign_trash(MountPath& path);

std::string format_trash_id(const pb::TrashEntry& entry);

}  // namespace exnode::cli
