#pragma once

#include "meta/registry.h"
#include "protocol/operations/change_feed.h"

/// A shard's changes, in the order of their commands.
namespace exnode::meta {

/// Bounds the changes that one command erases.
inline constexpr uint64_t kMaxTrimCount = 512;

void register_change_table(Registry& registry);

pb::ChangeFeedState load_change_feed_state(const Reader& store);
/// `sequence` must be one that the shard holds.
pb::FileChange load_change(const Reader& store, uint64_t sequence);
/// Sets the time of `change`, and stores it under the next sequence number.
void append_change(CommandContext& context, pb::FileChange& change);

}  // namespace exnode::meta
