#pragma once

#include "meta/registry.h"

/// A shard's part in the cut of a snapshot. During the drain, it begins no transaction between
/// shards. From the pause until the cut, it refuses all users' changes. Each ends after its
/// timeout.
namespace exnode::meta {

/// Must precede each command. Fails with kBusy if it has to wait for a cut. Once the pause has
/// timed out, a change ends it, and the cut then fails.
Status check_snapshot_pause(CommandContext& context, const op::Descriptor& operation);

/// The same, for a command that is about to begin a transaction between shards.
Status check_snapshot_drain(CommandContext& context);

/// Must follow the end of a transaction on its coordinator.
void continue_snapshot_drain(CommandContext& context);

/// Ends the drain or pause of any snapshot up to `last_id`.
void end_snapshot_pause(Transaction& store, uint64_t last_id);

void register_snapshot_pause(Registry& registry);

}  // namespace exnode::meta
