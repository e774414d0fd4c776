#include "cli/outage_preview.h"

#include <absl/strings/ascii.h>
#include <fmt/ranges.h>

#include <deque>

#include "common/text.h"
#include "common/units.h"
#include "exnode/maintenance.h"
#include "exnode/placement.h"
#include "protocol/operations/maintenance.h"

namespace exnode::cli {
namespace {

constexpr Duration kPreviewTimeout = 20s;
constexpr Duration kPageTimeout = 5s;

/// Metadata nodes have a room label but no host label.
std::vector<ShardId> list_unavailable_shards(const pb::ClusterMap& map, const std::string& room) {
  std::set<std::string> rooms{room};
  for (const pb::MaintenanceWindow& window : map.maintenance_windows())
    rooms.insert(window.scope().room());
  rooms.erase("");
  std::set<NodeId> running_nodes;
  for (const pb::MetaNodeInfo& node : map.meta_nodes()) {
    if (!node.is_down() && !rooms.contains(node.room())) running_nodes.insert(node.id());
  }
  std::vector<ShardId> shards;
  for (const pb::ShardInfo& shard : map.shards()) {
    const auto running_count = std::ranges::count_if(
        shard.nodes(), [&](NodeId node) { return running_nodes.contains(node); });
    if (2 * running_count <= shard.nodes_size()) shards.push_back(shard.id());
  }
  return shards;
}

template <typename Value>
std::string join_or_none(const std::vector<Value>& values) {
  return values.empty() ? "none" : fmt::format("{}", fmt::join(values, ", "));
}

}  // namespace

bool fits_topology(const pb::Policy& policy, pb::ClusterMap map) {
  for (pb::DepotInfo& depot : *map.mutable_depots()) {
    if (depot.state() != pb::DEPOT_STATE_REPLACED) depot.set_state(pb::DEPOT_STATE_UP);
  }
  const Status status = check_placeable(policy, ClusterView(std::move(map)));
  return status || status.error().code == ErrorCode::kNoSpace;
}

CLI::Option* add_label_option(CLI::App& command, const std::string& name, std::string& label,
                              const std::string& help) {
  return command.add_option(name, label, help)->transform([](const std::string& text) {
    return absl::AsciiStrToLower(text);
  });
}

std::string describe_scope(const pb::MaintenanceScope& scope) {
  return fmt::format("{} '{}'", scope.room().empty() ? "host" : "room",
                     escape_text(scope.room() + scope.host()));
}

Result<std::set<DepotId>> list_scope_depots(const pb::ClusterMap& map,
                                            const pb::MaintenanceScope& scope) {
  std::set<DepotId> depots;
  for (const pb::DepotInfo& depot : map.depots()) {
    if (is_in_scope(scope, depot)) depots.insert(depot.id());
  }
  if (!depots.empty()) return depots;
  return make_error(ErrorCode::kNotFound, "{} has no depot; `exnode status --depots` lists them",
                    describe_scope(scope));
}

Result<pb::OutageAssessment> fetch_outage_assessment(mount::ControlClient& client,
                                                     const ClusterView& cluster,
                                                     const std::set<DepotId>& depots,
                                                     Duration timeout) {
  pb::AssessOutageRequest request;
  request.mutable_depots()->Add(depots.begin(), depots.end());
  std::deque<std::pair<ShardId, pb::AssessOutageRequest::Cursor>> pages;
  for (ShardId shard = 0; shard < cluster.get_shard_count(); ++shard)
    pages.emplace_back().first = shard;
  pb::OutageAssessment total;
  for (const TimePoint deadline = Clock::now() + timeout; !pages.empty() && Clock::now() < deadline;
       pages.pop_front()) {
    const ShardId shard = pages.front().first;
    *request.mutable_cursor() = pages.front().second;
    const auto reply = client.call(op::kAssessOutage, shard, request, kPageTimeout);
    if (!reply && reply.error().code == ErrorCode::kTimeout) {
      total.mutable_next_cursor();  // The counts are lower bounds.
      continue;
    }
    const pb::OutageAssessment page = TRY(reply);
    total.set_affected_segments(total.affected_segments() + page.affected_segments());
    total.set_endangered_segments(total.endangered_segments() + page.endangered_segments());
    total.set_unreadable_segments(total.unreadable_segments() + page.unreadable_segments());
    for (const auto& [policy, byte_count] : page.unreadable_bytes())
      (*total.mutable_unreadable_bytes())[policy] += byte_count;
    if (page.has_next_cursor()) pages.emplace_back(shard, page.next_cursor());
  }
  if (!pages.empty()) *total.mutable_next_cursor() = pages.front().second;
  return total;
}

Result<OutagePreview> preview_outage(mount::ControlClient& client, const ClusterView& cluster,
                                     const pb::MaintenanceScope& scope) {
  pb::ClusterMap map = cluster.get_map();
  std::set<DepotId> depots = TRY(list_scope_depots(map, scope));
  OutagePreview preview;
  for (pb::DepotInfo& depot : *map.mutable_depots()) {
    if (depots.contains(depot.id())) {
      preview.depot_names.push_back(depot.name());
      if (depot.state() == pb::DEPOT_STATE_LOST) preview.lost_depot_names.push_back(depot.name());
    } else if (!is_in_maintenance(cluster.get_map(), depot)) {
      continue;
    }
    depots.insert(depot.id());
    depot.set_state(pb::DEPOT_STATE_DOWN);
  }
  preview.segments = TRY(fetch_outage_assessment(client, cluster, depots, kPreviewTimeout));
  preview.unavailable_shards = list_unavailable_shards(map, scope.room());
  const ClusterView remaining_cluster(std::move(map));
  for (const pb::Policy& policy : cluster.get_map().policies()) {
    if (fits_topology(policy, cluster.get_map()) && !check_placeable(policy, remaining_cluster))
      preview.unwritable_policies.push_back(policy.name());
    const auto& unreadable_bytes = preview.segments.unreadable_bytes();
    if (unreadable_bytes.contains(policy.id()))
      preview.unreadable_bytes[policy.name()] = unreadable_bytes.at(policy.id());
  }
  return preview;
}

void print_preview(const OutagePreview& preview) {
  const pb::OutageAssessment& segments = preview.segments;
  const char* bound = segments.has_next_cursor() ? "at least " : "";
  std::string unreadable = fmt::format("{}{} segments", bound, segments.unreadable_segments());
  for (const auto& [policy, byte_count] : preview.unreadable_bytes)
    unreadable += fmt::format(", {} of policy '{}'", format_byte_count(byte_count), policy);
  std::vector<Row> rows{
      {"depots", std::to_string(preview.depot_names.size())},
      {"affected", fmt::format("{}{} segments", bound, segments.affected_segments())},
      {"unreadable", unreadable},
      {"without redundancy", fmt::format("{}{} segments", bound, segments.endangered_segments())},
      {"unwritable policies", join_or_none(preview.unwritable_policies)},
      {"unavailable shards", join_or_none(preview.unavailable_shards)}};
  if (!preview.lost_depot_names.empty())
    rows.push_back({"already lost, still rebuilt", join_or_none(preview.lost_depot_names)});
  print_table(rows);
}

Json convert_preview(const OutagePreview& preview) {
  return {{"depots", preview.depot_names},
          {"lost_depots", preview.lost_depot_names},
          {"affected_segments", preview.segments.affected_segments()},
          {"unreadable_segments", preview.segments.unreadable_segments()},
          {"unreadable_bytes", preview.unreadable_bytes},
          {"endangered_segments", preview.segments.endangered_segments()},
          {"counts_exact", !preview.segments.has_next_cursor()},
          {"unwritable_policies", preview.unwritable_policies},
          {"unavailable_shards", preview.unavailable_shards}};
}

}  // namespace exnode::cli
