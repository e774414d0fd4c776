#include "meta/cluster/map_settings.h"

#include <map>
#include <set>

#include "common/recovery_rank.h"
#include "meta/cluster/depot_table.h"
#include "meta/cluster/map_table.h"
#include "meta/layout/lineage.h"
#include "protocol/operations/security.h"

namespace exnode::meta {
namespace {

bool merge_policies(const pb::ClusterMap& settings, pb::ClusterMap& map) {
  const int initial_count = map.policies_size();
  for (const pb::Policy& policy : settings.policies()) {
    const bool is_listed = std::ranges::any_of(map.policies(), [&](const pb::Policy& other) {
      return other.id() == policy.id() || other.name() == policy.name();
    });
    if (!is_listed) *map.add_policies() = policy;
  }
  return map.policies_size() != initial_count;
}

bool merge_serials(const pb::ClusterMap& settings, pb::ClusterMap& map) {
  if (std::ranges::includes(map.revoked_serials(), settings.revoked_serials())) return false;
  std::set<uint64_t> serials(map.revoked_serials().begin(), map.revoked_serials().end());
  serials.insert(settings.revoked_serials().begin(), settings.revoked_serials().end());
  map.mutable_revoked_serials()->Assign(serials.begin(), serials.end());
  return true;
}

bool merge_restrictions(const pb::ClusterMap& settings, pb::ClusterMap& map) {
  std::map<std::string, pb::ClientRestriction> restrictions;
  for (const auto& entry : map.client_restrictions()) restrictions[entry.name()] = entry;
  bool has_changed = false;
  for (const auto& entry : settings.client_restrictions()) {
    pb::ClientRestriction& merged = restrictions[entry.name()];
    has_changed |= (entry.is_revoked() && !merged.is_revoked()) ||
                   (entry.squashes_root() && !merged.squashes_root());
    merged.MergeFrom(entry);
  }
  map.clear_client_restrictions();
  for (auto& [name, entry] : restrictions) *map.add_client_restrictions() = std::move(entry);
  return has_changed;
}

bool merge_drains(const pb::ClusterMap& settings, pb::ClusterMap& map) {
  bool has_changed = false;
  for (const pb::DepotInfo& drained : settings.depots()) {
    if (drained.id() == 0 || !reserve_depot_ids(map, drained.id())) continue;
    pb::DepotInfo& depot = *map.mutable_depots(static_cast<int>(drained.id() - 1));
    if (depot.is_draining() || (!depot.name().empty() && depot.name() != drained.name())) continue;
    depot.set_is_draining(true);
    has_changed = true;
  }
  return has_changed;
}

/// A key that a lost rotation has replaced may be stolen, so it is replaced again at once.
bool merge_key_rotation(const pb::ClusterMap& settings, pb::ClusterMap& map) {
  if (settings.signing_key_id() <= map.signing_key_id() ||
      (map.has_key_rotation() && map.key_rotation().grace_period_ms() == 0))
    return false;
  map.mutable_key_rotation()->set_grace_period_ms(0);
  return true;
}

Result<pb::RollbackState> restore_settings(CommandContext& context,
                                           const pb::ClusterMap& settings) {
  pb::ClusterMap map = TRY(load_map(context.store));
  pb::LineagePosition current = get_command_position(context);
  // Accepting a rollback gives up file data, but no setting.
  current.set_generation(settings.settings_position().generation());
  pb::RollbackState reply;
  reply.set_is_rolled_back(!descends_from(context.store, current, settings.settings_position()));
  const bool needs_version = context.format_version >= 3 && settings.version() > map.version();
  if (needs_version) map.set_version(settings.version());
  // Nodes save only settings that have a position, which those of format version 1 lack.
  const bool needs_position = context.format_version >= 3 && !map.has_settings_position();
  if ((reply.is_rolled_back() && merge_settings(settings, map)) || needs_position) {
    store_map_settings(context, std::move(map));
  } else if (needs_version ||
             map.recovery_rank() !=
                 raft::get_recovery_rank(load_lineage(context.store).epoch().term())) {
    store_map(context, std::move(map));
  }
  return reply;
}

}  // namespace

void register_map_settings(Registry& registry) {
  registry.add_command(op::kRestoreSettings, restore_settings);
}

pb::Empty store_map_settings(CommandContext& context, pb::ClusterMap map) {
  if (context.format_version >= 2) *map.mutable_settings_position() = get_command_position(context);
  return store_map(context, std::move(map));
}

pb::ClusterMap extract_settings(const pb::ClusterMap& map) {
  pb::ClusterMap settings;
  settings.set_cluster_id(map.cluster_id());
  *settings.mutable_settings_position() = map.settings_position();
  settings.set_signing_key_id(map.signing_key_id());
  *settings.mutable_policies() = map.policies();
  *settings.mutable_client_restrictions() = map.client_restrictions();
  *settings.mutable_revoked_serials() = map.revoked_serials();
  for (const pb::DepotInfo& depot : map.depots()) {
    if (!depot.is_draining()) continue;
    pb::DepotInfo& drained = *settings.add_depots();
    drained.set_id(depot.id());
    drained.set_name(depot.name());
  }
  return settings;
}

bool merge_settings(const pb::ClusterMap& settings, pb::ClusterMap& map) {
  bool has_changed = merge_policies(settings, map);
  has_changed |= merge_serials(settings, map);
  has_changed |= merge_restrictions(settings, map);
  if (map.format_version() >= 3) has_changed |= merge_drains(settings, map);
  if (map.format_version() >= kKeySettingFormatVersion)
    has_changed |= merge_key_rotation(settings, map);
  return has_changed;
}

}  // namespace exnode::meta
