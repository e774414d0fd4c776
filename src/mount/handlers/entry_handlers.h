#pragma once

#include "mount/request.h"

namespace exnode::mount {

/// Creates `entry` for the caller of `request`; `details` holds the mode and type-specific fields.
Result<pb::Inode> create_inode(Request& request, const LeaseKey& entry, pb::CreateRequest details);

}  // namespace exnode::mount
