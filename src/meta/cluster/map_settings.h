#pragma once

#include "meta/registry.h"

// The settings of the cluster map are the entries that must survive a rollback of shard 0:
// policies, which files on other shards name, client restrictions, revoked certificates and, from
// format version 3, drains of depots.
namespace exnode::meta {

/// From this version on, the ID of the signing key is a setting too.
inline constexpr uint32_t kKeySettingFormatVersion = 5;

void register_map_settings(Registry& registry);

/// Like store_map, for a command that has changed the settings.
pb::Empty store_map_settings(CommandContext& context, pb::ClusterMap map);

/// Returns a map with only the cluster ID, the settings and their position.
pb::ClusterMap extract_settings(const pb::ClusterMap& map);

/// Adds the `settings` that `map` lacks, except a policy whose name is taken. Lifts no restriction
/// or drain. Returns whether `map` has changed.
bool merge_settings(const pb::ClusterMap& settings, pb::ClusterMap& map);

}  // namespace exnode::meta
