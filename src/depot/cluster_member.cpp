#include "depot/cluster_member.h"

#include <spdlog/spdlog.h>

#include <condition_variable>

#include "client/meta/remote_meta_client.h"
#include "exnode/client_report.h"
#include "exnode/segment_health.h"
#include "protocol/depot_protocol.h"
#include "protocol/meta_protocol.h"
#include "protocol/operations/cluster.h"

namespace exnode::depot {
namespace {

constexpr Duration kCallTimeout = 2s;
/// A disk at a new address waits this long, so that a copy which starts with its original loses.
constexpr Duration kMovedDiskDelay = 3s;
/// Exceeds the paced deletion of one allocation.
constexpr Duration kRenewalHangTimeout = 10s;

std::string get_advertised_address(const DepotConfig& config, const DataService& service) {
  // Only a configured port of 0 differs from the bound address.
  const bool is_advertised =
      !config.advertised_address.empty() && !config.advertised_address.ends_with(":0");
  return is_advertised ? config.advertised_address : service.get_address();
}

/// A metadata node of format version 1 takes any heartbeat to mean that the depot is in service.
bool understands_health(const ClusterView& cluster) {
  return cluster.get_map().format_version() >= 2;
}

/// Returns whether the `error` of a heartbeat means that another process has registered as `depot`,
/// or that a rollback of the map has lost its registration. A replaced depot does not register.
bool must_register_again(const Error& error, const ClusterView& cluster, DepotId depot) {
  const pb::DepotInfo* listed = cluster.find_depot(depot);
  return error.code == ErrorCode::kConflict ||
         (error.code == ErrorCode::kNotFound && (listed == nullptr || listed->name().empty()));
}

void sleep_until(TimePoint deadline, const std::stop_token& stop_token) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any().wait_until(lock, stop_token, deadline, [] { return false; });
}

void export_usage(const StoreUsage& usage) {
  static auto& capacity = get_gauge("exnode_depot_capacity_bytes", "Size of the depot");
  static auto& free = get_gauge("exnode_depot_free_bytes", "Space available for appends");
  static auto& used = get_gauge("exnode_depot_used_bytes", "Space that allocations occupy");
  static auto& count = get_gauge("exnode_depot_allocations", "Number of stored allocations");
  capacity.Set(static_cast<double>(usage.capacity_bytes));
  free.Set(static_cast<double>(usage.free_bytes));
  used.Set(static_cast<double>(usage.used_bytes));
  count.Set(static_cast<double>(usage.allocation_count));
}

prometheus::Gauge& get_condition_gauge() {
  static auto& gauge = get_gauge("exnode_depot_condition",
                                 "0 ok, 1 impaired, 2 full, 3 unwritable, 4 unreachable, 5 failed");
  return gauge;
}

void set_usage(const StoreUsage& usage, auto& message) {
  message.set_capacity_bytes(usage.capacity_bytes);
  message.set_free_bytes(usage.free_bytes);
  message.set_used_bytes(usage.used_bytes);
  *message.mutable_file_system() = usage.file_system;
}

}  // namespace

ClusterMember::ClusterMember(DepotConfig config, rpc::Credentials credentials,
                             DiskIdentity identity, DiskStore& store, DataService& service)
    : config_(std::move(config)),
      credentials_(std::move(credentials)),
      identity_(identity),
      store_(store),
      service_(service),
      address_(get_advertised_address(config_, service)),
      thread_([this](const std::stop_token& stop_token) { run(stop_token); }) {}

ClusterMember::~ClusterMember() {
  thread_ = {};
  service_.get_expected_fragments().stop_fetching();
}

void ClusterMember::wait_for_registration(Duration timeout) const {
  const TimePoint deadline = Clock::now() + timeout;
  while (!is_registered_ && Clock::now() < deadline) std::this_thread::sleep_for(5ms);
}

