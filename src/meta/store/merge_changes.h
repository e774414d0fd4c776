#pragma once

#include "meta/store/store.h"

namespace exnode::meta {

struct KeyChange {
  std::string_view key;
  std::optional<std::string_view> value;  ///< Missing if the key was erased.
};

/// Scans the records below a layer of changes.
using BaseScan = absl::FunctionRef<void(Reader::Visitor)>;

/// Visits the records of `scan_base` as changed by `changes`, a cursor over the same key range with
/// the methods `std::optional<KeyChange> peek_change()` and `void advance()`.
template <typename Cursor>
void merge_changes(Cursor& changes, BaseScan scan_base, Reader::Visitor visitor) {
  std::optional<KeyChange> change = changes.peek_change();
  bool should_continue = true;
  const auto visit_change = [&] {
    if (change->value) should_continue = visitor(change->key, *change->value);
    changes.advance();
    change = should_continue ? changes.peek_change() : std::nullopt;
  };
  scan_base([&](std::string_view key, std::string_view value) {
    while (change && change->key < key) visit_change();
    if (change && change->key == key) {
      visit_change();
    } else if (should_continue) {
      should_continue = visitor(key, value);
    }
    return should_continue;
  });
  while (should_continue && change) visit_change();
}

}  // namespace exnode::meta
