// The kernel decides access, chdir and the opening of a special file by itself, and lets root pass.
// But it first fetches attributes that have no timeout, and a mount with root squash can refuse
// that.
#pragma once

#include "mount/request.h"

namespace exnode::mount {

/// Checks a GETATTR of `record` as the permission check that it precedes in the caller's system
/// call. Passes unless the caller is squashed root and can be traced.
Status check_squashed_call(Request& request, const pb::Inode& record);

}  // namespace exnode::mount
