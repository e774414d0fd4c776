#pragma once

#include "meta/registry.h"

namespace exnode::meta {

/// Registers policy changes, migration jobs, work queues, repair and compaction.
void register_work(Registry& registry);

}  // namespace exnode::meta
