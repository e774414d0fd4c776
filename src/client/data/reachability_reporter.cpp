#include "client/data/reachability_reporter.h"

#include "client/data/depot_pool.h"
#include "client/operations/cluster.h"

namespace exnode::client {
namespace {

constexpr Duration kInterval = 1s;
/// Exceeds the time in which the cluster map shows a dead depot as down.
constexpr Duration kMinSilence = 4s;

}  // namespace

ReachabilityReporter::ReachabilityReporter(DepotPool& depots, MetaClient& meta,
                                           rpc::Runtime& runtime)
    : depots_(depots), meta_(meta), timer_(runtime.start_periodic_timer(kInterval, [this] {
        const auto cluster = meta_.get_cluster();
        if (cluster->get_map().format_version() < 2) return;
        report_silent_depots(*cluster);
        contact_unreachable_depots(*cluster);
      })) {}

void ReachabilityReporter::report_silent_depots(const ClusterView& cluster) {
  const TimePoint now = Clock::now();
  auto previous = std::exchange(silent_since_, {});
  pb::ReportUnreachableDepotsRequest request;
  for (const DepotId id : depots_.get_excluded_depots()) {
    const pb::DepotInfo* depot = cluster.find_depot(id);
    if (depot == nullptr || depot->state() != pb::DEPOT_STATE_UP || !depots_.is_unresponsive(id)) {
      continue;
    }
    silent_since_[id] = previous.try_emplace(id, now).first->second;
    if (now - silent_since_[id] >= kMinSilence) request.add_depots(id);
  }
  if (request.depots().empty()) return;
  meta_.call_async(op::kReportUnreachableDepots, kRootShard, request, {.timeout = kInterval},
                   [](const Result<pb::Empty>&) {});
}

void ReachabilityReporter::contact_unreachable_depots(const ClusterView& cluster) {
  for (const pb::DepotInfo& depot : cluster.get_map().depots()) {
    if (depot.health().condition() != pb::DepotHealth::CONDITION_UNREACHABLE) continue;
    pb::ReadRequest request;  // The depot counts it, and then refuses it.
    request.set_depot(depot.id());
    depots_.get_connection(depot.id())->start_read(request, [](auto, auto) {});
  }
}

}  // namespace exnode::client
