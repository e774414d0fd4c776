// The kernel reports the end of a file from its own size. With a hidden size, which no read
// reaches, every read sends a request instead.
#pragma once

#include <cstdint>

namespace exnode::mount {

/// Far from the round offsets that programs lock, since a lock near it counts as one at SEEK_END.
constexpr uint64_t kMinHiddenSize = uint64_t{0x55a3c9e7} << 32;

/// Keeps the low 32 bits of `size`, since FIONREAD reports them without a request.
constexpr uint64_t make_hidden_size(uint64_t size) {
  return kMinHiddenSize + static_cast<uint32_t>(size);
}

}  // namespace exnode::mount
