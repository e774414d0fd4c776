#pragma once

#include "meta/registry.h"

namespace exnode::meta {

/// Adds the quota table of shard 0, and the service that turns quotas into per-shard allowances.
void register_quotas(Registry& registry);

/// Stores a quota without limits for `subject`, unless it has one.
void add_quota_record(Transaction& store, uint64_t subject);

}  // namespace exnode::meta
