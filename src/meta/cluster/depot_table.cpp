#include "meta/cluster/depot_table.h"

#include "exnode/segment_health.h"
#include "meta/cluster/depot_monitor.h"
#include "meta/cluster/map_settings.h"
#include "meta/cluster/map_table.h"
#include "meta/layout/lineage.h"
#include "meta/store/system_keys.h"
#include "protocol/operations/maintenance.h"

namespace exnode::meta {
namespace {

/// Bounds the entries that one registration adds to the map.
constexpr DepotId kMaxMissingDepotCount = 4096;
/// From this version, a disk's own entry does not keep it from registering at a new address.
constexpr uint32_t kMovedDiskFormatVersion = 5;

Result<pb::DepotInfo*> find_depot(pb::ClusterMap& map, DepotId id) {
  auto& depots = *map.mutable_depots();
  // IDs are dense, as a depot never leaves the map.
  if (id == 0 || id > uint32_t(depots.size())) {
    return make_error(ErrorCode::kNotFound, "no depot has ID {}", id);
  }
  return &depots[static_cast<int>(id - 1)];
}

/// A new disk replaces the depot of its name. One that still runs elsewhere means that a
/// configuration was copied, and replacing it would discard its fragments. One that is down may
/// only be paused or restarting. `own_id` is that of the registering disk, or 0 for a new one.
Status check_name_is_free(const CommandContext& context, const pb::ClusterMap& map,
                          const pb::DepotInfo& info, DepotId own_id) {
  for (const pb::DepotInfo& other : map.depots()) {
    if (other.id() == own_id && context.format_version >= kMovedDiskFormatVersion) continue;
    if (other.name() != info.name() || other.address() == info.address()) continue;
    if (context.format_version >= 3 && other.state() == pb::DEPOT_STATE_DOWN) {
      return make_error(ErrorCode::kConflict,
                        "name='{}' belongs to the depot at {} until that is lost", info.name(),
                        other.address());
    }
    if (other.state() == pb::DEPOT_STATE_UP) {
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

/// Returns an entry of `map` for a disk that registered in a part of the history that was lost.
/// Other shards still name the disk by `id`.
Result<DepotId> restore_depot_id(pb::ClusterMap& map, DepotId id, const pb::DepotInfo& info) {
  if (!reserve_depot_ids(map, id)) {
    return make_error(ErrorCode::kConflict,
                      "the data_dir of '{}' has depot ID {}, but the cluster "
                      "map ends at {}",
                      info.name(), id, map.depots_size());
  }
  if (const std::string& owner = TRY(find_depot(map, id))->name(); !owner.empty()) {
    return make_error(ErrorCode::kConflict,
                      "the data_dir of '{}' has depot ID {}, which the "
                      "cluster map gives to another disk, '{}'",
                      info.name(), id, owner);
  }
  return id;
}

Result<DepotId> assign_depot_id(const CommandContext& context, pb::ClusterMap& map,
                                const pb::RegisterDepotRequest& request) {
  if (context.format_version >= 2 && request.stored_depot_id() != 0) {
    return restore_depot_id(map, request.stored_depot_id(), request.depot());
  }
  if (load_lineage(context.store).is_rolled_back()) {
    return make_error(ErrorCode::kConflict,
                      "the cluster map was rolled back, so the next depot ID may be in use; start "
                      "all existing depots, then run `exnode meta resume-reclamation`");
  }
  map.add_depots();
  return map.depots_size();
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
    TRY(check_name_is_free(context, map, info, 0));
    reply.emplace().set_depot(TRY(assign_depot_id(context, map, request)));
    TRY(find_depot(map, reply->depot()))->set_tier(info.tier());
    context.store.store(disk_key, *reply);
  }
  pb::DepotInfo& depot = *TRY(find_depot(map, reply->depot()));
  if (context.format_version >= 2 && !is_new_disk) {
    TRY(check_disk_is_free(depot, info));
    TRY(check_name_is_free(context, map, info, depot.id()));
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
  const bool was_relabeled =
      depot.was_relabeled() || (!is_new_disk && !has_same_labels(depot, info));
  depot = info;
  if (context.format_version >= 3) depot.set_was_relabeled(was_relabeled);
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
    if (context.format_version >= 3) depot.set_outage_ms(update.outage_ms());
  }
  return store_map(context, std::move(map));
}

Result<pb::Empty> set_depot_draining(CommandContext& context,
                                     const pb::SetDepotDrainingRequest& request) {
  pb::ClusterMap map = TRY(load_map(context.store));
  TRY(find_depot(map, request.depot()))->set_is_draining(request.is_draining());
  if (context.format_version >= 3) return store_map_settings(context, std::move(map));
  return store_map(context, std::move(map));
}

/// The entry stays, as IDs are dense. If the disk ever registers again, it is still draining.
Result<pb::Empty> remove_depot(CommandContext& context, const pb::RemoveDepotRequest& request) {
  pb::ClusterMap map = TRY(load_map(context.store));
  pb::DepotInfo& depot = *TRY(find_depot(map, request.depot()));
  if (!depot.is_draining() || depot.state() == pb::DEPOT_STATE_UP) {
    return make_error(ErrorCode::kConflict, "depot {} {}", depot.name(),
                      depot.is_draining() ? "is running; stop it first"
                                          : "is in service; run `exnode depot drain` first");
  }
  depot.set_state(pb::DEPOT_STATE_REPLACED);
  return store_map(context, std::move(map));
}

}  // namespace

bool reserve_depot_ids(pb::ClusterMap& map, DepotId last_id) {
  if (last_id > map.depots_size() + kMaxMissingDepotCount) return false;
  while (DepotId(map.depots_size()) < last_id) {
    pb::DepotInfo& reserved = *map.add_depots();
    reserved.set_id(map.depots_size());
    reserved.set_state(pb::DEPOT_STATE_REPLACED);
  }
  return true;
}

void register_depot_table(Registry& registry) {
  registry.add_command(op::kRegisterDepot, register_depot);
  registry.add_command(op::kUpdateDepots, update_depots);
  registry.add_command(op::kSetDepotDraining, set_depot_draining);
  registry.add_command(op::kRemoveDepot, remove_depot);
}

}  // namespace exnode::meta
