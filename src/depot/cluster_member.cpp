#include "depot/cluster_member.h"

#include <spdlog/spdlog.h>

#include <condition_variable>

#include "client/meta/connect.h"
#include "client/operations/cluster.h"
#include "depot/renewal.h"

namespace exnode::depot {
namespace {

constexpr Duration kCallTimeout = 2s;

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

void set_usage(const StoreUsage& usage, auto& message) {
  message.set_capacity_bytes(usage.capacity_bytes);
  message.set_free_bytes(usage.free_bytes);
  message.set_used_bytes(usage.used_bytes);
}

}  // namespace

ClusterMember::ClusterMember(DepotConfig config, rpc::Credentials credentials,
                             DiskIdentity identity, DiskStore& store, DataService& service)
    : config_(std::move(config)),
      credentials_(std::move(credentials)),
      identity_(identity),
      store_(store),
      service_(service),
      thread_([this](const std::stop_token& stop_token) { run(stop_token); }) {}

void ClusterMember::run(const std::stop_token& stop_token) {
  std::optional<LeaseRenewer> renewer;
  bool is_registered = false;
  const auto take_step = [&]() -> Status {
    if (!meta_) TRY(connect());
    publish_membership();  // A known disk serves even while shard 0 has no leader.
    if (!is_registered) TRY(register_depot(stop_token));
    is_registered = true;
    if (!renewer) {
      renewer.emplace(store_, *meta_, service_.get_shard_clocks(), identity_.cluster_id,
                      identity_.depot_id);
    }
    return send_heartbeat(stop_token);
  };
  while (!stop_token.stop_requested()) {
    const TimePoint next_step_time = Clock::now() + op::kDepotHeartbeatInterval;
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

Status ClusterMember::connect() {
  auto meta = TRY(client::connect_meta_client(config_, runtime_, credentials_, kCallTimeout));
  const uint64_t cluster_id = meta->get_cluster()->get_map().cluster_id();
  if (identity_.cluster_id != 0 && identity_.cluster_id != cluster_id) {
    return make_error(ErrorCode::kConflict, "{} belongs to cluster {:016x}, not to cluster {:016x}",
                      config_.data_dir.native(), identity_.cluster_id, cluster_id);
  }
  identity_.cluster_id = cluster_id;
  meta_ = std::move(meta);
  return {};
}

Status ClusterMember::register_depot(const std::stop_token& stop_token) {
  pb::RegisterDepotRequest request;
  request.set_disk_id(identity_.disk_id);
  pb::DepotInfo& depot = *request.mutable_depot();
  depot.set_name(config_.name);
  // Only a configured port of 0 differs from the bound address.
  const bool is_advertised =
      !config_.advertised_address.empty() && !config_.advertised_address.ends_with(":0");
  depot.set_address(is_advertised ? config_.advertised_address : service_.get_address());
  depot.set_host(config_.host);
  depot.set_room(config_.room);
  depot.set_tier(config_.tier);
  set_usage(TRY(store_.get_usage()), depot);
  const DepotId depot_id = TRY(meta_->call(op::kRegisterDepot, kRootShard, request,
                                           {.timeout = kCallTimeout, .stop_token = stop_token}))
                               .depot();
  if (identity_.depot_id == 0) {
    TRY(save_identity(config_.data_dir, {identity_.disk_id, identity_.cluster_id, depot_id}));
    identity_.depot_id = depot_id;
    publish_membership();
  } else if (identity_.depot_id != depot_id) {
    return make_error(ErrorCode::kConflict, "{} is depot {}, but the cluster map lists it as {}",
                      config_.data_dir.native(), identity_.depot_id, depot_id);
  }
  spdlog::info("registered as depot {} at {}", depot_id, depot.address());
  return {};
}

void ClusterMember::publish_membership() {
  auto cluster = meta_->get_cluster();
  if (identity_.depot_id == 0 || cluster == published_cluster_ ||
      cluster->get_map().cluster_id() != identity_.cluster_id) {
    return;
  }
  service_.set_membership(identity_.depot_id, cluster->get_map());
  published_cluster_ = std::move(cluster);
}

Status ClusterMember::send_heartbeat(const std::stop_token& stop_token) {
  // This fails if the disk is gone. The depot then falls silent, and its fragments are rebuilt.
  const StoreUsage usage = TRY(store_.get_usage());
  export_usage(usage);
  pb::DepotHeartbeatRequest request;
  request.set_depot(identity_.depot_id);
  set_usage(usage, request);
  TRY(meta_->call(op::kDepotHeartbeat, kRootShard, request,
                  {.timeout = kCallTimeout, .stop_token = stop_token}));
  return {};
}

}  // namespace exnode::depot
