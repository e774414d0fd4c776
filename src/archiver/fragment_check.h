#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <set>

#include "common/config.h"
#include "meta/store/store.h"
#include "proto/cluster_map.pb.h"

// Compares an archived shard with what the depots store now. No mark can record a disk that fails
// together with the metadata, nor one that returns afterwards.
namespace exnode::archiver {

/// The lengths of the allocations of one depot and shard, without the damaged ones.
using IntactLengths = absl::flat_hash_map<AllocationId, uint64_t>;
/// Fails if the depot does not answer. Must be thread-safe.
using AllocationLister = std::function<Result<IntactLengths>(const pb::DepotInfo&, ShardId)>;

/// Returns a lister that asks the running depots of `cluster_id`, as the node of `config`.
Result<AllocationLister> create_remote_lister(const MetaConfig& config, uint64_t cluster_id);

struct FragmentReport {
  /// The live segments that lack more fragments than their parity count.
  uint64_t unreadable_segment_count = 0;
  std::set<std::string> silent_depots;  ///< By name. Their fragments count as lacking.
  bool has_answer = false;              ///< Of any depot.
};

FragmentReport check_fragments(const meta::Reader& store, ShardId shard, const pb::ClusterMap& map,
                               const AllocationLister& list_allocations);

}  // namespace exnode::archiver
