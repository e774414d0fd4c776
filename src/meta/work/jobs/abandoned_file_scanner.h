#pragma once

#include "meta/registry.h"

namespace exnode::meta {

/// Adds the single scan that finds the files which cancelled jobs left at format version 1, when
/// they were not recorded as abandoned.
void register_abandoned_file_scanner(Registry& registry);

}  // namespace exnode::meta
