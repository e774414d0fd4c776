#pragma once

#include "exnode/extent_map.h"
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

/// Visits a file's extents from the request's offset on, until the visitor returns false.
using ExtentScan = absl::FunctionRef<void(absl::FunctionRef<bool(const Extent&)>)>;
pb::GetLayoutReply build_layout(const QueryContext& context, const pb::GetLayoutRequest& request,
                                const pb::Inode& inode, ExtentScan scan_file);

}  // namespace exnode::meta
