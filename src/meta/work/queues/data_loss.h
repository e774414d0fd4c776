#pragma once

#include "meta/work/queues/order_builder.h"

namespace exnode::meta {

/// Returns whether the file still maps a byte of `range.sources`, or a compaction's copy of one. A
/// source that users have overwritten is freed, and so may be unreadable, but needs no copy.
bool has_uncopied_bytes(const Reader& store, const FileRange& range, PolicyId policy);

/// Returns whether `range` has extents outside the layout of `policy`, and all of them are
/// destroyed. Depots that may return, even lost ones, destroy nothing. A damaged fragment may still
/// have intact blocks, so it counts only if a read of `range` `has_met_damage` just now.
bool is_range_destroyed(const Reader& store, const ClusterView& cluster, const FileRange& range,
                        PolicyId policy, bool has_met_damage);

}  // namespace exnode::meta
