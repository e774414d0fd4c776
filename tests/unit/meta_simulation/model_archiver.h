#pragma once

#include "unit/meta_simulation/model_client.h"

namespace exnode::simulation {

/// Starts an archiver with an archive in memory. It checks that depots keep all that its restore
/// point references.
std::unique_ptr<ModelClient> start_model_archiver(Environment& environment, NodeId host);

}  // namespace exnode::simulation
