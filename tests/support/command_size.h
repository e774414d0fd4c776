#pragma once

#include "meta/store/overlay.h"

namespace exnode::meta {

/// A test fails if one command writes more (I9).
inline constexpr size_t kMaxCommandBytes = size_t{1} << 20;

inline size_t count_written_bytes(const Overlay& overlay) {
  size_t byte_count = 0;
  for (size_t family = 0; family < kFamilyCount; ++family) {
    for (const auto& [key, value] : overlay.get_changes(static_cast<Family>(family)))
      byte_count += key.size() + (value ? value->size() : 0);
  }
  return byte_count;
}

}  // namespace exnode::meta
