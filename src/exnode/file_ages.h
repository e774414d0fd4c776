// The times by which rules and watermarks judge a file. Programs such as `tar` set atime and mtime
// to any value, so those alone do not tell when a file was used.
#pragma once

#include <algorithm>
#include <optional>

#include "proto/inode.pb.h"

namespace exnode {

/// From this format version on, shards maintain Inode.last_access_time_ns.
inline constexpr uint32_t kLastAccessFormatVersion = 4;

/// Returns the mtime, or the ctime if the mtime was in the future at the inode's last change.
inline int64_t get_modification_time_ns(const pb::Inode& file) {
  return std::min(file.mtime_ns(), file.ctime_ns());
}

/// Returns the later of the atime and get_modification_time_ns. An atime after `now_ns` counts as
/// the time of the inode's last change or access.
inline int64_t get_newest_timestamp_ns(const pb::Inode& file, int64_t now_ns) {
  const int64_t known_time_ns = std::max(file.ctime_ns(), file.last_access_time_ns());
  return std::max(file.atime_ns() <= now_ns ? file.atime_ns() : known_time_ns,
                  get_modification_time_ns(file));
}

/// Returns the time of the last read or write, or an upper bound if the inode does not record it.
inline int64_t get_access_time_ns(const pb::Inode& file, int64_t now_ns) {
  if (file.has_last_access_time_ns())
    return std::max(file.last_access_time_ns(), get_modification_time_ns(file));
  const bool has_explicit_time =
      file.explicit_atime_version() != 0 || file.explicit_mtime_version() != 0;
  const int64_t timestamp_ns = get_newest_timestamp_ns(file, now_ns);
  return has_explicit_time ? std::max(timestamp_ns, file.ctime_ns()) : timestamp_ns;
}

/// Returns the time of the last read, if there has certainly been one.
inline std::optional<int64_t> find_read_time_ns(const pb::Inode& file, int64_t now_ns) {
  // Only reads and utimensat set `last_access_time_ns`, and the latter also sets the ctime.
  const bool has_explicit_time =
      file.explicit_atime_version() != 0 || file.explicit_mtime_version() != 0;
  if (!file.has_last_access_time_ns() ||
      (has_explicit_time && file.last_access_time_ns() <= file.ctime_ns())) {
    return std::nullopt;
  }
  return std::min(file.last_access_time_ns(), now_ns);
}

}  // namespace exnode
