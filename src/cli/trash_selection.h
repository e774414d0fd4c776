// Chooses the entries that `exnode trash restore` brings back.
#pragma once

#include <absl/container/flat_hash_set.h>

#include "cli/trash_listing.h"

namespace exnode::cli {

using TrashEntrySet = absl::flat_hash_set<const pb::TrashEntry*>;

struct TrashFilter {
  bool matches_age(const pb::TrashEntry& entry) const {
    return max_age != 0s && time_ns - entry.removal_time_ns() <= max_age / 1ns;
  }

  int64_t time_ns = get_wall_time_ns();
  Duration max_age = Duration::max();  ///< Since the removal.
  std::string id;                      ///< Of one version of the path itself; empty selects all.
  std::vector<std::string> removals;   ///< Values of format_removal_id, or "all".
};

/// Returns the entries of the removals that `filter` names, or else of the only one that can be
/// meant, with the removed directories above them. `live` describes the directory at `path`, if one
/// exists. Fails if there is no such removal, or several.
Result<TrashEntrySet> select_entries(const MountPath& path, const TrashListing& listing,
                                     const TrashFilter& filter,
                                     const std::optional<pb::DirectoryRemoval>& live);

/// Returns what interrupted restores have left of the directories that they have brought back.
TrashEntrySet select_unfinished_entries(const TrashListing& listing);

/// Returns one line for each of the newest removals of `entries`, with the option that selects it.
std::string describe_removals(const MountPath& path,
                              const std::vector<const pb::TrashEntry*>& entries);

}  // namespace exnode::cli
