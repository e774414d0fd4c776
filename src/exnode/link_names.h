#pragma once

#include "proto/inode.pb.h"

namespace exnode {

/// Replaces a removed name in this copy of the record by the newest one that is known to remain.
inline void select_existing_name(pb::Inode& file) {
  if (!file.is_link_name_removed() || file.other_link_names().empty()) return;
  const pb::Inode::LinkName& other = *file.other_link_names().rbegin();
  file.set_link_directory(other.directory());
  file.set_link_name(other.name());
  file.clear_is_link_name_removed();
}

}  // namespace exnode
