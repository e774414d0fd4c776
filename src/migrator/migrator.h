#pragma once

#include <memory>

#include "common/config.h"
#include "common/daemon.h"
#include "common/error.h"

namespace exnode::migrator {

/// Starts a stateless worker that claims migration and repair work from every shard.
Result<std::unique_ptr<Daemon>> start_migrator(const MigratorConfig& config);

}  // namespace exnode::migrator
