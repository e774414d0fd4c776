#include "client/data/reachability_reporter.h"

#include <set>

#include "client/data/depot_pool.h"
#include "common/random.h"
#include "exnode/client_report.h"
#include "protocol/operations/cluster.h"

namespace exnode::client {
namespace {

constexpr Duration kInterval = 1s;
/// Exceeds the time in which the cluster map shows a dead depot as down.
constexpr Duration kMinUnreachableDuration = 4s;
/// This client avoids a depot after one round of late probes, and reports it after this many.
constexpr int kMinSlowRoundCount = 2;
constexpr uint32_t kMinStallPercent = 50;
constexpr int kIntervalsPerRound = 4;
/// Bounds the connections of a large cluster. Each round shifts the probed range by one depot.
constexpr int kMaxProbeCount = 64;

}  // namespace

ReachabilityReporter::ReachabilityReporter(DepotPool& depots, MetaClient& meta,
                                           rpc::Runtime& runtime, rpc::Credentials credentials)
    : depots_(depots),
      meta_(meta),
      runtime_(runtime),
      credentials_(std::move(credentials)),
      interval_number_(generate_random_id()),
      next_interval_time_(Clock::now() + kInterval),
      timer_(runtime.start_periodic_timer(SlowDepotDetector::kTickInterval, [this] { tick(); })) {}

void ReachabilityReporter::tick() {
  const TimePoint now = Clock::now();
  stalls_.record_stall(now - std::exchange(tick_time_, now) - SlowDepotDetector::kTickInterval,
                       now);
  depots_.check_slow_depots();
  if (now < next_interval_time_) return;
  next_interval_time_ = now + kInterval;
  const auto cluster = meta_.get_cluster();
  if (cluster->get_map().format_version() < 2) return;
  report_silent_depots(*cluster);
  contact_doubted_depots(*cluster);
  if (credentials_.get_identity().role == rpc::Role::kMigrator) probe_depots(*cluster);
}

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
    if (depot == nullptr || depot->state() != pb::DEPOT_STATE_UP ||
        depots_.get_connection(id)->awaits_handshake())
      continue;
    silent_since_[id] = previous.try_emplace(id, now).first->second;
    if (now - silent_since_[id] >= kMinUnreachableDuration) request.add_depots(id);
  }
  for (const DepotId id : depots_.list_slow_depots(kMinSlowRoundCount)) {
    request.add_slow_depots(id);
    depots_.get_connection(id)->exclude_for(2 * kInterval);
  }
  if (const uint32_t percent = stalls_.get_recurring_percent(); percent >= kMinStallPercent)
    request.set_stall_percent(percent);
  if (request.ByteSizeLong() == 0) return;
  meta_.call_async(op::kReportUnreachableDepots, kRootShard, request, {.timeout = kInterval},
                   [](const Result<pb::Empty>&) {});
}

void ReachabilityReporter::contact_doubted_depots(const ClusterView& cluster) {
  for (const DepotId id : list_contacted_depots(cluster.get_map())) contact_depot(id);
}

void ReachabilityReporter::probe_depots(const ClusterView& cluster) {
  for (auto& [key, probe] : probes_) {
    std::future<bool> has_reply = std::exchange(probe.has_reply, {});
    if (!has_reply.valid()) continue;
    if (has_reply.wait_for(0s) != std::future_status::ready || !has_reply.get()) {
      contact_depot(key.first);
    }
  }
  if (++interval_number_ % kIntervalsPerRound != 0) return;
  const auto& depots = cluster.get_map().depots();
  const uint64_t first_index = interval_number_ / kIntervalsPerRound;
  auto previous = std::exchange(probes_, {});
  for (int count = 0; count < std::min(depots.size(), kMaxProbeCount); ++count) {
    const pb::DepotInfo& depot = depots[static_cast<int>((first_index + count) % depots.size())];
    if (depot.state() != pb::DEPOT_STATE_UP) continue;
    const std::pair key(depot.id(), depot.address());
    probes_.insert(previous.extract(key));
    Probe& probe = probes_[key];
    if (!probe.channel) {
      probe.channel.emplace(runtime_, credentials_, depot.address(),
                            make_depot_channel_options(true));
    }
    std::promise<bool> promise;
    probe.has_reply = promise.get_future();
    probe.channel->call_async(
        kDepotRead, make_probe_request(depot.id()), kInterval,
        [promise = std::move(promise)](const Result<pb::ReadReply>& reply, const Buffer&) mutable {
          promise.set_value(reply || (reply.error().code != ErrorCode::kUnavailable &&
                                      reply.error().code != ErrorCode::kTimeout));
        });
  }
}

void ReachabilityReporter::contact_depot(DepotId depot) {
  std::weak_ptr<void>& contact = contacts_[depot];
  if (!contact.expired()) return;
  auto token = std::make_shared<char>();
  contact = token;
  pb::ReadRequest request = make_probe_request(depot);
  request.set_is_urgent(
      true);  // A wait behind this client's reads would look like an unreachable depot.
  depots_.get_connection(depot)->start_read(request, [token = std::move(token)](auto, auto) {});
}

}  // namespace exnode::client
