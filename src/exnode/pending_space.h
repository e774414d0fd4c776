#pragma once

#include <cerrno>

#include "common/error.h"

namespace exnode {

/// Returns the error of a full tier on which space is being freed, so that a writer should wait.
/// Unlike kBusy, it ends the request, and so occupies no thread of the writer meanwhile.
inline std::unexpected<Error> make_pending_space_error(std::string message) {
  return std::unexpected(Error{ErrorCode::kNoSpace, std::move(message), EINPROGRESS});
}

inline bool is_space_pending(const Error& error) {
  return error.code == ErrorCode::kNoSpace && error.posix_errno == EINPROGRESS;
}

}  // namespace exnode
