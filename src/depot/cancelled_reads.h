#pragma once

#include <mutex>
#include <variant>

#include "client/namespace/generational_map.h"
#include "common/inheriting_mutex.h"

namespace exnode::depot {

/// The recent values of CancelReadsRequest.cancellation_id. A cancellation can arrive before its
/// reads, and forgetting one only lets the depot serve them. Thread-safe.
class CancelledReads {
 public:
  void add_id(uint64_t cancellation_id) {
    const std::lock_guard lock(mutex_);
    if (ids_.get_generation_size() >= kGenerationSize) ids_.start_generation();
    ids_.find_or_insert(cancellation_id);
  }

  bool contains_id(uint64_t cancellation_id) {
    if (cancellation_id == 0) return false;
    const std::lock_guard lock(mutex_);
    return ids_.find(cancellation_id) != nullptr;
  }

 private:
  static constexpr size_t kGenerationSize = 16384;

  InheritingMutex mutex_;
  client::GenerationalMap<uint64_t, std::monostate> ids_;
};

}  // namespace exnode::depot
