#pragma once

#include "cli/trash_selection.h"

namespace exnode::cli {

struct RestoreReport {
  uint64_t restored_count = 0;
  uint64_t existing_count = 0;  ///< Entries that stay in the trash, because their name is taken.
  uint64_t failed_count = 0;
  uint64_t shared_count = 0;   ///< Directories that may have entries which the caller cannot see.
  uint64_t other_count = 0;    ///< Further entries that stay in the trash.
  std::string other_removals;  ///< Describes those.
};

/// Restores the entries at or below `source` that `filter` selects, to `target_path` if that is not
/// empty. Prints each failure, and continues with the other entries.
Result<RestoreReport> restore_trash(MountPath& source, const std::string& target_path,
                                    const TrashFilter& filter, std::optional<uint32_t> user);

}  // namespace exnode::cli