void ClusterMember::run(const std::stop_token& stop_token) {
  const auto take_step = [&]() -> Status {
    if (!meta_) TRY(connect());
    raise_format_version();
    publish_membership();  // A known disk serves even while shard 0 has no leader.
    Status registration = is_registered_ ? Status() : register_depot(stop_token);
    if (!registration && registration.error().code == ErrorCode::kConflict) {
      renewer_.reset();
      report_refusal(registration.error(), stop_token);
      return registration;
    }
    // A depot that serves must also free space, which only needs the allocations' own shards.
    if (!renewer_ && (registration || published_cluster_)) {
      renewer_.emplace(store_, *meta_, service_.get_shard_clocks(),
                       TRY(PositionFile::open(config_.data_dir)), *seen_positions_,
                       identity_.cluster_id, identity_.depot_id);
    }
    if (!registration) return registration;
    Status status = send_heartbeat(stop_token);
    if (!status && must_register_again(status.error(), *meta_->get_cluster(), identity_.depot_id)) {
      withdraw_membership();
      renewer_.reset();
    }
    return status;
  };
  while (!stop_token.stop_requested()) {
    const TimePoint next_step_time = Clock::now() + op::kDepotHeartbeatInterval;
    get_gauge("exnode_depot_unregistered", "1 while it renews no lease, for lack of a registration")
        .Set(renewer_ ? 0 : 1);
    report_status(take_step());
    sleep_until(next_step_time, stop_token);
  }
}

void ClusterMember::report_status(const Status& status) {
  if (status) {
    last_error_.clear();
  } else if (status.error().code != ErrorCode::kCancelled &&
             status.error().message != last_error_) {
    last_error_ = status.error().message;
    spdlog::warn("cannot report to the metadata service: {}", last_error_);
  }
}

Status ClusterMember::load_seen_positions() {
  const PositionFile file = TRY(PositionFile::open(config_.data_dir));
  for (ShardId shard = 0; shard < meta_protocol::kMaxShardCount; ++shard) {
    seen_positions_->add_position(identity_.cluster_id, shard, file.get_position(shard));
    for (const auto& position : store_.get_writer_positions().list_positions(shard)) {
      seen_positions_->add_position(identity_.cluster_id, shard, position);
    }
  }
  return {};
}

Status ClusterMember::connect() {
  TRY(load_seen_positions());
  auto meta = TRY(
      client::connect_meta_client(config_, runtime_, credentials_, kCallTimeout, seen_positions_));
  const uint64_t cluster_id = meta->get_cluster()->get_map().cluster_id();
  if (identity_.cluster_id != 0 && identity_.cluster_id != cluster_id) {
    return make_error(ErrorCode::kConflict, "{} belongs to cluster {:016x}, not to cluster {:016x}",
                      config_.data_dir.native(), identity_.cluster_id, cluster_id);
  }
  identity_.cluster_id = cluster_id;
  meta_ = std::move(meta);
  connection_time_ = Clock::now();
  return {};
}

Status ClusterMember::check_sole_instance() {
  const auto cluster = meta_->get_cluster();
  const pb::DepotInfo* listed = cluster->find_depot(identity_.depot_id);
  if (listed == nullptr) return {};
  pb::PingDepotRequest request;
  request.set_depot(identity_.depot_id);
  const auto reply = rpc::Channel(runtime_, credentials_, listed->address(),
                                  client::make_depot_channel_options(true))
                         .call(client::kDepotPing, request, kCallTimeout);
  const bool is_other_running = reply && reply->instance_id() != service_.get_instance_id();
  has_seen_other_instance_ |= is_other_running;
  // The other process has newer fragments, so a restart must not cost it the identity.
  const bool may_other_return =
      listed->state() == pb::DEPOT_STATE_UP || listed->state() == pb::DEPOT_STATE_DOWN;
  if (is_other_running || (has_seen_other_instance_ && may_other_return &&
                           listed->instance_id() != service_.get_instance_id())) {
    withdraw_membership();
    return make_error(ErrorCode::kConflict,
                      "data_dir {} is a copy of that of the running depot '{}' at {}; stop one of "
                      "them, or empty the copy to start a new depot",
                      config_.data_dir.native(), listed->name(), listed->address());
  }
  if (listed->address() != address_ && Clock::now() < connection_time_ + kMovedDiskDelay) {
    return make_error(ErrorCode::kBusy, "checking that depot '{}' has left {}", listed->name(),
                      listed->address());
  }
  return {};
}

