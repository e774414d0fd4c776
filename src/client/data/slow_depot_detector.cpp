#include "client/data/slow_depot_detector.h"

#include <algorithm>
#include <ranges>
#include <utility>

namespace exnode::client {
namespace {

constexpr size_t kMaxSuspectsPerRound = 4;
/// A slow depot has this many late probes, and kPeerFactor times as many as the round's best depot.
constexpr int kMinLateCount = 6;
constexpr int kPeerFactor = 4;
/// A depot that has not answered every probe by then is silent, which DepotConnection handles.
constexpr Duration kReplyTimeout = 1200ms;
/// A slow depot's rounds are at most this far apart, which bounds the probes from 2,000 clients.
constexpr Duration kMaxRecheckInterval = 4s;
constexpr Duration kClearedInterval = 2s;
/// A busy depot has this many requests a second, and kPeerFactor times as many as the best one.
constexpr uint64_t kMinBusyRequestRate = 1000;
constexpr Duration kBusyInterval = 30s;

}  // namespace

void SlowDepotDetector::record_reply_gap(DepotId depot, Duration reply_gap) {
  const std::lock_guard lock(mutex_);
  depots_[depot].total_reply_gap += reply_gap;
}

void SlowDepotDetector::start_round(TimePoint now, const PeerLister& list_peers) {
  std::erase_if(depots_, [&](const auto& entry) {
    const DepotState& state = entry.second;
    return state.total_reply_gap == 0s && state.slow_round_count == 0 &&
           now >= state.next_round_time;
  });
  std::vector<std::pair<Duration, DepotId>> suspects;
  for (const auto& [depot, state] : depots_) {
    if (now < state.next_round_time) continue;
    suspects.emplace_back(state.slow_round_count > 0 ? Duration::max() : state.total_reply_gap,
                          depot);
  }
  if (suspects.empty()) return;
  std::ranges::sort(suspects, std::greater());
  std::vector<DepotId> peers = list_peers(suspects.front().second);
  if (std::ranges::count(peers, suspects.front().second) == 0) {
    depots_.erase(suspects.front().second);
    return;
  }
  for (const auto& [reply_gap, depot] : suspects) {
    if (tallies_.size() < kMaxSuspectsPerRound && std::ranges::count(peers, depot) != 0)
      tallies_[depot] = {};
  }
  ++round_;
  sent_count_ = 0;
  std::erase_if(peers, [&](DepotId depot) {
    const auto state = depots_.find(depot);
    return tallies_.contains(depot) ||
           (state != depots_.end() && state->second.slow_round_count > 0);
  });
  if (!peers.empty()) tallies_[peers[round_ % peers.size()]] = {};
}

void SlowDepotDetector::finish_round(TimePoint now) {
  const auto count_missed_probes = [](const Tally& tally) {
    return tally.late_count + kProbesPerRound - tally.reply_count;
  };
  const Tally best = std::ranges::min(std::views::values(tallies_), {}, count_missed_probes);
  const int best_late_count = count_missed_probes(best);
  for (const auto& [depot, tally] : std::exchange(tallies_, {})) {
    if (count_missed_probes(tally) >= kMinLateCount &&
        tally.request_rate >= std::max(kMinBusyRequestRate, kPeerFactor * best.request_rate)) {
      depots_[depot] = {.next_round_time = now + kBusyInterval};
      continue;
    }
    const bool is_slow = tally.reply_count == kProbesPerRound &&
                         tally.late_count >= std::max(kMinLateCount, kPeerFactor * best_late_count);
    DepotState& state = depots_[depot];
    const int earlier_count = state.slow_round_count;
    state = {.slow_round_count = is_slow ? earlier_count + 1 : 0,
             .next_round_time =
                 now + (is_slow ? std::min<Duration>(1s * earlier_count, kMaxRecheckInterval)
                                : kClearedInterval)};
  }
}

std::vector<SlowDepotDetector::Probe> SlowDepotDetector::tick(TimePoint now,
                                                              const PeerLister& list_peers) {
  const std::lock_guard lock(mutex_);
  const auto is_complete = [](const Tally& tally) { return tally.reply_count == kProbesPerRound; };
  if (!tallies_.empty() && sent_count_ == kProbesPerRound) {
    if (now < round_deadline_ && !std::ranges::all_of(std::views::values(tallies_), is_complete))
      return {};
    finish_round(now);
  }
  if (tallies_.empty()) start_round(now, list_peers);
  std::vector<Probe> probes;
  for (const DepotId depot : std::views::keys(tallies_)) probes.push_back({depot, round_, now});
  if (!probes.empty()) ++sent_count_;
  round_deadline_ = now + kReplyTimeout;
  return probes;
}

void SlowDepotDetector::record_reply(const Probe& probe, TimePoint now, uint64_t request_rate) {
  const std::lock_guard lock(mutex_);
  const auto tally = tallies_.find(probe.depot);
  if (probe.round != round_ || tally == tallies_.end()) return;
  ++tally->second.reply_count;
  tally->second.request_rate = std::max(tally->second.request_rate, request_rate);
  if (now - probe.send_time >= kLateLatency) ++tally->second.late_count;
}

std::vector<DepotId> SlowDepotDetector::list_slow_depots(int round_count) const {
  const std::lock_guard lock(mutex_);
  std::vector<DepotId> depots;
  for (const auto& [depot, state] : depots_) {
    if (state.slow_round_count >= round_count) depots.push_back(depot);
  }
  return depots;
}

}  // namespace exnode::client
