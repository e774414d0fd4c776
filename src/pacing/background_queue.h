#pragma once

#include <array>
#include <list>
#include <utility>

#include "common/clock.h"

namespace exnode {

enum class BackgroundClass : uint8_t {
  kRepair,
  kMigration,    ///< Also the coding of staged bytes, compaction and rebalancing.
  kMaintenance,  ///< Checkpoints and deletion.
  kScrub,
};

struct BackgroundClassPolicy {
  /// The classes that have waiting work share the device's background time in this proportion.
  int weight;
  /// The reservation: a piece waits at most this many positioning times for foreground requests.
  int max_deferral_count;
};

inline constexpr std::array<BackgroundClassPolicy, 4> kBackgroundClassPolicies{
    {{.weight = 12, .max_deferral_count = 4},
     {.weight = 4, .max_deferral_count = 16},
     {.weight = 3, .max_deferral_count = 4},
     {.weight = 1, .max_deferral_count = 16}}};

/// Orders the transfers that wait for a device, by start-time fair queuing of their classes'
/// device time. Does no I/O and reads no clock; not thread-safe.
class BackgroundQueue {
 public:
  using Ticket = std::list<BackgroundClass>::const_iterator;

  Ticket add_waiter(BackgroundClass work_class);
  /// Returns whether the waiter is the oldest one of the class with the least weighted time.
  bool is_next(Ticket ticket) const;
  void remove_waiter(Ticket ticket);
  /// Records that a transfer has used the device for `duration`.
  void charge_class(BackgroundClass work_class, Duration duration);

 private:
  std::list<BackgroundClass> waiters_;  // Oldest first.
  std::array<Duration, kBackgroundClassPolicies.size()> weighted_times_{};
  Duration virtual_time_{};  // The weighted time of the class that started last.
};

}  // namespace exnode
