#pragma once

#include "common/error.h"

namespace exnode::client {

/// A command may have been applied before its session ended, and after ESTALE the kernel would
/// repeat a system call that takes a path.
template <typename T>
Result<T> convert_session_error(Result<T> outcome) {
  if (!outcome && outcome.error().code == ErrorCode::kSessionExpired) {
    outcome.error().code = ErrorCode::kIo;
  }
  return outcome;
}

}  // namespace exnode::client
