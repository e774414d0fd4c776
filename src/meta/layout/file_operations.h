#pragma once

#include "meta/context.h"
#include "proto/layout.pb.h"

/// The handlers of the operations with which mounts change and read exnodes.
namespace exnode::meta {

Result<pb::CommitWriteReply> commit_write(CommandContext& context,
                                          const pb::CommitWriteRequest& request);

Result<pb::ResizeReply> resize_file(CommandContext& context, const pb::ResizeRequest& request);

Result<pb::GetLayoutReply> get_layout(QueryContext& context, const pb::GetLayoutRequest& request);

/// Fails with EFBIG unless [offset, offset + length) is within the largest file.
Status check_file_range(uint64_t offset, uint64_t length);

}  // namespace exnode::meta
