#include "meta/namespace/preconditions.h"

#include "client/operations/namespace.h"
#include "meta/namespace/inode_table.h"
#include "meta/namespace/xattrs.h"

namespace exnode::meta {

Status check_inode_preconditions(const CommandContext& context,
                                 const pb::Preconditions& preconditions) {
  for (const pb::InodePrecondition& expected : preconditions.inodes()) {
    if (get_shard(expected.inode()) != context.shard) continue;
    const auto inode = find_inode(context.store, expected.inode());
    if (!inode) continue;
    if ((expected.has_uid() && expected.uid() != inode->uid()) ||
        (expected.has_gid() && expected.gid() != inode->gid()) ||
        expected.mode() != (inode->mode() & expected.mode_mask()) ||
        (expected.has_access_acl() &&
         expected.access_acl() != load_access_acl(context.store, *inode))) {
      return make_posix_error(
          op::kPreconditionErrno,
          fmt::format("inode {} has changed since the permission check", inode->id()));
    }
  }
  return {};
}

Status check_entry_precondition(const LeaseKey& key, InodeId inode,
                                const pb::Preconditions& preconditions) {
  for (const pb::EntryPrecondition& expected : preconditions.entries()) {
    if (expected.directory() == key.inode && expected.name() == key.name &&
        expected.inode() != inode) {
      return make_posix_error(
          op::kPreconditionErrno,
          fmt::format("the entry names inode {}; expected {}", inode, expected.inode()));
    }
  }
  return {};
}

}  // namespace exnode::meta
