#pragma once

#include <array>
#include <string>

#include "common/clock.h"
#include "proto/depot_health.pb.h"

namespace exnode::depot {

using Condition = pb::DepotHealth::Condition;

struct Fault {
  Condition condition = pb::DepotHealth::CONDITION_OK;
  std::string cause;
};

/// Combines observed faults into a depot's health. Performs no I/O.
class HealthState {
 public:
  /// Work that has waited this long makes the depot impaired.
  static constexpr Duration kOverloadDelay = 3s;
  /// Work hangs once neither it nor other work of its kind has completed for this long.
  static constexpr Duration kHangTimeout = 5s;
  /// A fault lasts this long after its last observation, so that an intermittent one stays visible.
  static constexpr Duration kHoldDuration = 2s;
  /// Covers the time that the next probe needs to observe a continuing overload.
  static constexpr Duration kImpairedHoldDuration = kHoldDuration + kOverloadDelay;

  /// A continuing fault keeps its first cause, as each change makes a new cluster map.
  void record_fault(Fault fault, TimePoint now);

  /// Records that `subject` has been waiting for `delay`, of which the last `stall` saw no
  /// progress. A hang is a fault of `hang_condition`; a busy depot is only impaired.
  void record_delay(std::string_view subject, Duration delay, Duration stall,
                    Condition hang_condition, TimePoint now);

  /// Returns the most severe current fault.
  pb::DepotHealth get_health(TimePoint now) const;

 private:
  struct Entry {
    std::string cause;
    TimePoint end_time;
  };

  std::array<Entry, pb::DepotHealth::Condition_ARRAYSIZE> entries_;
};

}  // namespace exnode::depot
