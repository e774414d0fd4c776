#include "mount/statfs.h"

#include <sys/statvfs.h>

#include <future>

#include "client/operations/namespace.h"
#include "client/operations/quota.h"
#include "exnode/capacity.h"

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
  const PolicyId policy_id = choose_policy(request.mount, inode, inode_reply.get());
  if (cluster->find_policy(policy_id) == nullptr)
    cluster = meta.refresh_cluster(kQueryTimeout).value_or(cluster);
  if (const pb::Policy* policy = cluster->find_policy(policy_id))
    set_block_counts(*policy, *cluster, usage);
  fuse_reply_statfs(request.prepare_reply(), &usage);
  return {};
}

}  // namespace exnode::mount
