#pragma once

#include <atomic>
#include <condition_variable>
#include <mutex>
#include <stop_token>

#include "common/clock.h"

namespace exnode::client {

/// Counts the memory that uncommitted bytes occupy. Thread-safe.
class DirtyBudget {
 public:
  explicit DirtyBudget(uint64_t limit_bytes) : limit_bytes_(limit_bytes) {}

  void charge(uint64_t byte_count) { used_bytes_ += byte_count; }
  void release(uint64_t byte_count) {
    const std::lock_guard lock(mutex_);
    used_bytes_ -= byte_count;
    released_.notify_all();
  }

  /// Returns whether the usage fell to `byte_count` before `timeout` or a stop request.
  bool wait_for_usage(uint64_t byte_count, Duration timeout, const std::stop_token& stop_token) {
    std::unique_lock lock(mutex_);
    return released_.wait_for(lock, stop_token, timeout, [&] { return used_bytes_ <= byte_count; });
  }

  uint64_t get_used_bytes() const { return used_bytes_; }
  uint64_t get_limit_bytes() const { return limit_bytes_; }

 private:
  const uint64_t limit_bytes_;
  std::atomic<uint64_t> used_bytes_ = 0;
  std::mutex mutex_;
  std::condition_variable_any released_;
};

}  // namespace exnode::client
