#pragma once

#include <cstdint>
#include <string>

#include "common/error.h"

namespace exnode::rpc {

struct Address {
  std::string host;
  uint16_t port = 0;
};

/// Parses "HOST:PORT" or "[IPV6]:PORT".
Result<Address> parse_address(std::string_view text);

}  // namespace exnode::rpc
