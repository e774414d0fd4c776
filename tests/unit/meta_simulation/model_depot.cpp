#include "depot/renewal_state.h"
#include "protocol/operations/cluster.h"
#include "protocol/operations/layout.h"
#include "unit/meta_simulation/model_client.h"

namespace exnode::simulation {
namespace {

class CheckedDisk final : public depot::MemoryDepot {
 public:
  CheckedDisk(Oracle& oracle, DepotId depot) : oracle_(oracle), depot_(depot) {}

  Status release_allocations(std::span<const AllocationId> ids) override {
    for (const AllocationId id : ids) oracle_.check_release(depot_, id);
    return MemoryDepot::release_allocations(ids);
  }

 private:
  Oracle& oracle_;
  DepotId depot_;
};

/// Sends heartbeats, and runs the real renewal state over a disk that records only lengths.
class ModelDepot final : public ModelClient {
 public:
  ModelDepot(Environment& environment, DepotId id)
      : ModelClient(environment, get_depot_host(id), rpc::Role::kDepot),
        leases_(*environment.disks.at(id), environment.initial_map.cluster_id(), id) {
    environment.disks.at(id)->take_changed_allocations();
    serve_witness_records(server_, environment.witness_records[id]);
    const pb::DepotInfo& info = *meta_->get_cluster()->find_depot(id);
    pb::DepotHeartbeatRequest heartbeat;
    heartbeat.set_depot(id);
    heartbeat.set_capacity_bytes(info.capacity_bytes());
    heartbeat.set_free_bytes(info.free_bytes());
    run_periodically(op::kDepotHeartbeatInterval, [this, heartbeat] {
      call_shard(op::kDepotHeartbeat, kRootShard, heartbeat, [](auto) {}, {.timeout = 1s});
    });
    for (ShardId shard = 0; shard < oracle_.get_shard_count(); ++shard) schedule_round(shard);
  }

 private:
  void schedule_round(ShardId shard) {
    run_after(kLeasePeriod / 4 - world_.draw_duration(kLeasePeriod / 16), [this, shard] {
      leases_.collect_changes();
      send_renewal(shard, leases_.get_leases(shard).start_round());
    });
  }

  void send_renewal(ShardId shard, const pb::RenewLeasesRequest& request) {
    call_shard(op::kRenewLeases, shard, request, [=, this](Result<pb::RenewLeasesReply> reply) {
      if (!reply) return schedule_round(shard);
      const auto next_request = leases_.get_leases(shard).handle_reply(request, *reply).value();
      next_request ? send_renewal(shard, *next_request) : send_damage_report(shard);
    });
  }

  void send_damage_report(ShardId shard) {
    const auto report = leases_.get_leases(shard).make_damage_report();
    if (!report) return schedule_round(shard);
    call_shard(op::kReportDamage, shard, *report, [=, this](const Result<pb::Empty>& reply) {
      if (reply) leases_.get_leases(shard).acknowledge_damage_report(*report);
      schedule_round(shard);
    });
  }

  depot::LeaseTable leases_;
  rpc::Server server_{runtime_, process_.credentials};
};

}  // namespace

std::unique_ptr<depot::MemoryDepot> create_depot_disk(Oracle& oracle, DepotId depot) {
  return std::make_unique<CheckedDisk>(oracle, depot);
}

std::unique_ptr<ModelClient> start_model_depot(Environment& environment, NodeId host) {
  return std::make_unique<ModelDepot>(environment, host - get_depot_host(0));
}

}  // namespace exnode::simulation
