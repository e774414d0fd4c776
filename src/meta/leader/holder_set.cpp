#include "meta/leader/holder_set.h"

#include <algorithm>
#include <bit>
#include <utility>

namespace exnode::meta {
namespace {

constexpr uint32_t kSlotsPerWord = 48;
constexpr uint64_t kSlotMask = (uint64_t{1} << kSlotsPerWord) - 1;
/// With its key in a hash table, a unit takes 100 to 620 bytes.
constexpr size_t kWordsPerCostUnit = 64;

uint64_t make_empty_word(HolderSlot slot) {
  return uint64_t{slot / kSlotsPerWord} << kSlotsPerWord;
}
uint64_t get_bit(HolderSlot slot) { return uint64_t{1} << slot % kSlotsPerWord; }

}  // namespace

size_t HolderSet::find_word_index(HolderSlot slot) const {
  return std::ranges::lower_bound(words_, make_empty_word(slot)) - words_.begin();
}

bool HolderSet::contains(HolderSlot slot) const {
  const size_t index = find_word_index(slot);
  return index < words_.size() && (words_[index] & ~kSlotMask) == make_empty_word(slot) &&
         (words_[index] & get_bit(slot)) != 0;
}

bool HolderSet::insert(HolderSlot slot) {
  if (contains(slot)) return false;
  const size_t index = find_word_index(slot);
  if (index == words_.size() || (words_[index] & ~kSlotMask) != make_empty_word(slot))
    words_.insert(words_.begin() + index, make_empty_word(slot));
  words_[index] |= get_bit(slot);
  return true;
}

bool HolderSet::erase(HolderSlot slot) {
  if (!contains(slot)) return false;
  const size_t index = find_word_index(slot);
  words_[index] &= ~get_bit(slot);
  if ((words_[index] & kSlotMask) == 0) words_.erase(words_.begin() + index);
  return true;
}

size_t HolderSet::get_count() const {
  size_t count = 0;
  for (const uint64_t word : words_) count += std::popcount(word & kSlotMask);
  return count;
}

size_t HolderSet::get_cost() const {
  return (words_.size() + kWordsPerCostUnit - 1) / kWordsPerCostUnit;
}

void HolderSet::visit_slots(absl::FunctionRef<void(HolderSlot)> visitor) const {
  for (const uint64_t word : words_) {
    const auto first_slot = static_cast<HolderSlot>(word >> kSlotsPerWord) * kSlotsPerWord;
    for (uint64_t bits = word & kSlotMask; bits != 0; bits &= bits - 1)
      visitor(first_slot + std::countr_zero(bits));
  }
}

HolderSlot HolderSlots::acquire_slot(SessionId session) {
  const auto [entry, is_new] = slots_.try_emplace(session, sessions_.size());
  if (!is_new) return entry->second;
  if (free_slots_.empty()) {
    sessions_.push_back(session);
  } else {
    entry->second = free_slots_.extract(free_slots_.begin()).value();
    sessions_[entry->second] = session;
  }
  return entry->second;
}

std::optional<HolderSlot> HolderSlots::find_slot(SessionId session) const {
  const auto entry = slots_.find(session);
  return entry == slots_.end() ? std::nullopt : std::optional(entry->second);
}

void HolderSlots::release_slot(SessionId session) {
  if (const auto entry = slots_.extract(session)) released_slots_[0].push_back(entry.mapped());
}

void HolderSlots::start_generation() {
  free_slots_.insert(released_slots_[1].begin(), released_slots_[1].end());
  released_slots_[1] = std::exchange(released_slots_[0], {});
}

}  // namespace exnode::meta
