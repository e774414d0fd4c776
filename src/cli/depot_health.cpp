#include "cli/depot_health.h"

#include <fmt/ranges.h>

#include "cli/outage_preview.h"
#include "common/text.h"
#include "common/units.h"
#include "exnode/maintenance.h"
#include "exnode/segment_health.h"
#include "exnode/space.h"

namespace exnode::cli {
namespace {

const char* get_action(const pb::DepotHealth& health) {
  switch (health.condition()) {
    case pb::DepotHealth::CONDITION_IMPAIRED:
      return "New data avoids it. If this lasts, check its disk, its network and its host's CPU "
             "time, or drain it.";
    case pb::DepotHealth::CONDITION_FULL:
      return "It gets no new data. Free space, inodes or quota on its file system.";
    case pb::DepotHealth::CONDITION_UNREACHABLE:
      return "Check its advertised_address, its firewall and its certificate.";
    default:
      return "Remove the cause, or restart it on an empty data_dir on a new disk. Its fragments "
             "are rebuilt once it is lost.";
  }
}

}  // namespace

std::chrono::seconds get_remaining_time(const pb::MaintenanceWindow& window) {
  return std::chrono::ceil<std::chrono::seconds>(
      std::chrono::nanoseconds(std::max<int64_t>(window.end_time_ns() - get_wall_time_ns(), 0)));
}

std::set<ShardId> list_missing_shards(const pb::ClusterMap& map) {
  std::set<ShardId> shards;
  for (const pb::DepotInfo& depot : map.depots())
    shards.insert(depot.health().missing_shards().begin(), depot.health().missing_shards().end());
  shards.erase(shards.begin(), shards.lower_bound(map.shards_size()));
  return shards;
}

std::vector<Diagnosis> diagnose_depots(const pb::ClusterMap& map) {
  std::vector<Diagnosis> diagnoses;
  std::vector<std::string_view> silent_names;
  std::vector<std::string_view> full_names;
  std::vector<std::string_view> unchecked_names;
  for (const pb::DepotInfo& depot : map.depots()) {
    if (depot.state() == pb::DEPOT_STATE_REPLACED) continue;
    const pb::DepotHealth& health = depot.health();
    if (health.condition() == pb::DepotHealth::CONDITION_OK && !health.cause().empty()) {
      diagnoses.push_back(
          {fmt::format("depot {}: {}", depot.name(), escape_text(health.cause())),
           "That process is refused. Stop it, or give it a name and a data_dir of its own. If it "
           "replaces the depot, wait until that is lost."});
    }
    if (health.condition() != pb::DepotHealth::CONDITION_OK) {
      diagnoses.push_back({fmt::format("depot {} ({}): {}", depot.name(),
                                       get_condition_name(health), escape_text(health.cause())),
                           get_action(health)});
    } else if (depot.is_draining()) {
      continue;
    } else if (depot.state() != pb::DEPOT_STATE_UP) {
      if (depot.state() == pb::DEPOT_STATE_LOST || !is_in_maintenance(map, depot))
        silent_names.push_back(depot.name());
    } else if (depot.free_bytes() <= get_reserved_bytes(depot, SpaceClass::kUser)) {
      full_names.push_back(depot.name());
    } else if (health.is_unchecked()) {
      unchecked_names.push_back(depot.name());
    }
  }
  for (const pb::MaintenanceWindow& window : map.maintenance_windows()) {
    const auto down_count = std::ranges::count_if(map.depots(), [&](const pb::DepotInfo& depot) {
      return is_in_scope(window.scope(), depot) && depot.state() != pb::DEPOT_STATE_UP;
    });
    diagnoses.push_back(
        {fmt::format("{} is in maintenance for another {}, and {} of its depots are down",
                     describe_scope(window.scope()), format_duration(get_remaining_time(window)),
                     down_count),
         "They are not rebuilt meanwhile. Run `exnode maintenance stop` once they are back."});
  }
  if (!unchecked_names.empty()) {
    diagnoses.push_back(
        {fmt::format("depots have not checked their fragments since their start: {}",
                     fmt::join(unchecked_names, ", ")),
         "Wait, and stop no other depot meanwhile. The check needs every metadata shard."});
  }
  if (!silent_names.empty()) {
    diagnoses.push_back(
        {fmt::format("depots are not answering: {}", fmt::join(silent_names, ", ")),
         "Restart each, on an empty data_dir if its disk failed; or retire it with `exnode depot "
         "drain`."});
  }
  if (!full_names.empty()) {
    diagnoses.push_back({fmt::format("depots are full: {}", fmt::join(full_names, ", ")),
                         "They get no new data. Free space, or add depots to their tier."});
  }
  return diagnoses;
}

}  // namespace exnode::cli
