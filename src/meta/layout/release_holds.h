#pragma once

#include <map>

#include "meta/context.h"

// A hold keeps the allocations that an earlier state of the shard references on their depots, after
// the current state has dropped them. AllocationEditor passes every release through these holds.
namespace exnode::meta {

/// Each holder has at most one hold. The values are stored.
enum class ReleaseHolder : uint8_t { kBackup = 1 };

/// Holds the allocations that the command at `first_index`, or a later one, drops. A lower
/// `first_index` than the holder's last does not bring back what was released meanwhile.
void set_release_hold(Transaction& store, ReleaseHolder holder, uint64_t first_index);
void clear_release_hold(Transaction& store, ReleaseHolder holder);

/// Returns whether a hold covers the allocations that the command at `command_index` dropped.
bool is_release_held(const Reader& store, uint64_t command_index);

/// Returns the raw bytes of held allocations on each depot that has any.
std::map<DepotId, uint64_t> list_held_bytes(const Reader& store);
/// Returns those of each tier that has any.
std::map<std::string, uint64_t> sum_held_bytes(const Reader& store, const ClusterView& cluster);

}  // namespace exnode::meta
