#include "meta/layout/renewal_service.h"

#include "client/operations/layout.h"
#include "exnode/allocation_digest.h"
#include "meta/layout/allocation_table.h"

namespace exnode::meta {
namespace {

constexpr size_t kMaxRecentReleases = 16384;

}  // namespace

void RenewalService::handle_event(const std::any& event) {
  for (const auto& [depot, allocation] :
       std::any_cast<const AllocationsReleased&>(event).allocations) {
    std::vector<AllocationId>& releases = recent_releases_[depot];
    if (releases.size() < kMaxRecentReleases) releases.push_back(allocation);
  }
}

void RenewalService::renew_leases(const Caller& /*caller*/, pb::RenewLeasesRequest request,
                                  ReplyCallback<pb::RenewLeasesReply> callback) {
  if (const Status status = validate_request(request); !status) {
    return callback(std::unexpected(status.error()));
  }
  const auto snapshot = context_.get_snapshot();
  const ShardId shard = context_.get_shard_id();
  pb::RenewLeasesReply reply;
  *reply.mutable_statuses() =
      check_allocations(*snapshot, shard, request.depot(),
                        {request.unconfirmed().data(), size_t(request.unconfirmed_size())});
  add_recent_releases(request.depot(), reply);
  reply.set_time_ns(context_.get_wall_time_ns());
  reply.set_root_digest(get_root_digest(*snapshot, shard, request.depot()));
  for (const pb::Bucket& bucket : request.buckets()) {
    *reply.add_buckets() = read_bucket(*snapshot, request.depot(), bucket);
  }
  callback(std::move(reply));
}

Status RenewalService::validate_request(const pb::RenewLeasesRequest& request) const {
  const auto cluster = context_.get_cluster();
  if (request.cluster_id() != cluster->get_map().cluster_id() ||
      cluster->find_depot(request.depot()) == nullptr) {
    return make_error(ErrorCode::kPermissionDenied,
                      "depot {} of cluster {:x} is not in this node's map of cluster {:x}",
                      request.depot(), request.cluster_id(), cluster->get_map().cluster_id());
  }
  if (request.unconfirmed_size() > op::kMaxRenewalAllocations ||
      request.buckets_size() > op::kMaxRenewalBuckets) {
    return make_error(ErrorCode::kInvalidArgument,
                      "a renewal has {} allocations and {} buckets, but the limits are {} and {}",
                      request.unconfirmed_size(), request.buckets_size(),
                      op::kMaxRenewalAllocations, op::kMaxRenewalBuckets);
  }
  for (const pb::Bucket& bucket : request.buckets()) {
    if (bucket.level() > kLeafLevel ||
        bucket.start() != get_bucket_start(bucket.level(), bucket.start())) {
      return make_error(ErrorCode::kInvalidArgument, "no bucket of level {} starts at {:x}",
                        bucket.level(), bucket.start());
    }
  }
  return {};
}

void RenewalService::add_recent_releases(DepotId depot, pb::RenewLeasesReply& reply) {
  const auto entry = recent_releases_.find(depot);
  if (entry == recent_releases_.end()) return;
  std::vector<AllocationId>& releases = entry->second;
  const auto first =
      releases.end() - std::min<ptrdiff_t>(std::ssize(releases), op::kMaxRenewalAllocations);
  reply.mutable_statuses()->mutable_released()->Add(first, releases.end());
  releases.erase(first, releases.end());
  reply.set_has_more_releases(!releases.empty());
  if (releases.empty()) recent_releases_.erase(entry);
}

}  // namespace exnode::meta
