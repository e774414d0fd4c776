#pragma once

#include "meta/store/merge_changes.h"

// A list of key changes as bytes. Each change is a family (1 byte), the size of the key and that of
// the value (4 bytes each, the latter 2^32 - 1 for an erased key), the key and the value. Two lists
// may be concatenated.
namespace exnode::meta {

void append_change(std::string& changes, Family family, const KeyChange& change);

/// Writes the first change of `changes` to `store`, and removes it from `changes`. kCorrupt if it
/// is malformed.
Status apply_next_change(std::string_view& changes, Transaction& store);

}  // namespace exnode::meta
