#include "mount/policy_change.h"

#include "client/operations/work.h"

namespace exnode::mount {

Result<pb::Empty> set_explicit_policy(client::MetaClient& meta, ShardId shard,
                                      pb::SetPolicyRequest request,
                                      const client::CallOptions& options) {
  request.clear_last_job();
  if (meta.get_cluster()->get_map().format_version() >= 3) {
    request.set_last_job(TRY(meta.call(op::kGetLastJob, kRootShard, {}, options)).job());
  }
  return meta.call(op::kSetPolicy, shard, request, options);
}

}  // namespace exnode::mount
