#pragma once

#include <memory>

#include "common/config.h"
#include "common/daemon.h"

namespace exnode::archiver {

/// Starts the daemon that keeps a restore point of all shards in `config.data_dir`.
Result<std::unique_ptr<Daemon>> start_archiver(const ArchiverConfig& config);

}  // namespace exnode::archiver