Status ClusterMember::register_depot(const std::stop_token& stop_token) {
  TRY(check_sole_instance());
  pb::RegisterDepotRequest request;
  request.set_disk_id(identity_.disk_id);
  request.set_stored_depot_id(identity_.depot_id);
  pb::DepotInfo& depot = *request.mutable_depot();
  depot.set_name(config_.name);
  depot.set_address(address_);
  depot.set_instance_id(service_.get_instance_id());
  depot.set_host(config_.host);
  depot.set_room(config_.room);
  depot.set_tier(config_.tier);
  set_usage(TRY(store_.get_usage()), depot);
  if (identity_.depot_id != 0 && meta_->get_cluster()->get_map().format_version() >= 3) {
    depot.mutable_health()->set_is_unchecked(true);
  }
  needs_check_ = depot.health().is_unchecked();
  const DepotId depot_id = TRY(meta_->call(op::kRegisterDepot, kRootShard, request,
                                           {.timeout = kCallTimeout, .stop_token = stop_token}))
                               .depot();
  if (identity_.depot_id == 0) {
    TRY(save_identity(config_.data_dir, {identity_.disk_id, identity_.cluster_id, depot_id,
                                         identity_.format_version}));
    identity_.depot_id = depot_id;
  } else if (identity_.depot_id != depot_id) {
    return make_error(ErrorCode::kConflict, "{} is depot {}, but the cluster map lists it as {}",
                      config_.data_dir.native(), identity_.depot_id, depot_id);
  }
  spdlog::info("registered as depot {} at {}", depot_id, depot.address());
  is_registered_ = true;
  has_seen_other_instance_ = false;
  publish_membership();
  return {};
}

void ClusterMember::report_refusal(const Error& cause, const std::stop_token& stop_token) {
  get_condition_gauge().Set(pb::DepotHealth::CONDITION_FAILED);
  const auto cluster = meta_->get_cluster();
  if (!understands_health(*cluster)) return;
  for (const pb::DepotInfo& depot : cluster->get_map().depots()) {
    if (depot.state() == pb::DEPOT_STATE_REPLACED) continue;
    pb::DepotHeartbeatRequest request;
    if (depot.address() == address_) {
      if (depot.name() != config_.name) continue;
    } else if (cluster->get_map().format_version() >= 3 &&
               (depot.name() == config_.name || depot.id() == identity_.depot_id)) {
      request.set_duplicate_address(address_);
    } else {
      continue;
    }
    request.set_depot(depot.id());
    request.set_is_refused(true);
    request.mutable_health()->set_condition(pb::DepotHealth::CONDITION_FAILED);
    request.mutable_health()->set_cause(cause.message);
    std::ignore = meta_->call(op::kDepotHeartbeat, kRootShard, request,
                              {.timeout = kCallTimeout, .stop_token = stop_token});
  }
}

void ClusterMember::raise_format_version() {
  if (identity_.format_version < kDirectoryFormatVersion) {
    if (meta_->get_cluster()->get_map().format_version() < 3) return;
    DiskIdentity raised = identity_;
    raised.format_version = kDirectoryFormatVersion;
    // A new disk saves it when it registers. A full disk stays at its version until it has space.
    if (identity_.depot_id != 0 && !save_identity(config_.data_dir, raised)) return;
    identity_ = raised;
  }
  store_.enable_bound_checksums();
}

