#pragma once

#include <cerrno>

#include "common/error.h"
#include "proto/inode.pb.h"

/// The flags of `chattr +i` and `chattr +a`, which both the mount and the shard enforce.
namespace exnode {

inline constexpr uint32_t kInodeFlagsFormatVersion = 4;
// The values of FS_IMMUTABLE_FL and FS_APPEND_FL.
inline constexpr uint32_t kImmutableFlag = 0x10;
inline constexpr uint32_t kAppendOnlyFlag = 0x20;
inline constexpr uint32_t kSupportedInodeFlags = kImmutableFlag | kAppendOnlyFlag;

/// Fails with EPERM if the flags of `inode` forbid a change. `is_append` says that the change only
/// adds bytes at the end of a file, or an entry to a directory.
inline Status check_inode_flags(const pb::Inode& inode, bool is_append = false) {
  const bool is_immutable = (inode.flags() & kImmutableFlag) != 0;
  if (!is_immutable && (is_append || (inode.flags() & kAppendOnlyFlag) == 0)) return {};
  return make_posix_error(
      EPERM, fmt::format("inode {} is {}", inode.id(), is_immutable ? "immutable" : "append-only"));
}

}  // namespace exnode
