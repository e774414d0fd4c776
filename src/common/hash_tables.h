#pragma once

#include <cstddef>

namespace exnode {

/// Frees the unused slots of an Abseil hash table that erasures have left sparse; it never does so
/// itself. Takes amortized constant time after each erasure. Invalidates iterators and references.
template <typename Table>
void shrink_sparse_table(Table& table) {
  constexpr size_t kMinCapacity = 128;
  constexpr size_t kMaxSlotsPerElement = 16;
  if (table.capacity() > kMinCapacity + kMaxSlotsPerElement * table.size()) table.rehash(0);
}

}  // namespace exnode
