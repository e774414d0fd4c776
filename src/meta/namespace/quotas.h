#pragma once

#include "meta/registry.h"
#include "proto/namespace_quota.pb.h"

namespace exnode::meta {

/// Adds the quota table of shard 0, and the service that turns quotas into per-shard limits.
void register_quotas(Registry& registry);

/// Returns a quota without limits if `subject` has none.
pb::Quota load_quota(const Reader& store, uint64_t subject);

/// Stores a quota without limits for `subject`, unless it has one.
void add_quota_record(Transaction& store, uint64_t subject);

/// Removes the limits of `subject`.
void clear_quota(Transaction& store, uint64_t subject);

}  // namespace exnode::meta
