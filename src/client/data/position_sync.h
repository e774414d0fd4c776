#pragma once

#include "client/data/depot_pool.h"

namespace exnode::client {

/// Sends the latest position that this process has seen of the shard of `segment` to a few of the
/// segment's depots. After a commit, that is what tells a restore of older metadata from a commit
/// that never happened. `done` runs on an I/O thread, once one depot has stored the position or all
/// have failed, as those with an older program do.
void sync_seen_position(DepotPool& depots, const pb::Segment& segment,
                        std::move_only_function<void()> done);

}  // namespace exnode::client
