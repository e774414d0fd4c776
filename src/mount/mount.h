#pragma once

#include <memory>

#include "common/config.h"
#include "common/daemon.h"

namespace exnode::mount {

/// Connects to the cluster and mounts it at `config.mount_point`, which serves requests on return.
/// Destruction saves dirty data and unmounts. The calling thread must outlive the result.
Result<std::unique_ptr<Daemon>> start_mount(const MountConfig& config);

}  // namespace exnode::mount
