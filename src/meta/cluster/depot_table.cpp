#include "meta/cluster/depot_table.h"

#include "meta/cluster/depot_monitor.h"
#include "meta/cluster/map_table.h"
#include "meta/store/system_keys.h"

namespace exnode::meta {
namespace {

Result<pb::DepotInfo*> find_depot(pb::ClusterMap& map, DepotId id) {
  auto& depots = *map.mutable_depots();
  // IDs are dense, as a depot never leaves the map.
  if (id == 0 || id > uint32_t(depots.size())) {
    return make_error(ErrorCode::kNotFound, "no depot has ID {}", id);
  }
  return &depots[static_cast<int>(id - 1)];
}

/// A new disk replaces the depot of its name. One that still runs elsewhere means that a
/// configuration was copied, and replacing it would discard its fragments.
Status check_name_is_free(const pb::ClusterMap& map, const pb::DepotInfo& info) {
  for (const pb::DepotInfo& other : map.depots()) {
    if (other.name() == info.name() && other.state() == pb::DEPOT_STATE_UP &&
        other.address() != info.address()) {
      return make_error(ErrorCode::kConflict, "name='{}' belongs to the running depot at {}",
                        info.name(), other.address());
    }
  }
  return {};
}

/// A disk may move to another address, but a copy of it must not displace its running depot.
Status check_disk_is_free(const pb::DepotInfo& depot, const pb::DepotInfo& info) {
  if (depot.state() != pb::DEPOT_STATE_UP || depot.address() == info.address()) return {};
  return make_error(ErrorCode::kConflict,
                    "the data_dir of '{}' belongs to the running depot '{}' at {}", info.name(),
                    depot.name(), depot.address());
}

Result<pb::RegisterDepotReply> register_depot(CommandContext& context,
                                              const pb::RegisterDepotRequest& request) {
  const pb::DepotInfo& info = request.depot();
  if (request.disk_id() == 0 || info.name().empty() || info.tier().empty()) {
    return make_error(ErrorCode::kInvalidArgument, "a depot needs a disk ID, a name and a tier");
  }
  pb::ClusterMap map = TRY(load_map(context.store));
  const Key disk_key = system_keys::make_disk_key(request.disk_id());
  auto reply = context.store.load<pb::RegisterDepotReply>(disk_key);
  const bool is_new_disk = !reply;
  if (is_new_disk) {
    TRY(check_name_is_free(map, info));
    map.add_depots()->set_tier(info.tier());
    reply.emplace().set_depot(map.depots_size());
    context.store.store(disk_key, *reply);
  }
  pb::DepotInfo& depot = *TRY(find_depot(map, reply->depot()));
  if (context.format_version >= 2 && !is_new_disk) {
    TRY(check_disk_is_free(depot, info));
    TRY(check_name_is_free(map, info));
  }
  if (depot.tier() != info.tier() && info.used_bytes() > 0) {
    return make_error(ErrorCode::kConflict,
                      "depot {} holds data of tier {}; drain it before it moves to tier {}",
                      info.name(), depot.tier(), info.tier());
  }
  for (pb::DepotInfo& other : *map.mutable_depots()) {
    if (other.name() == info.name()) other.set_state(pb::DEPOT_STATE_REPLACED);
  }
  const bool is_draining = depot.is_draining();
  depot = info;
  depot.set_id(reply->depot());
  depot.set_state(pb::DEPOT_STATE_UP);
  depot.set_is_draining(is_draining);
  store_map(context, std::move(map), reply->depot());
  return *reply;
}

Result<pb::Empty> update_depots(CommandContext& context, const pb::UpdateDepotsRequest& request) {
  pb::ClusterMap map = TRY(load_map(context.store));
  if (map.version() != request.map_version()) {
    return make_error(ErrorCode::kConflict, "the cluster map has changed");
  }
  for (const pb::DepotInfo& update : request.depots()) {
    pb::DepotInfo& depot = *TRY(find_depot(map, update.id()));
    depot.set_state(update.state());
    copy_space(update, depot);
    if (context.format_version < 2) continue;
    *depot.mutable_file_system() = update.file_system();
    depot.clear_health();
    if (update.has_health()) *depot.mutable_health() = update.health();
  }
  return store_map(context, std::move(map));
}

Result<pb::Empty> set_depot_draining(CommandContext& context,
                                     const pb::SetDepotDrainingRequest& request) {
  pb::ClusterMap map = TRY(load_map(context.store));
  TRY(find_depot(map, request.depot()))->set_is_draining(request.is_draining());
  return store_map(context, std::move(map));
}

}  // namespace

void register_depot_table(Registry& registry) {
  registry.add_command(op::kRegisterDepot, register_depot);
  registry.add_command(op::kUpdateDepots, update_depots);
  registry.add_command(op::kSetDepotDraining, set_depot_draining);
}

}  // namespace exnode::meta
