#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include <array>
#include <optional>
#include <set>
#include <vector>

#include "common/ids.h"

namespace exnode::meta {

/// A small number that stands for a session in a HolderSet.
using HolderSlot = uint32_t;

/// The holders of one key's lease, as a sparse bitmap.
class HolderSet {
 public:
  /// These return whether the set has changed.
  bool insert(HolderSlot slot);
  bool erase(HolderSlot slot);

  bool is_empty() const { return words_.empty(); }
  bool contains(HolderSlot slot) const;
  size_t get_count() const;
  /// Returns the set's share of a LeaseTable's capacity, which bounds its memory.
  size_t get_cost() const;
  /// In ascending order.
  void visit_slots(absl::FunctionRef<void(HolderSlot)> visitor) const;

 private:
  size_t find_word_index(HolderSlot slot) const;

  /// Sorted. Each has the number of a block of slots in its high bits, and a bit for each slot.
  absl::InlinedVector<uint64_t, 2> words_;
};

/// Assigns the lowest free slot to each session. A released slot still names its session until the
/// grants of that time have been forgotten.
class HolderSlots {
 public:
  HolderSlot acquire_slot(SessionId session);
  std::optional<HolderSlot> find_slot(SessionId session) const;
  SessionId get_session(HolderSlot slot) const { return sessions_[slot]; }
  void release_slot(SessionId session);
  /// Frees the slots that were released before the previous call.
  void start_generation();

 private:
  std::vector<SessionId> sessions_;  ///< By slot.
  absl::flat_hash_map<SessionId, HolderSlot> slots_;
  std::set<HolderSlot> free_slots_;
  std::array<std::vector<HolderSlot>, 2> released_slots_;  ///< The new generation first.
};

}  // namespace exnode::meta
