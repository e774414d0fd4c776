#pragma once

#include "meta/registry.h"

namespace exnode::meta {

/// Adds the services that carry a shard's demand for a part of a project's quota to shard 0, and
/// meet it there.
void register_grant_service(Registry& registry);

void erase_grant_ledger(Transaction& store, uint64_t subject);

}  // namespace exnode::meta
