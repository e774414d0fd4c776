#include "rpc/address.h"

#include <charconv>

namespace exnode::rpc {

Result<Address> parse_address(std::string_view text) {
  const size_t separator = text.rfind(':');
  if (separator != std::string_view::npos && separator > 0) {
    std::string_view host = text.substr(0, separator);
    if (host.starts_with('[') && host.ends_with(']')) host = host.substr(1, host.size() - 2);
    uint16_t port = 0;
    const auto [end, error] = std::from_chars(text.begin() + separator + 1, text.end(), port);
    if (error == std::errc() && end == text.end()) return Address{std::string(host), port};
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "invalid address '{}'; expected HOST:PORT with a port from 0 to 65535", text);
}

}  // namespace exnode::rpc
