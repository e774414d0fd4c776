#pragma once

#include "mount/request.h"
#include "proto/trash.pb.h"

namespace exnode::mount {

/// Runs a request of `exnode trash` under the caller's rights, and returns its serialized reply.
Result<std::string> run_trash_request(Request& request, const pb::TrashControl& control);

/// Returns true if `control` changes the file system.
inline bool is_trash_change(const pb::TrashControl& control) {
  return control.has_restore() || control.configure().has_new_period_ms();
}

}  // namespace exnode::mount
