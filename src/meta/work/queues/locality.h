#pragma once

#include <absl/container/flat_hash_set.h>

#include <string>
#include <vector>

#include "exnode/cluster_view.h"
#include "meta/work/queues/deferred_ranges.h"
#include "proto/work_claims.pb.h"

namespace exnode::meta {

/// Returns the hosts whose depots hold the most of the bytes that `order` reads, and at least a
/// quarter of what one host can hold: all of a mirror, or one data fragment of a coded segment.
std::vector<std::string> find_source_hosts(const pb::CopyOrder& order, const ClusterView& cluster);

/// Returns the distinct hosts that hold a copy of `segment`, or none if it is coded.
HostList list_mirror_hosts(const pb::Segment& segment, const ClusterView& cluster);

/// Returns the hosts with a depot in the tier of the order's first source.
absl::flat_hash_set<std::string> list_source_tier_hosts(const pb::CopyOrder& order,
                                                        const ClusterView& cluster);

/// Returns true if `migrator_count` migrators have enough workers to keep all depots of the order's
/// destination tier busy.
bool can_saturate_destination(const pb::CopyOrder& order, const ClusterView& cluster,
                              size_t migrator_count);

}  // namespace exnode::meta
