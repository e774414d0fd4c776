#pragma once

#include <set>

#include "migrator/services.h"
#include "proto/work_claims.pb.h"

namespace exnode::migrator {

/// The files of an order that could not be read in full. Their readable parts were swapped.
struct UnreadableFiles {
  std::set<InodeId> inodes;
  std::set<InodeId>
      unavailable_inodes;  ///< Those with a read that failed for another cause than damage.
  Error first_error;
};

/// Copies the ranges of `order` into one new segment and swaps them, in memory that does not depend
/// on their size. After an error the shard plans the ranges again, and the next reservation avoids
/// the depots that failed.
Result<UnreadableFiles> execute_copy(const Services& services, const ClaimContext& claim,
                                     const pb::CopyOrder& order);

/// Makes the counters visible at 0 before the first copy.
void register_copy_metrics();

}  // namespace exnode::migrator
