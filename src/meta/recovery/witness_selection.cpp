#include "meta/recovery/witness_selection.h"

#include "common/hash.h"
#include "meta/cluster/shard_placement.h"

namespace exnode::meta {
namespace {

std::string_view get_address_host(std::string_view address) {
  return address.substr(0, address.rfind(':'));
}

/// Metadata nodes have no host label, so this compares addresses.
bool shares_host_with_replica(const pb::ClusterMap& map, const pb::ShardInfo* shard,
                              const pb::DepotInfo& depot) {
  return shard != nullptr && std::ranges::any_of(map.meta_nodes(), [&](const auto& node) {
           return is_assigned(*shard, node.id()) &&
                  get_address_host(node.address()) == get_address_host(depot.address());
         });
}

}  // namespace

std::vector<DepotId> select_witness_depots(const pb::ClusterMap& map, ShardId shard,
                                           const std::vector<DepotId>& current,
                                           const std::set<DepotId>& excluded) {
  struct Candidate {
    const pb::DepotInfo* depot;
    /// The selected depots in its room and on its host, then its fixed disadvantages.
    std::tuple<int, int, bool, bool, bool, uint64_t> cost;
  };
  std::vector<Candidate> candidates;
  for (const pb::DepotInfo& depot : map.depots()) {
    if (depot.state() != pb::DEPOT_STATE_UP || depot.is_draining() || excluded.contains(depot.id()))
      continue;
    candidates.push_back(
        {&depot,
         {0, 0, shares_host_with_replica(map, find_shard(map, shard), depot),
          std::ranges::count(map.policies(), depot.tier(), &pb::Policy::staging_tier) == 0,
          std::ranges::count(current, depot.id()) == 0, mix_bits(make_id(shard, depot.id()))}});
  }
  std::vector<DepotId> selected;
  while (selected.size() < kWitnessCount && !candidates.empty()) {
    const auto best = std::ranges::min_element(candidates, {}, &Candidate::cost);
    const pb::DepotInfo& depot = *best->depot;
    selected.push_back(depot.id());
    candidates.erase(best);
    for (Candidate& other : candidates) {
      std::get<0>(other.cost) += other.depot->room() == depot.room() ? 1 : 0;
      std::get<1>(other.cost) += other.depot->host() == depot.host() ? 1 : 0;
    }
  }
  std::ranges::sort(selected);
  return selected;
}

}  // namespace exnode::meta
