#include "migrator/wait_meter.h"

#include "migrator/core_load.h"

namespace exnode::migrator {

using Wait = pb::ResourceWait;

void WaitLog::add_waits(ShardId shard, uint64_t queue, const std::vector<Wait>& waits) {
  const std::lock_guard lock(mutex_);
  WaitProfile& profile = profiles_[shard][queue];
  for (const Wait& wait : waits) profile.add_wait(wait);
}

void WaitLog::fill_report(ShardId shard, pb::ReportClaimsRequest& request) {
  const std::lock_guard lock(mutex_);
  for (const auto& [queue, profile] : std::exchange(profiles_[shard], {})) {
    pb::QueueWaits& report = *request.add_queue_waits();
    report.set_queue(queue);
    for (Wait& wait : profile.list_waits()) *report.add_waits() = std::move(wait);
  }
}

double WaitMeter::finish_wait(TimePoint start_time) {
  const double busy_seconds = get_seconds(start_time - std::exchange(last_end_time_, Clock::now()));
  log_.add_waits(shard_, queue_,
                 {make_wait(Wait::RESOURCE_MIGRATOR_CORES, host_, {}, busy_seconds)});
  return get_seconds(last_end_time_ - start_time);
}

void WaitMeter::record_depot_wait(client::Transfer transfer, std::span<const DepotId> depots,
                                  TimePoint start_time) {
  if (depots.empty()) return;
  const double seconds = finish_wait(start_time) / static_cast<double>(depots.size());
  const Resource resource = transfer == client::Transfer::kRead ? Wait::RESOURCE_SOURCE_DEPOTS
                                                                : Wait::RESOURCE_DESTINATION_DEPOTS;
  const auto cluster = depots_.get_cluster();
  const bool is_saturated = get_core_load().is_saturated;  // Transfers then wait for I/O threads.
  std::vector<Wait> waits;
  for (const DepotId id : depots) {
    const pb::DepotInfo* depot = cluster->find_depot(id);
    if (depot == nullptr) continue;
    const auto connection = depots_.get_connection(id);
    const double transit_seconds =
        seconds * connection->get_transit_share(transfer, pb::PRIORITY_MIGRATION);
    waits.push_back(make_wait(resource, depot->name(), depot->tier(), seconds - transit_seconds));
    const bool is_local = depots_.is_local(id) || connection->get_address().starts_with("127.");
    if (!is_local) probe_.add_candidate(id, connection->get_address());
    if (is_saturated || is_local) {
      waits.push_back(make_wait(Wait::RESOURCE_MIGRATOR_CORES, host_, {}, transit_seconds));
      continue;
    }
    // Either end may be the cause. In the sum over all migrators, the saturated one stands out.
    for (const std::string& host : {host_, depot->host()}) {
      waits.push_back(make_wait(Wait::RESOURCE_NETWORK, host, {}, transit_seconds / 2));
    }
  }
  log_.add_waits(shard_, queue_, waits);
}

void WaitMeter::record_shard_wait(TimePoint start_time) {
  const double seconds = finish_wait(start_time);
  log_.add_waits(shard_, queue_,
                 {make_wait(Wait::RESOURCE_METADATA, std::to_string(shard_), {}, seconds)});
}

void WaitMeter::record_limit_wait(Resource resource, TimePoint start_time) {
  const double seconds = finish_wait(start_time);
  log_.add_waits(shard_, queue_, {make_wait(resource, {}, {}, seconds)});
}

}  // namespace exnode::migrator
