#pragma once

#include "client/meta/meta_client.h"
#include "proto/work.pb.h"

namespace exnode::mount {

/// Sets an explicit policy, ordered after every job that has started. Waits for shard 0, which
/// holds the jobs, as well as for the inode's shard.
Result<pb::Empty> set_explicit_policy(client::MetaClient& meta, ShardId shard,
                                      pb::SetPolicyRequest request,
                                      const client::CallOptions& options);

}  // namespace exnode::mount
