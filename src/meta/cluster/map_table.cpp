#include "meta/cluster/map_table.h"

#include "common/recovery_rank.h"
#include "meta/cluster/depot_monitor.h"
#include "meta/layout/lineage.h"
#include "meta/store/system_keys.h"

namespace exnode::meta {

Result<pb::ClusterMap> load_map(const Reader& store) {
  auto map = store.load<pb::ClusterMap>(system_keys::make_cluster_map_key());
  if (!map) return make_error(ErrorCode::kInvalidArgument, "only shard 0 holds the cluster map");
  return std::move(*map);
}

pb::Empty store_map(CommandContext& context, pb::ClusterMap map, DepotId registered_depot) {
  // Following the clock keeps versions rising after a forced recovery has lost recent ones.
  map.set_version(
      std::max<uint64_t>(map.version() + 1, std::max<int64_t>(context.time_ns, 0) / 1'000'000));
  // Format version 1 records no epoch, so its rank is 0.
  const uint64_t rank = raft::get_recovery_rank(load_lineage(context.store).epoch().term());
  // While versions are ahead of the clock, the next few would equal those of lost maps.
  constexpr uint64_t kRecoveryVersionJump = 1000;
  if (context.format_version >= 3 && rank != map.recovery_rank())
    map.set_version(map.version() + kRecoveryVersionJump);
  map.set_recovery_rank(rank);
  context.store.store(system_keys::make_cluster_map_key(), map);
  context.events.emplace_back(
      MapChanged{std::make_shared<pb::ClusterMap>(std::move(map)), registered_depot});
  return {};
}

}  // namespace exnode::meta
