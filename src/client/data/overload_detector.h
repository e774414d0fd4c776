#pragma once

#include <map>
#include <mutex>
#include <string>

#include "common/clock.h"

namespace exnode::client {

/// Tells a slow host from writers that saturate all depots. Such writers collect behind one depot
/// while its peers are idle, and then behind another (journal/bugs/H10-resent-segments.md).
/// Thread-safe.
class OverloadDetector {
 public:
  /// Records that an append lags on a channel to `host` that advances. Returns true if that has
  /// recently happened on more hosts than a fault explains.
  bool record_lag(const std::string& host, TimePoint now) {
    const std::lock_guard lock(mutex_);
    std::erase_if(lag_times_, [&](const auto& entry) { return now - entry.second > kLagLifetime; });
    lag_times_[host] = now;
    return lag_times_.size() > kMaxSlowHostCount;
  }

 private:
  static constexpr size_t kMaxSlowHostCount = 2;
  static constexpr Duration kLagLifetime = 10s;

  std::mutex mutex_;
  std::map<std::string, TimePoint> lag_times_;  // By host.
};

}  // namespace exnode::client
