#include "client/data/depot_pool.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>
#include <mutex>

#include "common/metrics.h"
#include "exnode/segment_health.h"
#include "protocol/operations/layout.h"

namespace exnode::client {
namespace {

constexpr size_t kMaxRememberedReports = 4096;
constexpr Duration kDamageReportTimeout = 30s;
/// A slow depot's latency exceeds this multiple of its tier's median, and the median plus a margin.
constexpr int kSlowLatencyFactor = 3;
constexpr Duration kSlowLatencyMargin = 100ms;

}  // namespace

DepotPool::DepotPool(MetaClient& meta, rpc::Runtime& runtime, rpc::Credentials credentials,
                     bool encrypt_remote_data, std::string host)
    : meta_(meta),
      runtime_(runtime),
      credentials_(std::move(credentials)),
      encrypt_remote_data_(encrypt_remote_data),
      host_(std::move(host)) {}

DepotPool::~DepotPool() {
  reporter_.reset();
  for (const auto& [depot, connection] : connections_) connection->close();
}

std::shared_ptr<DepotConnection> DepotPool::get_connection(DepotId depot) {
  const auto cluster = get_cluster();
  const pb::DepotInfo* info = cluster->find_depot(depot);
  const std::string_view address = info != nullptr ? info->address() : std::string_view();
  {
    const std::shared_lock lock(mutex_);
    const auto entry = connections_.find(depot);
    if (entry != connections_.end() && entry->second->get_address() == address)
      return entry->second;
  }
  const std::lock_guard lock(mutex_);
  auto& connection = connections_[depot];
  if (!connection || connection->get_address() != address) {
    connection =
        std::make_shared<DepotConnection>(runtime_, credentials_, depot, std::string(address),
                                          encrypt_remote_data_, congestion_, detector_);
  }
  return connection;
}

void DepotPool::record_latency(RequestKind kind, const pb::Segment& segment, size_t size,
                               Duration latency) const {
  if (size > kMaxReportedTransferSize) return;
  const auto cluster = get_cluster();
  const pb::DepotInfo* info = cluster->find_depot(segment.fragments(0).depot());
  if (info != nullptr) record_job_latency(kind, info->tier(), latency);
}

bool DepotPool::is_up(DepotId depot) const {
  const auto cluster = get_cluster();
  const pb::DepotInfo* info = cluster->find_depot(depot);
  return info != nullptr && info->state() == pb::DEPOT_STATE_UP;
}

bool DepotPool::is_lost(DepotId depot) const {
  const auto cluster = get_cluster();
  const pb::DepotInfo* info = cluster->find_depot(depot);
  return info != nullptr &&
         (info->state() == pb::DEPOT_STATE_LOST || info->state() == pb::DEPOT_STATE_REPLACED);
}

bool DepotPool::is_unresponsive(DepotId depot) {
  return !is_up(depot) || get_connection(depot)->is_unresponsive();
}

bool DepotPool::is_slow(DepotId depot) {
  const auto cluster = get_cluster();
  const pb::DepotInfo* info = cluster->find_depot(depot);
  return (info != nullptr && info->health().is_slow()) || get_connection(depot)->is_slow();
}

void DepotPool::check_slow_depots() {
  const auto list_peers = [this](DepotId suspect) {
    const auto cluster = get_cluster();
    const pb::DepotInfo* info = cluster->find_depot(suspect);
    std::vector<DepotId> depots;
    for (const pb::DepotInfo& depot : cluster->get_map().depots()) {
      if (info != nullptr && depot.tier() == info->tier() && depot.state() == pb::DEPOT_STATE_UP)
        depots.push_back(depot.id());
    }
    return depots;
  };
  for (const auto& probe : detector_->tick(Clock::now(), list_peers))
    get_connection(probe.depot)->start_probe(probe);
  const std::vector<DepotId> previous = std::exchange(slow_depots_, detector_->list_slow_depots(1));
  for (const DepotId depot : previous) {
    if (!std::ranges::binary_search(slow_depots_, depot)) get_connection(depot)->set_slow(false);
  }
  for (const DepotId depot : slow_depots_) get_connection(depot)->set_slow(true);
}

bool DepotPool::is_local(DepotId depot) const {
  if (host_.empty()) return false;
  const auto cluster = get_cluster();
  const pb::DepotInfo* info = cluster->find_depot(depot);
  return info != nullptr && info->host() == host_;
}

std::vector<DepotId> DepotPool::get_excluded_depots() {
  std::vector<DepotId> depots;
  const std::shared_lock lock(mutex_);
  for (const auto& [depot, connection] : connections_) {
    if (connection->is_excluded()) depots.push_back(depot);
  }
  return depots;
}

std::vector<DepotId> DepotPool::list_slow_depots(int round_count) {
  std::vector<DepotId> depots = detector_->list_slow_depots(round_count);
  const auto cluster = get_cluster();
  std::map<std::string_view, std::vector<std::pair<Duration, DepotId>>> tiers;
  const std::shared_lock lock(mutex_);
  for (const auto& [depot, connection] : connections_) {
    const pb::DepotInfo* info = cluster->find_depot(depot);
    const auto latency = connection->find_min_append_latency();
    if (info != nullptr && latency) tiers[info->tier()].emplace_back(*latency, depot);
  }
  for (auto& [tier, latencies] : tiers) {
    std::ranges::sort(latencies);
    const Duration median = latencies[(latencies.size() - 1) / 2].first;
    const Duration limit = std::max(kSlowLatencyFactor * median, median + kSlowLatencyMargin);
    for (const auto& [latency, depot] : latencies) {
      if (latency > limit && std::ranges::count(depots, depot) == 0) depots.push_back(depot);
    }
  }
  return depots;
}

std::shared_ptr<const Placer> DepotPool::get_placer() {
  const auto cluster = get_cluster();
  const std::lock_guard lock(mutex_);
  if (!placer_ || &placer_->get_cluster() != cluster.get()) {
    placer_ = std::make_shared<Placer>(cluster);
  }
  return placer_;
}

bool DepotPool::has_alternative(const pb::Segment& segment, DepotId depot) {
  const auto placer = get_placer();
  const pb::Policy* policy = placer->get_cluster().find_policy(segment.policy());
  if (policy == nullptr) return false;
  std::vector<DepotId> excluded_depots = get_excluded_depots();
  excluded_depots.push_back(depot);
  std::mt19937_64 random(segment.id());
  const PlacementOptions options{.is_staged = segment.is_staged(),
                                 .excluded_depots = excluded_depots};
  return placer->place_segment(*policy, options, random).has_value();
}

bool DepotPool::should_avoid(const pb::Segment& segment) {
  const auto cluster = get_cluster();
  if (is_placement_outdated(segment, *cluster)) return true;
  return std::ranges::any_of(segment.fragments(), [&](const pb::Fragment& fragment) {
    const pb::DepotInfo* info = cluster->find_depot(fragment.depot());
    if (info == nullptr || info->state() != pb::DEPOT_STATE_UP || info->is_draining() ||
        info->free_bytes() <= get_reserved_bytes(*info, SpaceClass::kUser)) {
      return true;
    }
    return (info->health().is_slow() || get_connection(fragment.depot())->is_excluded()) &&
           has_alternative(segment, fragment.depot());
  });
}

void DepotPool::report_damage(const pb::Fragment& fragment) {
  static auto& corrupt_counter =
      get_counter("exnode_client_corrupt_reads_total", "Fragment reads that failed verification.");
  corrupt_counter.Increment();
  {
    const std::lock_guard lock(mutex_);
    if (reported_allocations_.size() >= kMaxRememberedReports) reported_allocations_.clear();
    if (!reported_allocations_.insert(fragment.allocation()).second) return;
  }
  spdlog::warn("allocation {} on depot {} failed checksum verification", fragment.allocation(),
               fragment.depot());
  pb::ReportDamageRequest request;
  request.set_depot(fragment.depot());
  request.add_allocations(fragment.allocation());
  request.add_stored_allocations(fragment.allocation());
  meta_.call_async(op::kReportDamage, get_shard(fragment.allocation()), request,
                   {.timeout = kDamageReportTimeout}, [](Result<pb::Empty> reply) {
                     if (!reply) spdlog::warn("cannot report damage: {}", reply.error());
                   });
}

}  // namespace exnode::client
