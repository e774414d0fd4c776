#pragma once

#include <sys/ioctl.h>

#include <cstddef>
#include <cstdint>

namespace exnode::mount {

inline constexpr uint32_t kControlVersion = 1;
inline constexpr size_t kMaxControlRequestBytes = size_t{1} << 20;

/// The argument of kControlIoctl, in both directions. An ioctl carries under 16 KiB, so a
/// ControlRequest and its ControlReply travel in chunks, on one open directory of the mount.
struct ControlChunk {
  enum Step : uint32_t {
    kSend = 1,     ///< Appends `data` to the request.
    kExecute = 2,  ///< Appends `data`, runs the request and returns the reply's first chunk.
    kReceive = 3,  ///< Returns the reply's next chunk.
  };
  static constexpr size_t kCapacity = 8176;

  uint32_t version = kControlVersion;
  uint32_t step = 0;
  uint32_t length = 0;    ///< Valid bytes in `data`.
  uint32_t has_more = 0;  ///< In a reply: 1 if another chunk follows.
  char data[kCapacity] = {};
};

inline constexpr unsigned kControlIoctl = _IOWR(0xE8, 1, ControlChunk);

/// An unlisted attribute that holds a pb::MetadataHealth. Opening a directory for the ioctl needs
/// its attributes, and so its shard. Linux checks no permission for a `system.` attribute
/// (xattr_permission in fs/xattr.c), so reading this one from the mount point needs no shard.
inline constexpr const char* kMetadataHealthXattr = "system.exnode.metadata_health";

}  // namespace exnode::mount
