#pragma once

#include <memory>

#include "common/config.h"
#include "common/daemon.h"

namespace exnode::mount {

/// Connects to the cluster and mounts it at `config.mount_point`, which serves requests on return.
/// Destruction saves dirty data and unmounts. The calling thread must outlive the result.
/// With a `snapshot_name`, the mount serves that snapshot, and is read-only.
Result<std::unique_ptr<Daemon>> start_mount(MountConfig config, std::string_view version,
                                            const std::string& snapshot_name = {});

}  // namespace exnode::mount
