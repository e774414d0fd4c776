#pragma once

#include "mount/request.h"
#include "proto/trash.pb.h"

namespace exnode::mount {

/// Runs a request of `exnode trash` under the caller's rights, and returns its serialized reply.
Result<std::string> run_trash_request(Request& request, const pb::TrashControl& control);

}  // namespace exnode::mount
