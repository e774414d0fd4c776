#pragma once

#include <set>

#include "cli/command.h"
#include "cli/output.h"
#include "mount/control/control_client.h"
#include "proto/maintenance.pb.h"

// What an outage of some depots would do, for `exnode maintenance` and `exnode depot`.
namespace exnode::cli {

/// Returns text such as "room 'b'".
/// Returns false if the policy could not be placed even with every depot in service.
bool fits_topology(const pb::Policy& policy, pb::ClusterMap map);

/// Adds an option for a host's or room's label, whose case is ignored as in a configuration file.
CLI::Option* add_label_option(CLI::App& command, const std::string& name, std::string& label,
                              const std::string& help);

std::string describe_scope(const pb::MaintenanceScope& scope);

/// Fails with kNotFound if `scope` has no depot.
Result<std::set<DepotId>> list_scope_depots(const pb::ClusterMap& map,
                                            const pb::MaintenanceScope& scope);

/// Sums the assessments of all shards. The result has `next_cursor` if some shard was not scanned
/// completely within `timeout`, and its counts are then lower bounds.
Result<pb::OutageAssessment> fetch_outage_assessment(mount::ControlClient& client,
                                                     const ClusterView& cluster,
                                                     const std::set<DepotId>& depots,
                                                     Duration timeout);

struct OutagePreview {
  pb::OutageAssessment segments;
  std::map<std::string, uint64_t> unreadable_bytes;  ///< By policy name.
  std::vector<std::string> unwritable_policies;      ///< Those that can be placed now.
  std::vector<ShardId> unavailable_shards;
  std::vector<std::string> depot_names;
  std::vector<std::string> lost_depot_names;
};

Result<OutagePreview> preview_outage(mount::ControlClient& client, const ClusterView& cluster,
                                     const pb::MaintenanceScope& scope);
void print_preview(const OutagePreview& preview);
Json convert_preview(const OutagePreview& preview);

}  // namespace exnode::cli
