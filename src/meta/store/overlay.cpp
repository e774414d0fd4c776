#include "meta/store/overlay.h"

namespace exnode::meta {

std::optional<std::string> Overlay::get(const Key& key) const {
  const Changes& changes = get_changes(key.get_family());
  const auto entry = changes.find(key.get_bytes());
  return entry == changes.end() ? base_.get(key) : entry->second;
}

void Overlay::scan(const Key& prefix, const Key& start, Visitor visitor) const {
  const Changes& changes = get_changes(prefix.get_family());
  auto change = changes.lower_bound(std::max(prefix.get_bytes(), start.get_bytes()));
  bool should_continue = true;
  const auto has_change = [&] {
    return should_continue && change != changes.end() &&
           change->first.starts_with(prefix.get_bytes());
  };
  const auto visit_change = [&] {
    if (change->second) should_continue = visitor(change->first, *change->second);
    ++change;
  };
  base_.scan(prefix, start, [&](std::string_view key, std::string_view value) {
    while (has_change() && change->first < key) visit_change();
    if (has_change() && change->first == key) {
      visit_change();
    } else if (should_continue) {
      should_continue = visitor(key, value);
    }
    return should_continue;
  });
  while (has_change()) visit_change();
}

void Overlay::set_value(const Key& key, std::optional<std::string> value) {
  Changes& changes = changes_[static_cast<size_t>(key.get_family())];
  const auto [entry, was_inserted] = changes.try_emplace(std::string(key.get_bytes()));
  undo_log_.push_back(
      {&changes, entry, was_inserted, std::exchange(entry->second, std::move(value))});
}

void Overlay::roll_back() {
  for (; !undo_log_.empty(); undo_log_.pop_back()) {
    Undo& undo = undo_log_.back();
    if (undo.was_inserted) {
      undo.changes->erase(undo.entry);
    } else {
      undo.entry->second = std::move(undo.old_value);
    }
  }
}

}  // namespace exnode::meta
