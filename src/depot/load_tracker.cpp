#include "depot/load_tracker.h"

#include <algorithm>
#include <span>
#include <utility>

namespace exnode::depot {

void LoadTracker::record_request(Duration latency, TimePoint now) {
  const std::lock_guard lock(mutex_);
  close_elapsed_window(now);
  latencies_us_[request_count_++ % latencies_us_.size()] = latency / 1us;
}

pb::DepotLoad LoadTracker::get_load(TimePoint now) {
  const std::lock_guard lock(mutex_);
  close_elapsed_window(now);
  return load_;
}

void LoadTracker::close_elapsed_window(TimePoint now) {
  const Duration elapsed = now - window_start_;
  if (elapsed < kWindow) return;
  window_start_ = now;
  load_.Clear();
  const uint64_t count = std::exchange(request_count_, 0);
  if (count == 0 || elapsed >= 2 * kWindow) return;
  const auto samples = std::span(latencies_us_).first(std::min(count, latencies_us_.size()));
  const auto percentile = samples.begin() + samples.size() * 95 / 100;
  std::ranges::nth_element(samples, percentile);
  load_.set_foreground_requests_per_second(count * 1s / kWindow);
  load_.set_foreground_latency_us(*percentile);
}

}  // namespace exnode::depot
