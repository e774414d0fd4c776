#pragma once

#include "migrator/services.h"
#include "proto/work_claims.pb.h"

namespace exnode::migrator {

/// Replaces each fragment of `order` by a rebuilt copy on another depot. A fragment that is no
/// longer in a live segment is skipped. Tries every fragment, and returns the first error.
Status execute_repair(const Services& services, const ClaimContext& claim,
                      const pb::RepairOrder& order);

}  // namespace exnode::migrator
