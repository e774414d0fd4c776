#pragma once

#include "mount/request.h"
#include "proto/copies.pb.h"

namespace exnode::mount {

/// Runs an operation on the files that the caller may read, and returns the serialized reply.
Result<std::string> run_copy_request(Request& request, const pb::CopyControl& control);

}  // namespace exnode::mount
