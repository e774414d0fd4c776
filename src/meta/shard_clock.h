// A shard's clock for retention periods, which no wall clock affects. It advances with the
// monotonic clock of the current leader, and stands still from its last stored value until the next
// leader's first command. So it may lengthen a period, but never shortens one.
#pragma once

#include "meta/registry.h"

namespace exnode::meta {

inline constexpr uint32_t kShardClockFormatVersion = 5;
/// Bounds the time that an idle shard loses in a failover.
inline constexpr Duration kShardClockStoreInterval = 10min;

/// Returns how often to store the clock while a deadline is `remaining_time` away, so that a
/// failover delays that by a small part.
Duration get_clock_store_interval(Duration remaining_time);
void propose_clock_store(LeaderContext& context);

/// Adds this process's monotonic time to `entry`, which it proposes as the leader of `term`.
void add_monotonic_time(pb::LogEntry& entry, uint64_t term);

/// Returns an empty record before kShardClockFormatVersion.
pb::ShardClock load_shard_clock(const Reader& store);

/// Precede and follow the handler of `entry`.
void read_shard_clock(CommandContext& context, const pb::LogEntry& entry, pb::ShardClock& clock);
void store_shard_clock(CommandContext& context, const pb::LogEntry& entry, pb::ShardClock& clock);

/// Returns the command's time, and makes it durable.
inline int64_t use_shard_time(CommandContext& context) {
  context.has_used_shard_time = true;
  return context.shard_time_ns;
}

/// A leader's lower bound of a stored clock, between its stored values.
class ClockEstimate {
 public:
  explicit ClockEstimate(const LeaderContext& context) : context_(context) {}

  /// Returns 0 while `stored_time_ns` is.
  int64_t get_time_ns(int64_t stored_time_ns);
  int64_t get_shard_time_ns() {
    return get_time_ns(load_shard_clock(*context_.get_snapshot()).time_ns());
  }
  void reset() { time_ns_ = 0; }

 private:
  const LeaderContext& context_;
  TimePoint read_time_;
  int64_t time_ns_ = 0;
};

/// Adds the service that stores the clock of an idle shard.
void register_shard_clock(Registry& registry);

}  // namespace exnode::meta
