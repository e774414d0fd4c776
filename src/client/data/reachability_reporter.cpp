#include "client/data/reachability_reporter.h"

#include <set>

#include "client/data/depot_pool.h"
#include "client/operations/cluster.h"
#include "common/random.h"
#include "exnode/client_report.h"

namespace exnode::client {
namespace {

constexpr Duration kInterval = 1s;
/// Exceeds the time in which the cluster map shows a dead depot as down.
constexpr Duration kMinSilence = 4s;
/// A migrator contacts each depot once in this many intervals, or less often in a large cluster.
constexpr int kIntervalsPerRound = 4;
constexpr int kMaxContactsPerInterval = 16;

}  // namespace

ReachabilityReporter::ReachabilityReporter(DepotPool& depots, MetaClient& meta,
                                           rpc::Runtime& runtime, rpc::Role role)
    : depots_(depots),
      meta_(meta),
      next_depot_index_(generate_random_id()),
      timer_(runtime.start_periodic_timer(kInterval, [this, role] {
        const auto cluster = meta_.get_cluster();
        if (cluster->get_map().format_version() < 2) return;
        report_silent_depots(*cluster);
        contact_doubted_depots(*cluster);
        if (role == rpc::Role::kMigrator) contact_next_depots(*cluster);
      })) {}

void ReachabilityReporter::report_silent_depots(const ClusterView& cluster) {
  const TimePoint now = Clock::now();
  auto previous = std::exchange(silent_since_, {});
  pb::ReportUnreachableDepotsRequest request;
  std::set<DepotId> silent_depots;
  std::erase_if(contacts_, [](const auto& entry) { return entry.second.expired(); });
  for (const auto& [id, contact] : contacts_) silent_depots.insert(id);
  for (const DepotId id : depots_.get_excluded_depots()) {
    if (depots_.is_unresponsive(id)) silent_depots.insert(id);
  }
  for (const DepotId id : silent_depots) {
    const pb::DepotInfo* depot = cluster.find_depot(id);
    if (depot == nullptr || depot->state() != pb::DEPOT_STATE_UP) continue;
    silent_since_[id] = previous.try_emplace(id, now).first->second;
    if (now - silent_since_[id] >= kMinSilence) request.add_depots(id);
  }
  if (request.depots().empty()) return;
  meta_.call_async(op::kReportUnreachableDepots, kRootShard, request, {.timeout = kInterval},
                   [](const Result<pb::Empty>&) {});
}

void ReachabilityReporter::contact_doubted_depots(const ClusterView& cluster) {
  for (const pb::DepotInfo& depot : cluster.get_map().depots()) {
    if (depot.state() != pb::DEPOT_STATE_REPLACED && is_reachability_in_doubt(depot.health())) {
      contact_depot(depot.id());
    }
  }
}

void ReachabilityReporter::contact_next_depots(const ClusterView& cluster) {
  const auto& depots = cluster.get_map().depots();
  const int contact_count = std::min((depots.size() + kIntervalsPerRound - 1) / kIntervalsPerRound,
                                     kMaxContactsPerInterval);
  for (int count = 0; count < contact_count; ++count) {
    const pb::DepotInfo& depot = depots[static_cast<int>(next_depot_index_++ % depots.size())];
    if (depot.state() == pb::DEPOT_STATE_UP) contact_depot(depot.id());
  }
}

void ReachabilityReporter::contact_depot(DepotId depot) {
  std::weak_ptr<void>& contact = contacts_[depot];
  if (!contact.expired()) return;
  auto token = std::make_shared<char>();
  contact = token;
  pb::ReadRequest request;  // The depot counts it, and then refuses it.
  request.set_depot(depot);
  depots_.get_connection(depot)->start_read(request, [token = std::move(token)](auto, auto) {});
}

}  // namespace exnode::client
