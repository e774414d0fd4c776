#pragma once

#include <deque>
#include <set>

#include "migrator/services.h"
#include "proto/work_claims.pb.h"

namespace exnode::migrator {

/// The files of an order that could not be read in full. Their readable parts are swapped.
struct UnreadableFiles {
  std::set<InodeId> inodes;
  std::set<InodeId>
      unavailable_inodes;  ///< Those with a read that failed for another cause than damage.
  Error first_error;
};

/// A durable new segment that no file maps yet. It holds none of the copied bytes.
struct CopiedSegment {
  std::shared_ptr<client::Reservation> reservation;  ///< Must outlive the swap.
  pb::SegmentProgress progress;                      ///< Has length 0 if no range was readable.
  std::deque<pb::SwapClaimRequest> swap_requests;
  UnreadableFiles unreadable;
};

/// Copies the ranges of `order` into one new segment, in memory that does not depend on their size.
/// After an error the shard plans the ranges again, and the next reservation avoids the depots that
/// failed.
Result<CopiedSegment> execute_copy(const Services& services, const ClaimContext& claim,
                                   const pb::CopyOrder& order);

/// Remaps the ranges of `order` to `copy`. Blocks until the shard has admitted and applied that.
Status execute_swap(client::MetaClient& meta, const ClaimContext& claim, const pb::CopyOrder& order,
                    const CopiedSegment& copy);

/// Makes the counters visible at 0 before the first copy.
void register_copy_metrics();

}  // namespace exnode::migrator
