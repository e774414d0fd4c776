#pragma once

#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "common/clock.h"
#include "common/ids.h"

namespace exnode::client {

/// Finds the depots that answer, but often much later than their peers. Requests only make a depot
/// suspect, since their latency depends on their size and queue. The verdict comes from a round of
/// probes, which go at the same times to the suspects of one tier and to a control. So a slow
/// client, or an overload of all depots, marks none. Nor does a depot's far higher rate of
/// requests, to which the probes of all clients would add. Reads no clock and does no I/O.
/// Thread-safe.
class SlowDepotDetector {
 public:
  static constexpr Duration kTickInterval = 50ms;
  /// A probe is late after this long. A reply gap of this length makes a depot suspect.
  static constexpr Duration kLateLatency = 50ms;
  static constexpr int kProbesPerRound = 16;

  /// Returns the depots that are up in the tier of its argument.
  using PeerLister = std::function<std::vector<DepotId>(DepotId)>;

  struct Probe {
    DepotId depot = 0;
    uint64_t round = 0;
    TimePoint send_time;
  };

  /// Clients with different values of `first_round` use different controls.
  explicit SlowDepotDetector(uint64_t first_round = 0) : round_(first_round) {}

  /// Records that requests to `depot` have had no reply for `reply_gap`, at least kLateLatency.
  void record_reply_gap(DepotId depot, Duration reply_gap);
  /// Returns the probes to send now.
  std::vector<Probe> tick(TimePoint now, const PeerLister& list_peers);
  /// `request_rate` is ReadReply.request_rate.
  void record_reply(const Probe& probe, TimePoint now, uint64_t request_rate = 0);

  /// Returns the depots that were slow in their last `round_count` rounds.
  std::vector<DepotId> list_slow_depots(int round_count) const;

 private:
  struct DepotState {
    Duration total_reply_gap{};  ///< Since its last round.
    int slow_round_count = 0;    ///< Consecutive ones.
    TimePoint next_round_time;
  };
  struct Tally {
    int reply_count = 0;
    int late_count = 0;
    uint64_t request_rate = 0;
  };

  void start_round(TimePoint now, const PeerLister& list_peers);
  void finish_round(TimePoint now);

  mutable std::mutex mutex_;
  std::map<DepotId, DepotState> depots_;  ///< Only those that are suspect, slow or just cleared.
  std::map<DepotId, Tally> tallies_;      ///< Empty between rounds.
  uint64_t round_;
  int sent_count_ = 0;
  TimePoint round_deadline_;
};

}  // namespace exnode::client
