#pragma once

#include <array>
#include <mutex>

#include "common/clock.h"
#include "proto/depot.pb.h"

namespace exnode::depot {

/// Summarizes the foreground requests of the last complete window. Thread-safe.
class LoadTracker {
 public:
  static constexpr Duration kWindow = 250ms;

  void record_request(Duration latency, TimePoint now);
  /// The latency is the 95th percentile.
  pb::DepotLoad get_load(TimePoint now);

 private:
  void close_elapsed_window(TimePoint now);

  std::mutex mutex_;
  TimePoint window_start_;
  uint64_t request_count_ = 0;
  std::array<uint32_t, 1024> latencies_us_{};  // The window's most recent requests.
  pb::DepotLoad load_;
};

}  // namespace exnode::depot
