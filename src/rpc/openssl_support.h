#pragma once

#include <openssl/err.h>
#include <openssl/ssl.h>

#include <memory>

#include "common/error.h"
#include "rpc/credentials.h"

namespace exnode::rpc {

/// In ALPN's wire format: the name follows its length.
inline constexpr std::string_view kPacedProtocolList = "\016exnode-paced/1";
inline constexpr std::string_view kControlProtocolList = "\020exnode-control/1";

template <auto kFree>
struct OpensslDeleter {
  void operator()(auto* pointer) const { kFree(pointer); }
};

template <typename T, auto kFree>
using OpensslPointer = std::unique_ptr<T, OpensslDeleter<kFree>>;

/// Describes and clears the calling thread's OpenSSL error queue.
inline std::unexpected<Error> make_openssl_error(ErrorCode code, std::string_view context) {
  const char* reason = ERR_reason_error_string(ERR_peek_error());
  ERR_clear_error();
  return make_error(code, "{}: {}", context, reason != nullptr ? reason : "unknown OpenSSL error");
}

/// Reads the name (CN), role (OU) and serial number of `certificate`.
Result<Identity> parse_identity(const X509* certificate);

}  // namespace exnode::rpc
