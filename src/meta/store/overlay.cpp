#include "meta/store/overlay.h"

#include "meta/store/merge_changes.h"

namespace exnode::meta {
namespace {

struct ChangeCursor {
  std::optional<KeyChange> peek_change() const {
    if (position == end || !position->first.starts_with(prefix)) return std::nullopt;
    return KeyChange{position->first, position->second};
  }
  void advance() { ++position; }

  Overlay::Changes::const_iterator position;
  Overlay::Changes::const_iterator end;
  std::string_view prefix;
};

}  // namespace

std::optional<std::string> Overlay::get(const Key& key) const {
  const Changes& changes = get_changes(key.get_family());
  const auto entry = changes.find(key.get_bytes());
  return entry == changes.end() ? base_.get(key) : entry->second;
}

void Overlay::scan(const Key& prefix, const Key& start, Visitor visitor) const {
  const Changes& changes = get_changes(prefix.get_family());
  ChangeCursor cursor{changes.lower_bound(std::max(prefix.get_bytes(), start.get_bytes())),
                      changes.end(), prefix.get_bytes()};
  merge_changes(cursor, [&](Visitor merge) { base_.scan(prefix, start, merge); }, visitor);
}

bool Overlay::is_unchanged_since(const Key& key, uint64_t index) const {
  return !get_changes(key.get_family()).contains(key.get_bytes()) &&
         base_.is_unchanged_since(key, index);
}

void Overlay::set_value(const Key& key, std::optional<std::string> value) {
  Changes& changes = changes_[static_cast<size_t>(key.get_family())];
  const auto [entry, was_inserted] = changes.try_emplace(std::string(key.get_bytes()));
  undo_log_.push_back(
      {&changes, entry, was_inserted, std::exchange(entry->second, std::move(value))});
}

void Overlay::visit_command_changes(
    absl::FunctionRef<void(Family, const KeyChange&)> visitor) const {
  for (const Undo& undo : undo_log_) {
    visitor(static_cast<Family>(undo.changes - changes_.data()),
            {undo.entry->first, undo.entry->second});
  }
}

void Overlay::roll_back() {
  for (; undo_log_.size() > savepoint_; undo_log_.pop_back()) {
    Undo& undo = undo_log_.back();
    if (undo.was_inserted) {
      undo.changes->erase(undo.entry);
    } else {
      undo.entry->second = std::move(undo.old_value);
    }
  }
}

}  // namespace exnode::meta
