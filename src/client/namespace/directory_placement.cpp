#include "client/namespace/directory_placement.h"

#include <algorithm>

namespace exnode::client {

void DirectoryPlacement::record_creation(ShardId shard) {
  const std::lock_guard lock(mutex_);
  ++creation_counts_[shard];
}

void DirectoryPlacement::record_latency(ShardId shard, Duration latency, TimePoint now) {
  const std::lock_guard lock(mutex_);
  Latency& entry = latencies_[shard];
  if (entry.sample_count == 0 || now - entry.sample_time > kLatencyMaxAge) entry = {latency};
  // Steps of a fixed fraction converge to the median, which a failover does not move.
  const Duration step = entry.median / 32 + 1us;
  entry.median += latency > entry.median ? step : -std::min(step, entry.median - latency);
  ++entry.sample_count;
  entry.sample_time = now;
}

bool DirectoryPlacement::is_overloaded(ShardId shard, TimePoint now) const {
  const auto is_known = [&](const Latency& latency) {
    return latency.sample_count >= kMinLatencySampleCount &&
           now - latency.sample_time <= kLatencyMaxAge;
  };
  const auto own = latencies_.find(shard);
  return own != latencies_.end() && is_known(own->second) &&
         std::ranges::any_of(latencies_, [&](const auto& other) {
           return is_known(other.second) &&
                  own->second.median > 2 * other.second.median + kLatencyMargin;
         });
}

bool DirectoryPlacement::claim_inode_count_refresh(TimePoint now) {
  const std::lock_guard lock(mutex_);
  if (now < next_refresh_time_) return false;
  next_refresh_time_ = now + kInodeCountMaxAge;
  return true;
}

void DirectoryPlacement::set_inode_count(ShardId shard, uint64_t inode_count) {
  const std::lock_guard lock(mutex_);
  inode_counts_[shard] = inode_count;
}

ShardId DirectoryPlacement::take_turn(uint32_t shard_count, TimePoint now) {
  uint64_t smallest_count = UINT64_MAX;
  for (ShardId shard = 0; shard < shard_count; ++shard) {
    smallest_count = std::min(smallest_count, inode_counts_[shard]);
  }
  for (;;) {
    const uint64_t turn = next_turn_++;
    const auto shard = static_cast<ShardId>(turn % shard_count);
    const bool is_large =
        inode_counts_[shard] > smallest_count + smallest_count / 4 + kInodeCountSlack;
    if ((!is_large && !is_overloaded(shard, now)) ||
        (turn / shard_count + shard) % kLargeShardTurnInterval == 0)
      return shard;
  }
}

ShardId DirectoryPlacement::choose_shard(const pb::Inode& parent, uint32_t depth,
                                         uint32_t shard_count, TimePoint now) {
  const ShardId parent_shard = get_shard(parent.id());
  const std::lock_guard lock(mutex_);
  uint64_t& creation_count = creation_counts_[parent_shard];
  const bool is_busy =
      creation_count >= kBusyCreationCount ||
      (creation_count >= kOverloadedCreationCount && is_overloaded(parent_shard, now));
  const bool is_wide = parent.link_count() >= 2 + kWideSubdirectoryCount;
  if (depth > kSpreadDepth && !is_wide && !is_busy) return parent_shard;
  creation_count = 0;
  return take_turn(shard_count, now);
}

}  // namespace exnode::client
