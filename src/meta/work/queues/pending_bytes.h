#pragma once

#include <cstdint>
#include <deque>

#include "common/clock.h"

namespace exnode::meta {

/// The bytes of active orders, and of finished ones whose effect the cluster map may still lack.
class PendingBytes {
 public:
  void start_order(uint64_t byte_count) { byte_count_ += byte_count; }
  /// The order counts until `expiry`, which must not decrease from one call to the next.
  void finish_order(uint64_t byte_count, TimePoint expiry) {
    finished_orders_.emplace_back(expiry, byte_count);
  }

  uint64_t count_bytes(TimePoint now) {
    for (; !finished_orders_.empty() && finished_orders_.front().first <= now;
         finished_orders_.pop_front()) {
      byte_count_ -= finished_orders_.front().second;
    }
    return byte_count_;
  }

 private:
  uint64_t byte_count_ = 0;
  std::deque<std::pair<TimePoint, uint64_t>> finished_orders_;
};

}  // namespace exnode::meta
