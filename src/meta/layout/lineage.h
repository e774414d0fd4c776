#pragma once

#include "meta/registry.h"
#include "protocol/operations/lineage.h"

// A shard's lineage is the sequence of its epochs: each leader begins one before it serves. It lets
// the shard tell whether it descends from a state that a depot has seen (I6). IDs jump with the
// wall clock at each epoch, so that a restored copy does not issue those of its lost future (I1).
namespace exnode::meta {

/// See pb::SkipInodeIdsRequest.is_short.
inline constexpr uint32_t kShortSkipFormatVersion = 5;

void register_lineage(Registry& registry);

pb::Lineage load_lineage(const Reader& store);

pb::LineagePosition make_lineage_position(const pb::Lineage& lineage, uint64_t applied_index);
/// Returns the position of the log entry that is being applied.
pb::LineagePosition get_command_position(const CommandContext& context);

/// Returns whether the shard, now at `current`, has passed through `seen`, or an operator has
/// accepted a rollback since.
bool descends_from(const Reader& store, const pb::LineagePosition& current,
                   const pb::LineagePosition& seen);

/// Returns whether the start of an epoch has skipped `allocation`, and no operator has accepted a
/// rollback since. Only metadata that was lost can have issued such an ID.
bool is_skipped_allocation(const Reader& store, AllocationId allocation);

/// Records the final `length` of `allocation` if its reservation was open in a forced recovery,
/// which may have lost commits to it.
void record_recovered_length(Transaction& store, const pb::Lineage& lineage,
                             AllocationId allocation, uint64_t length);
/// Returns that length, unless an operator has accepted a rollback since.
std::optional<uint64_t> find_recovered_length(const Reader& store, const pb::Lineage& lineage,
                                              AllocationId allocation);

/// Returns false for an unknown ID that lost metadata cannot have issued, such as that of a
/// stray file on a depot. Accepting a rollback would not release it.
bool is_plausible_allocation(AllocationId allocation);

}  // namespace exnode::meta
