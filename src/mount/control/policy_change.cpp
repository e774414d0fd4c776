#include "mount/control/policy_change.h"

#include "protocol/operations/rules.h"
#include "protocol/operations/work.h"

namespace exnode::mount {
namespace {

Result<uint32_t> fetch_last_job(client::MetaClient& meta, const client::CallOptions& options) {
  if (meta.get_cluster()->get_map().format_version() < 3) return 0;
  return TRY(meta.call(op::kGetLastJob, kRootShard, {}, options)).job();
}

}  // namespace

Result<pb::Empty> set_explicit_policy(client::MetaClient& meta, ShardId shard,
                                      pb::SetPolicyRequest request,
                                      const client::CallOptions& options) {
  request.set_last_job(TRY(fetch_last_job(meta, options)));
  return meta.call(op::kSetPolicy, shard, request, options);
}

Result<pb::InodeBatch> unset_explicit_policy(client::MetaClient& meta, ShardId shard,
                                             pb::UnsetPolicyRequest request,
                                             const client::CallOptions& options) {
  request.set_last_job(TRY(fetch_last_job(meta, options)));
  return meta.call(op::kUnsetPolicy, shard, request, options);
}

}  // namespace exnode::mount
