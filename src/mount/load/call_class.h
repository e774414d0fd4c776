#pragma once

#include <linux/fuse.h>

#include <array>
#include <cstdint>
#include <optional>

namespace exnode::mount {

enum class CallClass : uint8_t { kRead, kWrite, kSync, kQuery, kChange, kLock };

/// The values of the metrics' `class` label, by CallClass.
inline constexpr std::array kCallClassNames{"read", "write", "sync", "query", "change", "lock"};

/// Returns nothing for a request that no application waits for, and for `exnode` commands.
constexpr std::optional<CallClass> classify_call(uint32_t opcode) {
  switch (opcode) {
    case FUSE_READ:
      return CallClass::kRead;
    case FUSE_WRITE:
      return CallClass::kWrite;
    case FUSE_FLUSH:
    case FUSE_FSYNC:
    case FUSE_FSYNCDIR:
    case FUSE_ACCESS:  // Stands for SYNCFS; see read_request.
      return CallClass::kSync;
    case FUSE_LOOKUP:
    case FUSE_GETATTR:
    case FUSE_READLINK:
    case FUSE_OPEN:
    case FUSE_OPENDIR:
    case FUSE_READDIR:
    case FUSE_READDIRPLUS:
    case FUSE_GETXATTR:
    case FUSE_LISTXATTR:
    case FUSE_STATFS:
    case FUSE_LSEEK:
      return CallClass::kQuery;
    case FUSE_CREATE:
    case FUSE_MKNOD:
    case FUSE_MKDIR:
    case FUSE_SYMLINK:
    case FUSE_LINK:
    case FUSE_UNLINK:
    case FUSE_RMDIR:
    case FUSE_RENAME:
    case FUSE_RENAME2:
    case FUSE_SETATTR:
    case FUSE_SETXATTR:
    case FUSE_REMOVEXATTR:
    case FUSE_FALLOCATE:
    case FUSE_COPY_FILE_RANGE:
      return CallClass::kChange;
    case FUSE_GETLK:
    case FUSE_SETLK:
    case FUSE_SETLKW:
      return CallClass::kLock;
    default:
      return std::nullopt;
  }
}

}  // namespace exnode::mount
