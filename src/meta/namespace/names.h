#pragma once

#include <cerrno>

#include "client/operations/namespace.h"
#include "common/error.h"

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

/// Replaces a removed name in this copy of the record by the newest one that is known to remain.
inline void select_existing_name(pb::Inode& file) {
  if (!file.is_link_name_removed() || file.other_link_names().empty()) return;
  const pb::Inode::LinkName& other = *file.other_link_names().rbegin();
  file.set_link_directory(other.directory());
  file.set_link_name(other.name());
  file.clear_is_link_name_removed();
}

}  // namespace exnode::meta
