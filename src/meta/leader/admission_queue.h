#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <optional>

#include "common/buffer.h"
#include "common/clock.h"
#include "proto/exnode.pb.h"

namespace exnode::meta {

/// Holds background commands back, so that those between proposal and application cost only a
/// small budget of apply time, which bounds what a foreground command can find ahead of it.
/// Beside foreground commands they are admitted in rounds, for a given share of the time. Rounds
/// start together on all shards of a host, which thus share a log sync
/// (journal/swap-throughput.md). Performs no I/O and is not thread-safe.
template <typename Command>
class AdmissionQueue {
 public:
  static constexpr Duration kContendedBudget = 2ms;
  static constexpr Duration kRoundPeriod = 8ms;
  static constexpr Duration kIdleBudget = 8ms;
  /// A command that has waited this long may exceed the share, so that its caller does not time
  /// out.
  static constexpr Duration kMaxPacedWait = 2s;
  static constexpr size_t kMaxQueuedBytes = 32 * kMiB;
  /// Repair goes first, but every this many commands one of migration does.
  static constexpr uint64_t kMigrationInterval = 4;

  struct Admission {
    Command command;
    Duration cost;  ///< Pass it to release_cost() once the command is applied or has failed.
  };

  bool is_full() const { return queued_bytes_ >= kMaxQueuedBytes; }

  void push_command(Command command, pb::Priority priority, uint32_t operation, size_t size,
                    TimePoint now) {
    const size_t charged_size = size + kQueueOverheadBytes;
    queued_bytes_ += charged_size;
    (priority == pb::PRIORITY_REPAIR ? repair_ : migration_)
        .push_back({std::move(command), operation, charged_size, now});
  }

  /// Returns the next command, if the budget allows.
  std::optional<Admission> admit_command(TimePoint now) {
    const bool is_migration_due = admitted_count_ % kMigrationInterval == kMigrationInterval - 1;
    auto& queue = (repair_.empty() || is_migration_due) && can_migrate(now) ? migration_ : repair_;
    if (queue.empty()) return std::nullopt;
    const bool is_contended = share_.has_value();
    if (admitted_cost_ >= (is_contended ? kContendedBudget : kIdleBudget)) return std::nullopt;
    if (is_contended && round_credit_ <= Duration::zero()) return std::nullopt;
    const auto estimate = costs_.find(queue.front().operation);
    const Duration cost = estimate == costs_.end() ? kContendedBudget : estimate->second;
    if (is_contended) round_credit_ -= cost;
    if (is_contended && &queue == &migration_ && now >= next_migration_time_ &&
        estimate != costs_.end()) {
      next_migration_time_ = std::max(next_migration_time_, now - kRoundPeriod) +
                             std::chrono::duration_cast<Duration>(cost / *share_);
    }
    admitted_cost_ += cost;
    ++admitted_count_;
    queued_bytes_ -= queue.front().size;
    Admission admission{std::move(queue.front().command), cost};
    queue.pop_front();
    return admission;
  }

  /// Returns when start_round() is due, if a command waits for it.
  std::optional<TimePoint> get_next_round_time(TimePoint now) const {
    if (queued_bytes_ == 0 || !share_) return std::nullopt;
    return now - now.time_since_epoch() % kRoundPeriod + kRoundPeriod;
  }
  /// Following rounds repay an overdraft, which bounds the share of apply time.
  void start_round() { round_credit_ += kContendedBudget; }
  void finish_round() { round_credit_ = std::min(round_credit_, Duration::zero()); }

  void release_cost(Duration cost) { admitted_cost_ -= cost; }
  /// Sets migration's share of the apply time; nullopt ends the rounds.
  void set_share(std::optional<double> share) { share_ = share; }

  bool is_share_exhausted(TimePoint now) const {
    return !migration_.empty() && now < next_migration_time_;
  }

  /// Updates the moving average of the time that `operation` takes to apply.
  void record_cost(uint32_t operation, Duration measured) {
    Duration& estimate = costs_.try_emplace(operation, measured).first->second;
    estimate = std::max<Duration>(estimate + (measured - estimate) / 4, 1us);
  }

  std::vector<Command> take_commands() {
    std::vector<Command> commands;
    for (auto* queue : {&repair_, &migration_}) {
      for (Entry& entry : *queue) commands.push_back(std::move(entry.command));
      queue->clear();
    }
    queued_bytes_ = 0;
    return commands;
  }

 private:
  static constexpr size_t kQueueOverheadBytes = kKiB;
  struct Entry {
    Command command;
    uint32_t operation;
    size_t size;
    TimePoint arrival_time;
  };

  bool can_migrate(TimePoint now) const {
    return !migration_.empty() &&
           (!share_ ||
            now >= std::min(next_migration_time_, migration_.front().arrival_time + kMaxPacedWait));
  }

  std::deque<Entry> repair_;
  std::deque<Entry> migration_;
  size_t queued_bytes_ = 0;
  uint64_t admitted_count_ = 0;
  Duration admitted_cost_{};
  Duration round_credit_{};
  std::optional<double> share_;
  TimePoint next_migration_time_;
  absl::flat_hash_map<uint32_t, Duration> costs_;
};

}  // namespace exnode::meta
