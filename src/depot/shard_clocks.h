#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <atomic>
#include <mutex>

#include "common/clock.h"
#include "common/ids.h"
#include "common/inheriting_mutex.h"

namespace exnode::depot {

/// The wall clocks of the shards' leaders, so that a clock jump on a leader or on this depot does
/// not make every capability look expired. Thread-safe.
class ShardClocks {
 public:
  void record_time(ShardId shard, int64_t time_ns) {
    const std::lock_guard lock(mutex_);
    readings_[shard] = {time_ns, Clock::now()};
  }

  /// Returns the time against which to check the capabilities of `shard`: the earlier of its
  /// leader's clock and the local one.
  int64_t get_time_ns(ShardId shard) const {
    const int64_t local_time_ns = get_wall_time_ns();
    const std::lock_guard lock(mutex_);
    const auto reading = readings_.find(shard);
    if (reading == readings_.end()) return local_time_ns;
    const auto& [time_ns, arrival_time] = reading->second;
    return std::min(local_time_ns, time_ns + (Clock::now() - arrival_time) / 1ns);
  }

  /// Notes that a capability has looked expired, as it does if its leader's clock is behind the
  /// last reading.
  void record_expiry() { has_expiry_ = true; }
  /// Returns whether record_expiry was called since the last call.
  bool take_expiry() { return has_expiry_.exchange(false); }

 private:
  struct Reading {
    int64_t time_ns;
    TimePoint arrival_time;
  };

  std::atomic<bool> has_expiry_ = false;
  mutable InheritingMutex mutex_;
  absl::flat_hash_map<ShardId, Reading> readings_;
};

}  // namespace exnode::depot
