#pragma once

#include <array>
#include <atomic>
#include <utility>

#include "common/buffer.h"
#include "common/clock.h"

namespace exnode {

/// Foreground requests whose latencies are comparable.
enum class RequestClass : uint8_t { kSmallRead, kLargeRead, kSmallAppend, kLargeAppend, kLogWrite };

/// Chooses the window: how many background bytes may be in flight at a device. It settles where the
/// 95th percentile of foreground latency exceeds its value without background work by a given share
/// of a whole operation's time.
///
/// Lock-free, so that it can live in memory that processes share. All zeros is the initial state,
/// and any other contents are valid too. Concurrent updates may be lost, which only slows it.
class WindowController {
 public:
  static constexpr size_t kMinWindow = 32 * kKiB;
  static constexpr size_t kInitialWindow = 256 * kKiB;
  static constexpr size_t kMaxWindow = 64 * kMiB;

  /// Records the latency of a request that met no background work.
  void add_baseline_sample(RequestClass request_class, Duration latency);
  /// Records the latency of a request that competed with background work, and adapts the window.
  void add_loaded_sample(RequestClass request_class, Duration latency, uint32_t slowdown_percent);

  size_t get_window() const;

 private:
  struct Baseline {
    std::array<std::atomic<uint32_t>, 512> latencies_us;  // A ring of the most recent samples.
    std::atomic<uint64_t> sample_count;
    std::atomic<uint32_t> percentile_us;  // 0 until there are enough samples.
  };

  std::array<Baseline, std::to_underlying(RequestClass::kLogWrite) + 1> baselines_{};
  std::atomic<int32_t> level_ = 0;  // Logarithm of the window, relative to kInitialWindow.
};

}  // namespace exnode
