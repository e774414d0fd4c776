#pragma once

#include "cli/trash_listing.h"

namespace exnode::cli {

struct RestoreReport {
  uint64_t restored_count = 0;
  uint64_t existing_count = 0;  ///< Entries that stay in the trash, because their name is taken.
  uint64_t failed_count = 0;
};

/// Restores the newest entry of each name at or below `source`, to `target` if that is set. Prints
/// each failure, and continues with the other entries.
Result<RestoreReport> restore_trash(MountPath& source, const MountPath* target,
                                    const TrashListing& listing);

}  // namespace exnode::cli
