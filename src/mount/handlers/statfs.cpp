#include "mount/handlers/statfs.h"

#include <sys/statvfs.h>

#include <future>

#include "exnode/capacity.h"
#include "protocol/operations/namespace.h"
#include "protocol/operations/quota.h"

namespace exnode::mount {
namespace {

constexpr uint64_t kBlockSize = 4096;
constexpr Duration kQueryTimeout = 1s;

template <typename Request, typename Reply>
std::future<Result<Reply>> start_query(client::MetaClient& meta,
                                       const op::Operation<Request, Reply>& operation,
                                       ShardId shard, const Request& request) {
  std::promise<Result<Reply>> promise;
  auto future = promise.get_future();
  meta.call_async(operation, shard, request, {.timeout = kQueryTimeout},
                  [promise = std::move(promise)](Result<Reply> reply) mutable {
                    promise.set_value(std::move(reply));
                  });
  return future;
}

Result<uint64_t> count_inodes(MountState& mount, size_t shard_count) {
  if (const auto count = mount.inode_count.find_count()) return *count;
  const TimePoint query_time = Clock::now();
  std::vector<std::future<Result<pb::PolicyUsage>>> replies(shard_count);
  for (ShardId shard = 0; shard < shard_count; ++shard) {
    replies[shard] = start_query(mount.meta, op::kCountInodes, shard, {});
  }
  uint64_t count = 0;
  for (auto& reply : replies) count += TRY(reply.get()).inodes();
  mount.inode_count.store_count(count, query_time);
  return count;
}

/// A cached policy may be outdated, so it serves only if `reply` has none.
PolicyId choose_policy(MountState& mount, InodeId inode, const Result<pb::GetInodesReply>& reply) {
  if (reply && !reply->inodes().empty()) return reply->inodes(0).policy();
  const auto cached = mount.names.get_cache().find_inode(inode);
  return cached ? cached->record->policy() : kDefaultPolicy;
}

/// `df` prints the size less the free space as used, so the size includes nothing else.
void set_block_counts(const pb::Policy& policy, const ClusterView& cluster, struct statvfs& usage) {
  const uint64_t used_bytes =
      get_logical_bytes(policy, get_tier_capacity(cluster, policy.tier()).used_bytes);
  usage.f_bavail = get_placeable_bytes(policy, cluster, SpaceClass::kUser) / kBlockSize;
  usage.f_bfree = get_placeable_bytes(policy, cluster, std::nullopt) / kBlockSize;
  usage.f_blocks = usage.f_bfree + used_bytes / kBlockSize;
}

/// Shows the project's quotas in place of the tier's counts. Of its total quota and that of the
/// inode's tier, the one with less free space counts.
Status apply_project_quota(client::MetaClient& meta, const pb::Inode& inode,
                           const ClusterView& cluster, struct statvfs& space) {
  pb::Quota quota_request;
  quota_request.set_subject(make_project_subject(inode.project()));
  const pb::QuotaLimits limits =
      TRY(start_query(meta, op::kGetQuota, kRootShard, quota_request).get()).limits();
  if (limits.ByteSizeLong() == 0) return {};
  pb::GetUsageRequest request;
  request.add_subjects(quota_request.subject());
  std::vector<std::future<Result<pb::GetUsageReply>>> replies(cluster.get_shard_count());
  for (ShardId shard = 0; shard < replies.size(); ++shard)
    replies[shard] = start_query(meta, op::kGetUsage, shard, request);
  pb::Usage usage;
  for (auto& future : replies) {
    const pb::GetUsageReply reply = TRY(future.get());
    add_shard_usage(usage, reply.usages(0));
  }
  const pb::PolicyUsage total = sum_usage(usage);
  if (limits.has_inodes()) {
    space.f_ffree = limits.inodes() - std::min(limits.inodes(), total.inodes());
    space.f_files = space.f_ffree + total.inodes();
  }
  uint64_t lowest_free_bytes = UINT64_MAX;
  const uint64_t available_block_count = space.f_bavail;
  const auto apply_limit = [&](uint64_t limit, uint64_t used_bytes) {
    const uint64_t free_bytes = limit - std::min(limit, used_bytes);
    if (free_bytes > lowest_free_bytes) return;
    lowest_free_bytes = free_bytes;
    space.f_blocks = std::max(limit, used_bytes) / kBlockSize;
    space.f_bfree = free_bytes / kBlockSize;
    space.f_bavail = std::min(space.f_bfree, available_block_count);
  };
  if (limits.has_bytes()) apply_limit(limits.bytes(), total.bytes());
  const pb::Policy* policy = cluster.find_policy(inode.policy());
  for (const pb::TierLimit& limit : limits.tiers()) {
    if (policy != nullptr && policy->tier() == limit.tier())
      apply_limit(limit.bytes(), sum_tier_bytes(usage, limit.tier(), cluster));
  }
  return {};
}

}  // namespace

Status handle_statfs(Request& request, fuse_ino_t inode) {
  client::MetaClient& meta = request.mount.meta;
  auto cluster = meta.get_cluster();
  pb::GetInodesRequest inode_request;
  inode_request.add_inodes(inode);
  auto inode_reply = start_query(meta, op::kGetInodes, get_shard(inode), inode_request);

  struct statvfs usage{};
  usage.f_bsize = usage.f_frsize = kBlockSize;
  usage.f_namemax = client::NamespaceClient::kMaxNameLength;
  // Counts of 0 mean that they are unknown.
  if (const auto inode_count = count_inodes(request.mount, cluster->get_shard_count())) {
    usage.f_ffree = uint64_t{1} << kShardShift;
    usage.f_files = usage.f_ffree + *inode_count;
  }
  const Result<pb::GetInodesReply> records = inode_reply.get();
  const PolicyId policy_id = choose_policy(request.mount, inode, records);
  if (cluster->find_policy(policy_id) == nullptr)
    cluster = meta.refresh_cluster(kQueryTimeout).value_or(cluster);
  if (const pb::Policy* policy = cluster->find_policy(policy_id))
    set_block_counts(*policy, *cluster, usage);
  // While a shard does not answer, the tier's counts stay, so that `df` does not hang.
  if (records && !records->inodes().empty() && records->inodes(0).project() != 0)
    std::ignore = apply_project_quota(meta, records->inodes(0), *cluster, usage);
  fuse_reply_statfs(request.prepare_reply(), &usage);
  return {};
}

}  // namespace exnode::mount
