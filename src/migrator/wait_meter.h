#pragma once

#include <map>
#include <mutex>

#include "client/data/depot_pool.h"
#include "client/data/wait_observer.h"
#include "exnode/wait_profile.h"
#include "migrator/queue_probe.h"
#include "proto/work_claims.pb.h"

namespace exnode::migrator {

/// The waits of a migrator's copies that it has not reported yet. Thread-safe.
class WaitLog {
 public:
  void add_waits(ShardId shard, uint64_t queue, const std::vector<pb::ResourceWait>& waits);
  /// Moves the waits of `shard` into `request`.
  void fill_report(ShardId shard, pb::ReportClaimsRequest& request);

 private:
  std::mutex mutex_;
  std::map<ShardId, std::map<uint64_t, WaitProfile>> profiles_;
};

/// Attributes all the time of the calling thread's copy to resources. Time outside any recorded
/// wait is that of the cores.
class WaitMeter final : public client::WaitObserver {
 public:
  /// `host` is that of the migrator.
  WaitMeter(WaitLog& log, client::DepotPool& depots, QueueProbe& probe, std::string host,
            ShardId shard, uint64_t queue)
      : log_(log),
        depots_(depots),
        probe_(probe),
        host_(std::move(host)),
        shard_(shard),
        queue_(queue) {}

  // Each records a wait from `start_time` until now.
  void record_depot_wait(client::Transfer transfer, std::span<const DepotId> depots,
                         TimePoint start_time) override;
  void record_shard_wait(TimePoint start_time);
  void record_limit_wait(Resource resource, TimePoint start_time);

 private:
  /// Logs the time before `start_time` as that of the cores, and returns the seconds since then.
  double finish_wait(TimePoint start_time);

  WaitLog& log_;
  client::DepotPool& depots_;
  QueueProbe& probe_;
  const std::string host_;
  const ShardId shard_;
  const uint64_t queue_;
  TimePoint last_end_time_ = Clock::now();
};

}  // namespace exnode::migrator
