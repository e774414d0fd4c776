#pragma once

#include <isa-l/crc.h>

#include <cstdint>
#include <string_view>

namespace exnode {

/// Returns the CRC32C of `bytes` (under 2 GiB), continuing from the CRC of the preceding bytes.
inline uint32_t compute_crc32c(std::string_view bytes, uint32_t previous_crc = 0) {
  auto* data = reinterpret_cast<unsigned char*>(const_cast<char*>(bytes.data()));
  return ~crc32_iscsi(data, static_cast<int>(bytes.size()), ~previous_crc);
}

}  // namespace exnode
