#pragma once

#include "meta/context.h"
#include "proto/namespace.pb.h"

namespace exnode::meta {

Result<pb::LeaderTime> get_leader_time(QueryContext& context, const pb::Empty& request);

/// Fails with kExpiredIntent if the leader has found none of the intents of `state`.
Status check_intent(const CommandContext& context, const pb::ObservedState& state);

/// Also fails with kOutdatedState if an inode of this shard differs from `state`.
Status check_observed_inodes(const CommandContext& context, const pb::ObservedState& state);

/// Fails with kOutdatedPermissions if an inode of this shard differs from its precondition. One
/// that does not exist passes, so that the command reports its own error. Also checks the observed
/// state.
Status check_inode_preconditions(const CommandContext& context,
                                 const pb::Preconditions& preconditions);

/// Likewise for the entry `key`, which names `inode`, or is absent if that is 0.
Status check_entry_precondition(const CommandContext& context, const LeaseKey& key, InodeId inode,
                                const pb::Preconditions& preconditions);

}  // namespace exnode::meta
