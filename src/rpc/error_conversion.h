#pragma once

#include "common/error.h"
#include "proto/exnode.pb.h"

namespace exnode::rpc {

inline pb::Error encode_error(const Error& error) {
  pb::Error encoded;
  encoded.set_code(static_cast<uint32_t>(error.code));
  encoded.set_message(error.message);
  encoded.set_posix_errno(error.posix_errno);
  return encoded;
}

/// Code 0, which no error has, becomes kIo.
inline Error decode_error(const pb::Error& encoded) {
  const bool is_valid = encoded.code() > 0 && encoded.code() <= UINT8_MAX;
  return {is_valid ? static_cast<ErrorCode>(encoded.code()) : ErrorCode::kIo, encoded.message(),
          encoded.posix_errno()};
}

}  // namespace exnode::rpc
