#pragma once

#include "common/buffer.h"
#include "common/clock.h"

namespace exnode::raft {

inline constexpr size_t kMaxCommandSize = 4 * kMiB;

/// Timing and size limits. Every node of a cluster must use the same election_timeout.
struct Options {
  Duration tick_interval = 50ms;
  Duration heartbeat_interval = 100ms;
  /// A replica neither votes nor campaigns for this long after it heard from a leader, and
  /// campaigns within 1.5 times as long. The leader lease lasts 0.9 times as long.
  Duration election_timeout = 500ms;
  /// A leader steps down after this long without a majority.
  Duration quorum_timeout = 1500ms;
  /// A leader whose log write takes this long steps down, if another voter could lead. It does
  /// after election_timeout if that voter's disk is known to be fast.
  Duration disk_stall_timeout = 10s;
  /// A restarted node waits this long for all peers before it proceeds on a majority.
  Duration disk_verification_timeout = 1500ms;
  /// Minimum time between two transfers that spread leaders over nodes; zero disables them.
  Duration rebalance_interval = 2s;

  /// A replica with more unapplied entries, as after a restart, leads only if no other one can.
  uint64_t max_successor_backlog = 256;

  size_t max_append_bytes = kMiB;          ///< For one message and one apply batch.
  size_t max_inflight_bytes = 8 * kMiB;    ///< Unacknowledged by one follower of one group.
  size_t max_unapplied_bytes = 32 * kMiB;  ///< In one group; further proposals get kBusy.
  size_t entry_cache_bytes = 64 * kMiB;    ///< In all groups; older entries are read from disk.
  Duration entry_cache_age = 30s;          ///< Applied entries are cached for up to twice as long.
  size_t log_file_bytes = 8 * kMiB;
  /// Beyond this many files the oldest is recycled. A follower that lags further needs a snapshot.
  size_t retained_log_file_count = 32;
};

}  // namespace exnode::raft
