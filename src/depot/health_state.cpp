#include "depot/health_state.h"

#include <fmt/format.h>

namespace exnode::depot {

void HealthState::record_fault(Fault fault, TimePoint now) {
  Entry& entry = entries_[fault.condition];
  if (entry.end_time <= now) entry.cause = std::move(fault.cause);
  const bool is_impaired = fault.condition == pb::DepotHealth::CONDITION_IMPAIRED;
  entry.end_time = now + (is_impaired ? kImpairedHoldDuration : kHoldDuration);
}

void HealthState::record_delay(std::string_view subject, Duration delay, Duration stall,
                               Condition hang_condition, TimePoint now) {
  if (stall >= kHangTimeout) {
    record_fault(
        {hang_condition, fmt::format("{} has hung for over {} s", subject, kHangTimeout / 1s)},
        now);
  } else if (delay >= kOverloadDelay) {
    record_fault({pb::DepotHealth::CONDITION_IMPAIRED,
                  fmt::format("overloaded: {} takes over {} s", subject, kOverloadDelay / 1s)},
                 now);
  }
}

pb::DepotHealth HealthState::get_health(TimePoint now) const {
  pb::DepotHealth health;
  for (size_t condition = entries_.size() - 1; condition > 0; --condition) {
    if (entries_[condition].end_time <= now) continue;
    health.set_condition(static_cast<Condition>(condition));
    health.set_cause(entries_[condition].cause);
    break;
  }
  return health;
}

}  // namespace exnode::depot
