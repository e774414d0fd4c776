// The times that a buffered write gives a file, which a mount predicts and a shard stores.
#pragma once

#include <algorithm>

#include "proto/inode.pb.h"

namespace exnode {

/// Sets the mtime and ctime of `inode` for a write that its mount accepted at `write_time_ns`, when
/// it knew version `seen_version`. Returns false, and keeps the mtime, if a later call has set it.
inline bool apply_write_time(pb::Inode& inode, int64_t write_time_ns, uint64_t seen_version) {
  // The versions keep a wrong clock from hiding a write that has followed that call.
  const bool has_later_explicit_mtime =
      seen_version < inode.explicit_mtime_version() && write_time_ns < inode.ctime_ns();
  const bool has_later_write = seen_version < inode.version() && write_time_ns < inode.mtime_ns() &&
                               inode.mtime_ns() <= inode.ctime_ns();
  inode.set_ctime_ns(std::max(inode.ctime_ns(), write_time_ns));
  if (has_later_explicit_mtime || has_later_write) return false;
  inode.set_mtime_ns(write_time_ns);
  return true;
}

}  // namespace exnode
