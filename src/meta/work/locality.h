#pragma once

#include <string>
#include <vector>

#include "exnode/cluster_view.h"
#include "proto/work_claims.pb.h"

namespace exnode::meta {

/// Returns the hosts whose depots hold the most of the bytes that `order` reads, and at least a
/// quarter. Only mirrors count, as a host holds one fragment of a coded segment.
std::vector<std::string> find_source_hosts(const pb::CopyOrder& order, const ClusterView& cluster);

}  // namespace exnode::meta
