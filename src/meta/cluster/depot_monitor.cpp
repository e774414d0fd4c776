#include "meta/cluster/depot_monitor.h"

#include <spdlog/spdlog.h>

#include "exnode/client_report.h"
#include "exnode/maintenance.h"
#include "exnode/segment_health.h"
#include "meta/store/system_keys.h"

namespace exnode::meta {
namespace {

// Every client fetches each new map, whose size follows the depot count.
constexpr Duration kSpaceInterval = 1s;
constexpr Duration kSpaceIntervalPerDepot = 50ms;
constexpr int kUrgentSpaceSpeedup = 10;
/// A change by this fraction of the free space is urgent, so a fuller depot is updated sooner.
constexpr uint64_t kUrgentSpaceDivisor = 8;
/// Bounds the rate of maps in which only the health of depots changes.
constexpr Duration kHealthInterval = 1s;
constexpr Duration kReportLifetime = 3s;
/// A client that cannot reach more depots than this, and than a quarter of all, is itself suspect.
constexpr int64_t kMaxCredibleDepotCount = 2;
constexpr int64_t kCredibleDepotDivisor = 4;
constexpr size_t kMaxCauseSize = 400;
/// Two outages are routine, as when a repaired host is restarted once more.
constexpr int kMinFlappingOutageCount = 3;
/// Outages are forgotten after this multiple of the repair delay in service.
constexpr int kOutageMemoryFactor = 4;
/// An outage's duration is stored this many times in one repair delay.
constexpr int kOutageUpdateCount = 12;

const pb::DepotHealth& get_flapping_health() {
  static const pb::DepotHealth kHealth = [] {
    pb::DepotHealth health;
    health.set_condition(pb::DepotHealth::CONDITION_IMPAIRED);
    health.set_cause("it keeps failing and recovering");
    return health;
  }();
  return kHealth;
}

Duration get_published_outage(const pb::DepotInfo& depot) {
  if (depot.state() != pb::DEPOT_STATE_DOWN) return {};
  // Before format version 3, the field keeps whatever a registration has stated.
  return std::chrono::milliseconds(std::min<uint64_t>(depot.outage_ms(), UINT32_MAX));
}

bool has_space_changed(const pb::DepotInfo& published, const pb::DepotHeartbeatRequest& current) {
  return published.free_bytes() != current.free_bytes() ||
         published.used_bytes() != current.used_bytes() ||
         published.capacity_bytes() != current.capacity_bytes() ||
         published.file_system().free_bytes() != current.file_system().free_bytes();
}

}  // namespace

void DepotMonitor::Report::update_health(const pb::DepotHealth& new_health, TimePoint now,
                                         bool is_sender_suspect) {
  if (now < end_time && health.cause() != new_health.cause()) {
    confirmation_end_time = now + kReportLifetime;
    return;
  }
  if (end_time <= now) confirmation_end_time = {};
  health = new_health;
  end_time = now + kReportLifetime;
  needs_confirmation = is_sender_suspect;
}

DepotMonitor::DepotMonitor(LeaderContext& context)
    : context_(context), space_update_time_(context.get_time()) {
  auto map = context.get_snapshot()->load<pb::ClusterMap>(system_keys::make_cluster_map_key());
  if (map) set_map(std::make_shared<pb::ClusterMap>(std::move(*map)));
}

void DepotMonitor::set_map(std::shared_ptr<const pb::ClusterMap> map) {
  map_ = std::move(map);
  const TimePoint now = context_.get_time();
  for (const pb::DepotInfo& depot : map_->depots()) {
    const Observation initial{.silent_since = now,
                              .out_of_service_since = now - get_published_outage(depot)};
    depots_.try_emplace(depot.id(), initial).first->second.published = &depot;
  }
}

void DepotMonitor::handle_event(const std::any& event) {
  const auto& change = std::any_cast<const MapChanged&>(event);
  if (change.map->version() > map_->version()) set_map(change.map);
  if (change.registered_depot == 0) return;
  Observation& depot = depots_.at(change.registered_depot);
  depot.silent_since = depot.out_of_service_since = context_.get_time();
  depot.heartbeat.reset();
  depot.duplicate = {};
}

void DepotMonitor::handle_heartbeat(const Caller& /*caller*/, pb::DepotHeartbeatRequest request,
                                    ReplyCallback<pb::DepotHeartbeatReply> callback) {
  const auto depot = depots_.find(request.depot());
  if (depot == depots_.end() || depot->second.published->state() == pb::DEPOT_STATE_REPLACED) {
    return callback(
        make_error(ErrorCode::kNotFound, "depot {} is unknown or was replaced", request.depot()));
  }
  Observation& observation = depot->second;
  const TimePoint now = context_.get_time();
  if (request.health().cause().size() > kMaxCauseSize) {
    request.mutable_health()->mutable_cause()->resize(kMaxCauseSize);
  }
  if (request.is_refused() && !request.duplicate_address().empty()) {
    pb::DepotHealth health;
    health.set_cause(fmt::format("a process at {} has its name or a copy of its data_dir",
                                 request.duplicate_address().substr(0, kMaxCauseSize)));
    observation.duplicate.update_health(health, now);
  } else if (request.is_refused()) {
    observation.refusal = {request.health(), now + kReportLifetime};
  } else if (request.instance_id() != observation.published->instance_id()) {
    return callback(make_error(
        ErrorCode::kConflict, "another process has registered as depot {}, as '{}' at {}",
        request.depot(), observation.published->name(), observation.published->address()));
  } else {
    observation.silent_since = now;
    if (!is_out_of_service(request.health())) observation.out_of_service_since = now;
    observation.heartbeat = std::move(request);
  }
  pb::DepotHeartbeatReply reply;
  reply.set_map_version(map_->version());
  callback(std::move(reply));
}

void DepotMonitor::handle_client_report(const Caller& caller,
                                        pb::ReportUnreachableDepotsRequest request,
                                        ReplyCallback<pb::Empty> callback) {
  if (!map_) return callback(pb::Empty());  // No depot is known yet, and clients repeat reports.
  const TimePoint now = context_.get_time();
  const auto up_count =
      std::ranges::count(map_->depots(), pb::DEPOT_STATE_UP, &pb::DepotInfo::state);
  const auto max_count = std::max(kMaxCredibleDepotCount, up_count / kCredibleDepotDivisor);
  const bool is_suspect = request.depots_size() > max_count;
  int64_t unconfirmed_count = 0;
  for (const DepotId id : request.depots()) {
    const auto depot = depots_.find(id);
    if (depot == depots_.end()) continue;
    Report& report = depot->second.client_report;
    report.update_health(make_client_report(caller.name), now, is_suspect);
    if (!report.is_confirmed(now)) ++unconfirmed_count;
  }
  for (const DepotId id : request.slow_depots()) {
    if (const auto depot = depots_.find(id); depot != depots_.end())
      depot->second.latency_report.update_health(make_latency_report(caller.name), now);
  }
  std::erase_if(faulty_clients_, [&](const auto& entry) { return entry.second.first <= now; });
  if (unconfirmed_count > max_count) {
    faulty_clients_[caller.name] = {
        now + kReportLifetime,
        fmt::format("it cannot reach {} of {} depots, which no other client reports",
                    unconfirmed_count, up_count)};
  } else if (request.stall_percent() != 0) {
    faulty_clients_[caller.name] = {
        now + kReportLifetime,
        fmt::format("its process stalls {}% of the time", request.stall_percent())};
  }
  callback(pb::Empty());
}

void DepotMonitor::list_faulty_clients(const Caller& /*caller*/, pb::Empty /*request*/,
                                       ReplyCallback<pb::FaultyClients> callback) {
  pb::FaultyClients reply;
  for (const auto& [name, fault] : faulty_clients_) {
    if (fault.first <= context_.get_time()) continue;
    pb::FaultyClients::Client& client = *reply.add_clients();
    client.set_name(name);
    client.set_cause(fault.second);
  }
  callback(std::move(reply));
}

Duration DepotMonitor::get_repair_delay() const {
  return std::chrono::milliseconds(map_->lease_period_ms() * 3 / 2);
}

bool DepotMonitor::is_outage_planned(const Observation& depot, TimePoint now) const {
  const auto condition = depot.heartbeat && now - depot.silent_since < kDownTimeout
                             ? depot.heartbeat->health().condition()
                             : pb::DepotHealth::CONDITION_OK;
  return condition != pb::DepotHealth::CONDITION_FAILED &&
         condition != pb::DepotHealth::CONDITION_UNWRITABLE &&
         is_in_maintenance(*map_, *depot.published);
}

void DepotMonitor::update_outages(Observation& depot, TimePoint now) const {
  OutageHistory& outages = depot.outages;
  if (is_outage_planned(depot, now)) {
    depot.out_of_service_since = now;
    outages = {};
    return;
  }
  const bool is_in_outage = depot.published->state() != pb::DEPOT_STATE_UP;
  if (outages.is_in_outage) {
    outages.total_duration += now - std::exchange(outages.end_time, now);
  } else if (is_in_outage) {
    ++outages.count;
    outages.end_time = now;
  } else if (now - outages.end_time >= kOutageMemoryFactor * get_repair_delay()) {
    outages = {};
  }
  outages.is_in_outage = is_in_outage;
}

bool DepotMonitor::is_flapping(const Observation& depot) const {
  return depot.outages.count >= kMinFlappingOutageCount &&
         depot.outages.total_duration >= get_repair_delay();
}

pb::DepotState DepotMonitor::infer_state(const Observation& depot, TimePoint now) const {
  const pb::DepotState published = depot.published->state();
  const Duration heartbeat_age = now - depot.silent_since;
  if (published == pb::DEPOT_STATE_REPLACED) return published;
  if (heartbeat_age < kDownTimeout) {
    if (!depot.heartbeat) return published;
    if (!is_out_of_service(depot.heartbeat->health())) return pb::DEPOT_STATE_UP;
  }
  const bool is_lost = now - depot.out_of_service_since >= get_repair_delay() ||
                       is_flapping(depot) || published == pb::DEPOT_STATE_LOST;
  return is_lost ? pb::DEPOT_STATE_LOST : pb::DEPOT_STATE_DOWN;
}

pb::DepotHealth DepotMonitor::infer_health(const Observation& depot, TimePoint now) const {
  if (now - depot.silent_since >= kDownTimeout) {
    return (now < depot.refusal.end_time ? depot.refusal : depot.duplicate).get_health(now);
  }
  if (!depot.heartbeat) return depot.published->health();
  const pb::DepotHealth& own_health = depot.heartbeat->health();
  if (own_health.condition() != pb::DepotHealth::CONDITION_OK) return own_health;
  if (depot.client_report.is_credible(now)) return depot.client_report.health;
  const bool has_recent_outage = now - depot.outages.end_time < get_repair_delay();
  if (has_recent_outage && is_flapping(depot)) return get_flapping_health();
  if (depot.latency_report.is_credible(now)) {
    pb::DepotHealth health = depot.latency_report.health;
    health.set_is_slow(depot.latency_report.is_confirmed(now));
    return health;
  }
  return now < depot.duplicate.end_time && !own_health.is_unchecked() ? depot.duplicate.health
                                                                      : own_health;
}

bool DepotMonitor::is_space_update_due(TimePoint now) const {
  const Duration interval = kSpaceInterval + map_->depots_size() * kSpaceIntervalPerDepot;
  const Duration age = now - space_update_time_;
  if (age < interval / kUrgentSpaceSpeedup) return false;
  return age >= interval || std::ranges::any_of(depots_, [](const auto& entry) {
           if (!entry.second.heartbeat) return false;
           const uint64_t published = entry.second.published->free_bytes();
           const uint64_t current = entry.second.heartbeat->free_bytes();
           return std::max(published, current) - std::min(published, current) >
                  published / kUrgentSpaceDivisor;
         });
}

void DepotMonitor::tick() {
  if (!map_ || is_updating_) return;
  const TimePoint now = context_.get_time();
  const bool is_space_due = is_space_update_due(now);
  const bool is_health_due =
      map_->format_version() >= 2 && now - health_update_time_ >= kHealthInterval;
  // A new leader stores outages sooner, as its term may be short too.
  const Duration outage_interval = std::min<Duration>(get_repair_delay() / kOutageUpdateCount,
                                                      (kHealthInterval + now - start_time_) / 2);
  pb::UpdateDepotsRequest request;
  for (auto& [id, depot] : depots_) {
    update_outages(depot, now);
    const pb::DepotInfo& published = *depot.published;
    const pb::DepotState state = infer_state(depot, now);
    const bool has_new_space = depot.heartbeat && has_space_changed(published, *depot.heartbeat);
    const pb::DepotHealth health = infer_health(depot, now);
    const bool has_new_health =
        health.condition() != published.health().condition() ||
        health.cause() != published.health().cause() ||
        health.is_slow() != published.health().is_slow() ||
        health.is_unchecked() != published.health().is_unchecked() ||
        !std::ranges::equal(health.missing_shards(), published.health().missing_shards());
    const Duration outage = state == pb::DEPOT_STATE_DOWN ? now - depot.out_of_service_since : 0s;
    const bool is_outage_due =
        map_->format_version() >= 3 && outage - get_published_outage(published) >= outage_interval;
    if (state == published.state() && !is_outage_due && !(is_space_due && has_new_space) &&
        !(is_health_due && has_new_health)) {
      continue;
    }
    if (has_new_health) health_update_time_ = now;
    if (state != published.state()) {
      spdlog::warn("depot {} (ID {}) becomes {}", published.name(), id, pb::DepotState_Name(state));
    }
    pb::DepotInfo& update = *request.add_depots();
    update.set_id(id);
    update.set_state(state);
    update.set_outage_ms(outage / 1ms);
    if (health.ByteSizeLong() != 0) *update.mutable_health() = health;
    has_new_space ? copy_space(*depot.heartbeat, update) : copy_space(published, update);
    *update.mutable_file_system() =
        has_new_space ? depot.heartbeat->file_system() : published.file_system();
  }
  if (request.depots().empty()) return;
  if (is_space_due) space_update_time_ = now;
  request.set_map_version(map_->version());
  is_updating_ = true;
  context_.propose(op::kUpdateDepots, request, pb::PRIORITY_FOREGROUND,
                   [this](auto) { is_updating_ = false; });
}

}  // namespace exnode::meta
