#pragma once

#include <mutex>
#include <optional>

#include "common/clock.h"

namespace exnode::mount {

/// Spares every shard a query for each statfs call. Thread-safe.
class InodeCountCache {
 public:
  std::optional<uint64_t> find_count() {
    const std::lock_guard lock(mutex_);
    const bool is_valid = query_time_ > change_time_ && Clock::now() - query_time_ < kMaxAge;
    return is_valid ? std::optional(count_) : std::nullopt;
  }
  /// `query_time` precedes the queries that returned `count`.
  void store_count(uint64_t count, TimePoint query_time) {
    const std::lock_guard lock(mutex_);
    count_ = count;
    query_time_ = query_time;
  }
  /// Follows each call by which this mount may have created or deleted an inode.
  void invalidate_count() {
    const std::lock_guard lock(mutex_);
    change_time_ = Clock::now();
  }

 private:
  static constexpr Duration kMaxAge = 100ms;

  std::mutex mutex_;
  uint64_t count_ = 0;
  TimePoint query_time_;
  TimePoint change_time_;
};

}  // namespace exnode::mount
