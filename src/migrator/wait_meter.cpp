#include "migrator/wait_meter.h"

#include "common/metrics.h"
#include "migrator/core_load.h"

namespace exnode::migrator {
namespace {

prometheus::Counter& get_activity_counter(const char* activity) {
  return get_counter("exnode_migrator_copy_seconds_total", "The time of copies, by activity.",
                     {{"activity", activity}});
}

/// Unlike the waits that shards receive, these do not depend on the load of the cores.
struct ActivityCounters {
  prometheus::Counter& compute = get_activity_counter("compute");
  prometheus::Counter& read_service = get_activity_counter("read_service");
  prometheus::Counter& read_transit = get_activity_counter("read_transit");
  prometheus::Counter& write_service = get_activity_counter("write_service");
  prometheus::Counter& write_transit = get_activity_counter("write_transit");
  prometheus::Counter& metadata = get_activity_counter("metadata");
  prometheus::Counter& job_latency = get_activity_counter("job_latency");
  prometheus::Counter& bandwidth_limit = get_activity_counter("bandwidth_limit");
};

const ActivityCounters& get_counters() {
  static const ActivityCounters counters;
  return counters;
}

void count_depot_wait(client::Transfer transfer, double service_seconds, double transit_seconds) {
  const ActivityCounters& counters = get_counters();
  const bool is_read = transfer == client::Transfer::kRead;
  (is_read ? counters.read_service : counters.write_service).Increment(service_seconds);
  (is_read ? counters.read_transit : counters.write_transit).Increment(transit_seconds);
}

}  // namespace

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
  get_counters().compute.Increment(busy_seconds);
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
    count_depot_wait(transfer, seconds - transit_seconds, transit_seconds);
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
  get_counters().metadata.Increment(seconds);
  log_.add_waits(shard_, queue_,
                 {make_wait(Wait::RESOURCE_METADATA, std::to_string(shard_), {}, seconds)});
}

void WaitMeter::record_limit_wait(Resource resource, TimePoint start_time) {
  const double seconds = finish_wait(start_time);
  const bool is_for_jobs = resource == Wait::RESOURCE_JOB_LATENCY;
  (is_for_jobs ? get_counters().job_latency : get_counters().bandwidth_limit).Increment(seconds);
  log_.add_waits(shard_, queue_, {make_wait(resource, {}, {}, seconds)});
}

}  // namespace exnode::migrator
