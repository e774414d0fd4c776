#pragma once

#include <algorithm>
#include <map>
#include <vector>

#include "protocol/operations/session.h"

namespace exnode::client {

/// Assigns the sequences of one session's commands. Reuses slots, so that the shard stores only as
/// many replies as there were concurrent commands.
class CommandWindow {
 public:
  bool is_full() const { return free_slots_.empty() && slot_count_ == op::kCommandSlotCount; }

  /// The window must not be full.
  uint64_t acquire_sequence() {
    if (free_slots_.empty()) free_slots_.push_back(slot_count_++);
    const uint64_t slot = free_slots_.back();
    free_slots_.pop_back();
    return ++command_count_ * op::kCommandSlotCount + slot;
  }

  void release_sequence(uint64_t sequence) { free_slots_.push_back(get_slot(sequence)); }

  /// Records a command whose outcome is unknown; every command lists it until confirm_fence().
  void abandon_sequence(uint64_t sequence) { abandoned_[get_slot(sequence)] = sequence; }
  bool has_abandoned_sequences() const { return !abandoned_.empty(); }

  void list_abandoned_sequences(pb::MetaRequest& request) const {
    request.clear_abandoned_sequences();
    for (const auto& [slot, sequence] : abandoned_) request.add_abandoned_sequences(sequence);
  }

  /// Records that the shard applied `request`.
  void confirm_fence(const pb::MetaRequest& request) {
    std::erase_if(abandoned_, [&](const auto& entry) {
      return std::ranges::count(request.abandoned_sequences(), entry.second) > 0;
    });
  }

 private:
  static uint64_t get_slot(uint64_t sequence) { return sequence % op::kCommandSlotCount; }

  uint64_t command_count_ = 0;
  uint64_t slot_count_ = 0;
  std::vector<uint64_t> free_slots_;
  std::map<uint64_t, uint64_t> abandoned_;  // By slot.
};

}  // namespace exnode::client