void ClusterMember::publish_membership() {
  auto cluster = meta_->get_cluster();
  if (identity_.depot_id == 0 || cluster == published_cluster_ ||
      cluster->get_map().cluster_id() != identity_.cluster_id) {
    return;
  }
  const pb::DepotInfo* listed = cluster->find_depot(identity_.depot_id);
  const bool is_listed_here = listed != nullptr && listed->address() == address_;
  if (!is_registered_ && (has_seen_other_instance_ || !is_listed_here)) return;
  service_.get_expected_fragments().set_meta_client(meta_.get(), identity_.depot_id);
  service_.set_membership(identity_.depot_id, cluster->get_map());
  published_cluster_ = std::move(cluster);
}

void ClusterMember::withdraw_membership() {
  is_registered_ = false;
  published_cluster_.reset();
  service_.clear_membership();
}

void ClusterMember::check_renewal(TimePoint now) {
  if (renewer_->is_release_blocked()) {
    health_state_.record_fault({pb::DepotHealth::CONDITION_IMPAIRED,
                                "it cannot write the file shard_positions, so it frees no space"},
                               now);
  }
  if (const uint64_t count = store_.get_release_count();
      std::exchange(release_count_, count) != count) {
    release_time_ = now;
  }
  if (now - std::max(renewer_->get_due_time(), release_time_) < kRenewalHangTimeout) return;
  health_state_.record_fault(
      {pb::DepotHealth::CONDITION_IMPAIRED,
       fmt::format(
           "lease renewal has hung for over {} s, so it frees no space and reports no damage",
           kRenewalHangTimeout / 1s)},
      now);
}

pb::DepotHealth ClusterMember::assess_health() {
  const TimePoint now = Clock::now();
  disk_probe_.record_faults(health_state_, now);
  const auto cluster = meta_->get_cluster();
  const pb::DepotInfo* listed = cluster->find_depot(identity_.depot_id);
  const bool is_contacted =
      std::ranges::count(list_contacted_depots(cluster->get_map()), identity_.depot_id) != 0;
  service_probe_.record_faults(
      identity_.depot_id, is_contacted ? listed->health() : pb::DepotHealth::default_instance(),
      health_state_, now);
  check_renewal(now);
  pb::DepotHealth health = health_state_.get_health(now);
  get_condition_gauge().Set(health.condition());
  if (std::exchange(logged_condition_, health.condition()) != health.condition()) {
    spdlog::warn("health changed: condition={} cause={:?}", get_condition_name(health),
                 health.cause());
  }
  return health;
}

Status ClusterMember::send_heartbeat(const std::stop_token& stop_token) {
  if (const Result<StoreUsage> current_usage = store_.get_usage()) {
    last_usage_ = *current_usage;
  } else {
    health_state_.record_fault({pb::DepotHealth::CONDITION_FAILED, current_usage.error().message},
                               Clock::now());
  }
  const pb::DepotHealth health = assess_health();
  StoreUsage usage = last_usage_;
  if (health.condition() == pb::DepotHealth::CONDITION_FULL) usage.free_bytes = 0;
  export_usage(usage);
  // A missing heartbeat takes the depot out of service instead. No client would then disprove a
  // failed ping.
  if (!understands_health(*meta_->get_cluster()) && is_out_of_service(health) &&
      health.condition() != pb::DepotHealth::CONDITION_UNREACHABLE) {
    return {};
  }
  pb::DepotHeartbeatRequest request;
  request.set_depot(identity_.depot_id);
  request.set_instance_id(service_.get_instance_id());
  if (health.condition() != pb::DepotHealth::CONDITION_OK) *request.mutable_health() = health;
  if (needs_check_ && !renewer_->has_checked_allocations())
    request.mutable_health()->set_is_unchecked(true);
  for (const ShardId shard : store_.list_shards()) {
    if (shard >= meta_->get_cluster()->get_shard_count() && shard < meta_protocol::kMaxShardCount)
      request.mutable_health()->add_missing_shards(shard);
  }
  set_usage(usage, request);
  TRY(meta_->call(op::kDepotHeartbeat, kRootShard, request,
                  {.timeout = kCallTimeout, .stop_token = stop_token}));
  return {};
}

}  // namespace exnode::depot
