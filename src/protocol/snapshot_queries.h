#pragma once

#include "protocol/operations/layout.h"
#include "protocol/operations/namespace.h"

namespace exnode::op {

/// Returns true if kQuerySnapshot runs the operation with this ID.
constexpr bool is_snapshot_query(uint32_t id) {
  return id == kLookup.id || id == kGetInodes.id || id == kLeasePermissions.id ||
         id == kReadDirectory.id || id == kGetXattrs.id || id == kGetLayout.id;
}

}  // namespace exnode::op
