#pragma once

#include <array>
#include <cerrno>

#include "common/error.h"
#include "proto/exnode.pb.h"

namespace exnode::rpc {

/// These codes are encoded as kPosix with an errno that no file system call returns. Shards store
/// encoded errors, so this encoding is part of each command's effect.
inline constexpr std::array<std::pair<ErrorCode, int>, 3> kErrnoEncodings{
    {{ErrorCode::kOutdatedPermissions, ERESTART},
     {ErrorCode::kOutdatedState, ETIME},
     {ErrorCode::kExpiredIntent, EKEYEXPIRED}}};

inline pb::Error encode_error(const Error& error) {
  pb::Error encoded;
  encoded.set_code(static_cast<uint32_t>(error.code));
  encoded.set_message(error.message);
  encoded.set_posix_errno(error.posix_errno);
  for (const auto& [code, posix_errno] : kErrnoEncodings) {
    if (error.code != code) continue;
    encoded.set_code(static_cast<uint32_t>(ErrorCode::kPosix));
    encoded.set_posix_errno(posix_errno);
  }
  return encoded;
}

/// Code 0, which no error has, becomes kIo.
inline Error decode_error(const pb::Error& encoded) {
  for (const auto& [code, posix_errno] : kErrnoEncodings) {
    if (encoded.posix_errno() == posix_errno) return {code, encoded.message()};
  }
  const bool is_valid = encoded.code() > 0 && encoded.code() <= UINT8_MAX;
  return {is_valid ? static_cast<ErrorCode>(encoded.code()) : ErrorCode::kIo, encoded.message(),
          encoded.posix_errno()};
}

}  // namespace exnode::rpc
