#pragma once

#include "client/file/byte_map.h"
#include "client/file/file_context.h"

namespace exnode::client {

/// Returns the ranges of the committed extents that overlap `bytes`, and possibly of others. It
/// asks the shard, since a cached layout may precede another client's change.
Result<std::vector<FileRange>> fetch_mapped_ranges(FileContext& context, InodeId inode,
                                                   const ByteMap& bytes, SessionId session,
                                                   const std::stop_token& stop_token);

}  // namespace exnode::client
