#pragma once

#include <absl/container/flat_hash_map.h>
#include <sys/types.h>

#include <atomic>
#include <mutex>

#include "protocol/operations/load.h"

namespace exnode::mount {

/// Computes the delays that keep each user within this mount's share of the user's limits, with one
/// token bucket for operations and one for bytes. Thread-safe.
class UserThrottle {
 public:
  /// A delayed request may hold a kernel lock that other users and lease revocations need.
  static constexpr Duration kMaxDelay = 1s;
  /// An idle user may take the tokens of this period at once.
  static constexpr Duration kBurstDuration = 100ms;

  struct Delay {
    Duration for_operations{};
    Duration for_bytes{};
  };

  void set_limits(const pb::UserLimits& limits);
  bool has_limit(uid_t user) const;
  bool has_byte_limit(uid_t user) const;
  /// Takes the tokens of one operation, and returns how long it must wait for earlier operations.
  /// Debt beyond `max_delay` is forgiven.
  Delay acquire_tokens(uid_t user, uint64_t byte_count, TimePoint now,
                       Duration max_delay = kMaxDelay);
  /// For a read that was shorter than its request.
  void return_bytes(uid_t user, uint64_t byte_count);

 private:
  struct Bucket {
    Duration acquire_tokens(uint64_t count, TimePoint now, Duration max_delay);
    Duration get_refill_duration(uint64_t count) const;

    double rate = 0;
    TimePoint refill_time;  ///< When the tokens that were taken have been replaced.
  };
  struct Buckets {
    Bucket operations;
    Bucket bytes;
  };

  std::atomic<bool> has_limits_ = false;
  mutable std::mutex mutex_;
  absl::flat_hash_map<uid_t, Buckets> users_;
};

}  // namespace exnode::mount
