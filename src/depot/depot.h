#pragma once

#include <memory>

#include "common/config.h"
#include "common/daemon.h"
#include "common/error.h"

namespace exnode::depot {

/// Opens the depot's directory and starts serving. Registration with the metadata service proceeds
/// in the background; until a new disk has registered, requests fail with kUnavailable.
Result<std::unique_ptr<Daemon>> start_depot(const DepotConfig& config);

}  // namespace exnode::depot
