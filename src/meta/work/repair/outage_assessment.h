#pragma once

#include "meta/registry.h"

namespace exnode::meta {

/// Registers op::kAssessOutage.
void register_outage_assessment(Registry& registry);

}  // namespace exnode::meta
