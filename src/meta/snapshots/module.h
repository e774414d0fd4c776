#pragma once

#include "meta/registry.h"

namespace exnode::meta {

/// Must precede register_layout, which deletes the exnode of a deleted file.
void register_snapshots(Registry& registry);

}  // namespace exnode::meta
