#include "meta/namespace/lock_cycles.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <cerrno>
#include <map>
#include <tuple>
#include <vector>

#include "protocol/operations/namespace.h"

namespace exnode::meta {
namespace {

constexpr size_t kMaxWaitCount = 65536;
constexpr size_t kMaxSearchedWaits = 4096;
/// A mount repeats its report at least every 0.8 s.
constexpr Duration kReportLifetime = 3s;
/// The first report after a suspicion may describe an earlier state.
constexpr uint64_t kConfirmingReportCount = 2;

/// Reports are of different times, and an ended wait stays listed for kReportLifetime. So a cycle
/// is at first only suspected, and is a deadlock once each of its waits has been reported again.
class LockCycleService : public LeaderService {
 public:
  explicit LockCycleService(LeaderContext& context) : context_(context) {}

  void report_wait(const Caller& caller, pb::LockWaitReport report,
                   ReplyCallback<pb::Empty> callback) {
    const WaitKey key{report.owner(), caller.session, report.wait_id()};
    if (waits_.size() >= kMaxWaitCount && !waits_.contains(key)) return callback(pb::Empty());
    Wait& wait = waits_[key];
    if (wait.sequence == 0) wait.sequence = ++last_sequence_;
    wait.report = std::move(report);
    wait.deadline = context_.get_time() + kReportLifetime;
    ++wait.report_count;
    if (confirm_cycle(wait)) return callback(make_posix_error(EDEADLK));
    callback(pb::Empty());
  }

  void tick() override {
    std::erase_if(waits_, [now = context_.get_time()](const auto& entry) {
      return entry.second.deadline <= now;
    });
  }

 private:
  using WaitKey = std::tuple<uint64_t, SessionId, uint64_t>;  ///< Owner, reporter and wait ID.
  struct CycleMember {
    uint64_t sequence = 0;
    uint64_t report_count = 0;
  };
  using Cycle = std::vector<CycleMember>;
  struct Wait {
    uint64_t sequence = 0;
    uint64_t report_count = 0;
    pb::LockWaitReport report;
    TimePoint deadline;
    Cycle suspected_cycle;
  };

  /// Returns the newest wait of the owner of `lock`, or null.
  const Wait* find_wait(const pb::FileLock& lock) const {
    const Wait* newest = nullptr;
    for (auto entry = waits_.lower_bound({lock.owner(), 0, 0});
         entry != waits_.end() && std::get<0>(entry->first) == lock.owner(); ++entry) {
      if (std::ranges::count(entry->second.report.sessions(), lock.session()) != 0) {
        newest = &entry->second;
      }
    }
    return newest;
  }

  /// Returns a shortest cycle in which `first` has the highest sequence, or an empty one.
  Cycle find_cycle(const Wait& first) const {
    std::vector<const Wait*> queue{&first};
    absl::flat_hash_map<const Wait*, const Wait*> predecessors{{&first, nullptr}};
    for (size_t index = 0; index < std::min(queue.size(), kMaxSearchedWaits); ++index) {
      const Wait* wait = queue[index];
      for (const pb::FileLock& blocker : wait->report.blockers()) {
        const Wait* next = find_wait(blocker);
        if (next == &first) {
          Cycle cycle;
          for (; wait != nullptr; wait = predecessors.at(wait)) {
            cycle.push_back({wait->sequence, wait->report_count});
          }
          return cycle;
        }
        if (next != nullptr && next->sequence < first.sequence &&
            predecessors.try_emplace(next, wait).second) {
          queue.push_back(next);
        }
      }
    }
    return {};
  }

  bool confirm_cycle(Wait& wait) const {
    Cycle cycle = find_cycle(wait);
    if (cycle.empty() || !std::ranges::equal(cycle, wait.suspected_cycle, {},
                                             &CycleMember::sequence, &CycleMember::sequence)) {
      wait.suspected_cycle = std::move(cycle);
      return false;
    }
    return std::ranges::equal(cycle, wait.suspected_cycle, [](auto current, auto suspected) {
      return current.report_count >= suspected.report_count + kConfirmingReportCount;
    });
  }

  LeaderContext& context_;
  std::map<WaitKey, Wait> waits_;
  uint64_t last_sequence_ = 0;
};

}  // namespace

void register_lock_cycles(Registry& registry) {
  registry.add_service<LockCycleService>();
  registry.add_leader_call(op::kReportLockWait, &LockCycleService::report_wait);
}

}  // namespace exnode::meta
