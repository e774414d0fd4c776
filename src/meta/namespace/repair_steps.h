#pragma once

#include "meta/registry.h"
#include "protocol/operations/namespace_repair.h"

// A shard that has lost changes disagrees with the others about the transactions that spanned them.
// It freezes its links until NamespaceRepairer has made all shards consistent with these steps.
namespace exnode::meta {

void register_repair_steps(Registry& registry);

pb::NamespaceRepairState load_repair_state(const Reader& store);

/// Returns whether the shard is frozen only for the scans of a repair, and has lost nothing itself.
bool can_cancel_freeze(const pb::NamespaceRepairState& state);

/// Returns whether the shard is in a repair, or needs one that can start with `map`.
bool is_repair_due(const pb::NamespaceRepairState& state, const pb::ClusterMap& map);

/// Freezes the shard until a repair that begins after this command has ended. Has no effect before
/// format version 3.
void request_namespace_repair(CommandContext& context);

}  // namespace exnode::meta
