#pragma once

#include <sys/stat.h>

#include "mount/request.h"

namespace exnode::mount {

/// Spans the computation and the sending of a reply whose attributes the kernel applies even over
/// those of a later one: to SETATTR, LINK or CREATE. A reader's size is not updated until then.
class ForcedReplyScope {
 public:
  /// `holds_lock` says whether the caller holds the lock of `inode`.
  ForcedReplyScope(Request& request, InodeId inode, bool holds_lock = true);
  ForcedReplyScope(const ForcedReplyScope&) = delete;
  ForcedReplyScope& operator=(const ForcedReplyScope&) = delete;
  ~ForcedReplyScope();

 private:
  Request& request_;
  const InodeId inode_;
  const bool holds_lock_;
  uint64_t number_ = 0;
};

/// Returns the attributes of SelfClient::kIndexInode, which never change.
fuse_entry_param make_index_entry();

/// Returns the reply that tells the kernel that `entry` names `record`. It must be sent, because it
/// counts as a reference to the inode. Without `choice`, a directory gets a node that needs no
/// move.
fuse_entry_param make_entry(Request& request, const LeaseKey& entry, const pb::Inode& record,
                            std::optional<DirectoryNodes::Choice> choice = std::nullopt);

/// Returns the reply that tells the kernel that `entry` does not exist.
fuse_entry_param make_absent_entry(Request& request, const LeaseKey& entry);

}  // namespace exnode::mount
