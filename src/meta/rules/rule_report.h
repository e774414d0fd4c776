#pragma once

#include "meta/registry.h"

namespace exnode::meta {

/// Adds the operations of protocol/operations/rule_report.h.
void register_rule_report(Registry& registry);

}  // namespace exnode::meta
