#pragma once

#include "mount/request.h"
#include "proto/snapshot.pb.h"

namespace exnode::mount {

/// Reads a file or directory of a snapshot, if the permissions in that snapshot let the caller.
Result<pb::SnapshotFile> read_snapshot_file(Request& request, const pb::SnapshotControl& control);

}  // namespace exnode::mount
