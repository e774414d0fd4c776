#pragma once

#include <absl/container/btree_map.h>

#include "client/file/layout_cache.h"
#include "client/file/upload.h"
#include "client/file/write_batch.h"
#include "proto/layout.pb.h"

namespace exnode::client {

/// Combines consecutive uploaded batches of one file into one CommitWrite.
class CommitBuilder {
 public:
  /// Returns false, and adds nothing, if the batch needs a commit of its own. The first one fits.
  bool try_add_batch(const WriteBatch& batch, const Upload& upload);

  pb::CommitWriteRequest make_request(InodeId inode) const;
  void add_conditions(pb::CommitWriteRequest& request) const { request.MergeFrom(conditions_); }
  /// Describes the effect of the commit, given the record in its reply.
  LayoutUpdate make_layout_update(const pb::Inode& inode) const;

 private:
  bool is_append_ = false;
  int64_t mtime_ns_ = 0;
  uint64_t byte_count_ = 0;
  ExtentMap extents_;
  pb::CommitWriteRequest conditions_;
  absl::btree_map<SegmentId, UploadPart> longest_parts_;
};

}  // namespace exnode::client
