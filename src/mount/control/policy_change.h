#pragma once

#include "client/meta/meta_client.h"
#include "proto/work.pb.h"
#include "proto/work_store.pb.h"

namespace exnode::mount {

/// Sets an explicit policy, ordered after every job that has started. Waits for shard 0, which
/// holds the jobs, as well as for the inode's shard.
Result<pb::Empty> set_explicit_policy(client::MetaClient& meta, ShardId shard,
                                      pb::SetPolicyRequest request,
                                      const client::CallOptions& options);

/// Hands inodes back to the rules, with the same order. Returns those that stay explicit.
Result<pb::InodeBatch> unset_explicit_policy(client::MetaClient& meta, ShardId shard,
                                             pb::UnsetPolicyRequest request,
                                             const client::CallOptions& options);

}  // namespace exnode::mount
