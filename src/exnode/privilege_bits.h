#pragma once

#include <sys/stat.h>

#include <cstdint>
#include <string_view>

namespace exnode {

inline constexpr std::string_view kCapabilityXattr = "security.capability";

/// Returns the setuid and setgid bits of `mode` that take effect at execution. A change of owner
/// clears them, whoever makes it.
constexpr uint32_t get_privilege_bits(uint32_t mode) {
  if (S_ISDIR(mode)) return 0;
  return mode & (S_ISUID | ((mode & S_IXGRP) != 0 ? S_ISGID : 0));
}

}  // namespace exnode
