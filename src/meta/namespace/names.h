#pragma once

#include <cerrno>

#include "common/error.h"
#include "protocol/operations/namespace.h"

namespace exnode::meta {

/// Fails unless `name` can be a directory entry.
inline Status validate_name(std::string_view name) {
  if (name.empty()) return make_posix_error(ENOENT);
  if (name.size() > op::kMaxNameLength) return make_posix_error(ENAMETOOLONG);
  if (name == "." || name == ".." || name.contains('/') || name.contains('\0')) {
    return make_posix_error(EINVAL, "a name cannot be '.' or '..', or contain '/' or NUL");
  }
  return {};
}

}  // namespace exnode::meta
