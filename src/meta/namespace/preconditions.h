#pragma once

#include "meta/context.h"
#include "proto/namespace.pb.h"

namespace exnode::meta {

/// Fails with op::kPreconditionErrno if an inode of this shard differs from its precondition. One
/// that does not exist passes, so that the command reports its own error.
Status check_inode_preconditions(const CommandContext& context,
                                 const pb::Preconditions& preconditions);

/// Likewise for the entry `key`, which names `inode`, or is absent if that is 0.
Status check_entry_precondition(const LeaseKey& key, InodeId inode,
                                const pb::Preconditions& preconditions);

}  // namespace exnode::meta
