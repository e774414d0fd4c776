#include "depot/renewal_state.h"

#include <absl/container/flat_hash_set.h>

#include "common/background_thread.h"
#include "exnode/allocation_digest.h"
#include "exnode/lineage_position.h"
#include "protocol/operations/layout.h"

namespace exnode::depot {
namespace {

constexpr size_t kListingPageSize = 4096;

void visit_allocations(const AllocationStore& store, ShardId shard,
                       absl::FunctionRef<void(const AllocationInfo&)> visitor) {
  for (AllocationId start = make_id(shard, 0);;) {
    const auto page = store.list_allocations(shard, start, kListingPageSize);
    for (const AllocationInfo& info : page) visitor(info);
    if (page.size() < kListingPageSize) return;
    start = page.back().id + 1;
  }
}

}  // namespace

ShardLeases::ShardLeases(AllocationStore& store, uint64_t cluster_id, DepotId depot, ShardId shard)
    : store_(store), cluster_id_(cluster_id), depot_(depot), shard_(shard) {
  visit_allocations(store, shard, [&](const AllocationInfo& info) {
    if (info.is_damaged) {
      unconfirmed_.insert(info.id);
    } else {
      add_confirmed(info.id, info.length);
    }
  });
}

void ShardLeases::mark_changed(AllocationId allocation) {
  remove_confirmed(allocation);
  unconfirmed_.insert(allocation);
}

pb::RenewLeasesRequest ShardLeases::start_round() {
  pending_allocations_.assign(unconfirmed_.begin(), unconfirmed_.end());
  pending_buckets_.clear();
  has_compared_root_ = false;
  return make_request();
}

Result<std::optional<pb::RenewLeasesRequest>> ShardLeases::handle_reply(
    const pb::RenewLeasesRequest& request, const pb::RenewLeasesReply& reply) {
  if (reply.buckets_size() != request.buckets_size()) {
    return make_error(ErrorCode::kCorrupt, "a renewal reply has {} buckets, expected {}",
                      reply.buckets_size(), request.buckets_size());
  }
  update_position(reply);
  if (!is_rolled_back_) {
    for (const pb::LineagePosition& position : request.writer_positions()) {
      store_.get_writer_positions().remove_position(shard_, position);
    }
  }
  TRY(apply_statuses(reply.statuses()));
  for (int index = 0; index < request.buckets_size(); ++index) {
    const pb::Bucket& bucket = request.buckets(index);
    if (bucket.level() == kLeafLevel) {
      compare_leaf(bucket.start(), reply.buckets(index));
    } else {
      compare_children(bucket, reply.buckets(index));
    }
  }
  const bool has_more_statuses = !pending_allocations_.empty() || reply.has_more_releases();
  if (!has_more_statuses && !std::exchange(has_compared_root_, true)) {
    const BucketKey root{kRootLevel, make_id(shard_, 0)};
    if (get_digest(root) != reply.root_digest()) pending_buckets_.push_back(root);
  }
  if (!has_more_statuses && pending_buckets_.empty()) return std::nullopt;
  return make_request();
}

std::optional<pb::ReportDamageRequest> ShardLeases::make_damage_report() const {
  if (unreported_damage_.empty()) return std::nullopt;
  pb::ReportDamageRequest report;
  report.set_depot(depot_);
  for (const AllocationId allocation : unreported_damage_) {
    report.add_allocations(allocation);
    if (store_.find_allocation(allocation)) report.add_stored_allocations(allocation);
    if (report.allocations_size() == op::kMaxDamageReportSize) break;
  }
  return report;
}

void ShardLeases::acknowledge_damage_report(const pb::ReportDamageRequest& report) {
  for (const AllocationId allocation : report.allocations()) unreported_damage_.erase(allocation);
}

pb::RenewLeasesRequest ShardLeases::make_request() {
  pb::RenewLeasesRequest request;
  request.set_cluster_id(cluster_id_);
  request.set_depot(depot_);
  *request.mutable_seen_position() = position_;
  for (pb::LineagePosition& position : store_.get_writer_positions().list_positions(shard_)) {
    *request.add_writer_positions() = std::move(position);
  }
  request.set_highest_allocation(std::max({confirmed_.empty() ? 0 : confirmed_.rbegin()->first,
                                           unconfirmed_.empty() ? 0 : *unconfirmed_.rbegin(),
                                           withheld_.empty() ? 0 : *withheld_.rbegin()}));
  while (!pending_allocations_.empty() && request.unconfirmed_size() < op::kMaxRenewalAllocations) {
    request.add_unconfirmed(pending_allocations_.back());
    request.add_unconfirmed_lengths(
        store_.find_allocation(pending_allocations_.back()).value_or(AllocationInfo()).length);
    pending_allocations_.pop_back();
  }
  // Depth first, and only once the allocations are drained, which bounds both lists.
  while (pending_allocations_.empty() && !pending_buckets_.empty() &&
         request.buckets_size() < op::kMaxRenewalBuckets) {
    pb::Bucket& bucket = *request.add_buckets();
    bucket.set_level(pending_buckets_.back().first);
    bucket.set_start(pending_buckets_.back().second);
    pending_buckets_.pop_back();
  }
  return request;
}

bool ShardLeases::indicates_rollback(const pb::RenewLeasesReply& reply) const {
  // A program that sends no position cannot open metadata that has an epoch.
  return reply.is_rolled_back() ||
         (!reply.has_position() &&
          (position_.epoch_first_id() != 0 || position_.epoch_nonce() == kUnloggedRollbackNonce));
}

void ShardLeases::update_position(const pb::RenewLeasesReply& reply) {
  is_rolled_back_ = indicates_rollback(reply);
  if (is_rolled_back_) {
    if (reply.position().epoch_first_id() == 0 && position_.epoch_first_id() == 0) {
      position_.set_epoch_nonce(kUnloggedRollbackNonce);
    }
    return;
  }
  advance_position(position_, reply.position());
  for (const AllocationId allocation : std::exchange(withheld_, {})) {
    mark_changed(allocation);
    pending_allocations_.push_back(allocation);
  }
}

void ShardLeases::withhold_allocations(
    const google::protobuf::RepeatedField<AllocationId>& allocations) {
  for (const AllocationId allocation : allocations) {
    remove_confirmed(allocation);
    unconfirmed_.erase(allocation);
    withheld_.insert(allocation);
  }
}

Status ShardLeases::apply_statuses(const pb::AllocationStatuses& statuses) {
  for (const pb::ExpectedAllocation& expected : statuses.confirmed()) confirm_allocation(expected);
  unknown_.insert(statuses.unknown().begin(), statuses.unknown().end());
  for (const AllocationId allocation : statuses.open()) {
    unknown_.erase(allocation);
    const auto info = store_.find_allocation(allocation);
    if (info && info->is_damaged) unreported_damage_.insert(allocation);
  }
  withhold_allocations(statuses.withheld());
  if (is_rolled_back_) {
    withhold_allocations(statuses.unknown());
    withhold_allocations(statuses.released());
    return {};
  }
  if (statuses.released().empty()) return {};
  // They stay unconfirmed if the deletion fails, so the next round asks again.
  for (const AllocationId allocation : statuses.released()) mark_changed(allocation);
  set_background_thread(true);
  const Status status =
      store_.release_allocations({statuses.released().data(), size_t(statuses.released_size())});
  set_background_thread(false);
  TRY(status);
  for (const AllocationId allocation : statuses.released()) {
    unconfirmed_.erase(allocation);
    unknown_.erase(allocation);
    unreported_damage_.erase(allocation);
  }
  return {};
}

void ShardLeases::compare_leaf(AllocationId start,
                               const pb::RenewLeasesReply::BucketContent& content) {
  absl::flat_hash_set<AllocationId> listed;
  for (const pb::ExpectedAllocation& expected : content.allocations()) {
    const auto entry = confirmed_.find(expected.allocation());
    // The request by ID also tells the shard of the uncommitted bytes.
    if (entry != confirmed_.end() && entry->second > expected.length()) continue;
    listed.insert(expected.allocation());
    if (entry == confirmed_.end() || entry->second != expected.length()) {
      confirm_allocation(expected);
    }
  }
  // Absence from the list frees nothing (I6): the next request asks about each by its ID.
  std::vector<AllocationId> unlisted;
  for (auto entry = confirmed_.lower_bound(start);
       entry != confirmed_.end() && get_bucket_start(kLeafLevel, entry->first) == start; ++entry) {
    if (!listed.contains(entry->first)) unlisted.push_back(entry->first);
  }
  for (const AllocationId allocation : unlisted) {
    mark_changed(allocation);
    pending_allocations_.push_back(allocation);
  }
}

void ShardLeases::compare_children(const pb::Bucket& bucket,
                                   const pb::RenewLeasesReply::BucketContent& content) {
  const uint32_t child_level = bucket.level() + 1;
  absl::btree_map<AllocationId, uint64_t> differences;
  const int child_count = std::min(content.child_starts_size(), content.child_digests_size());
  for (int index = 0; index < child_count; ++index) {
    differences[content.child_starts(index)] = content.child_digests(index);
  }
  for (auto entry = digests_.lower_bound({child_level, bucket.start()});
       entry != digests_.end() && entry->first.first == child_level &&
       get_bucket_start(bucket.level(), entry->first.second) == bucket.start();
       ++entry) {
    differences[entry->first.second] -= entry->second;
  }
  for (const auto& [start, difference] : differences) {
    if (difference != 0) pending_buckets_.emplace_back(child_level, start);
  }
}

void ShardLeases::confirm_allocation(const pb::ExpectedAllocation& expected) {
  // The bytes were here before the shard recorded their length (I2), and this lookup follows the
  // shard's reply, so a shortfall is no race with a writer.
  const AllocationId allocation = expected.allocation();
  const auto info = store_.find_allocation(allocation);
  if (!info || info->length < expected.length() || info->is_damaged) {
    unreported_damage_.insert(allocation);
  } else if (!is_rolled_back_) {
    store_.remove_tail(allocation);
  }
  unconfirmed_.erase(allocation);
  unknown_.erase(allocation);
  remove_confirmed(allocation);
  add_confirmed(allocation, expected.length());
}

void ShardLeases::add_confirmed(AllocationId allocation, uint64_t length) {
  confirmed_.emplace_hint(confirmed_.end(), allocation, length);
  add_to_digests(allocation, hash_allocation(allocation, length));
}

void ShardLeases::remove_confirmed(AllocationId allocation) {
  const auto entry = confirmed_.find(allocation);
  if (entry == confirmed_.end()) return;
  add_to_digests(allocation, -hash_allocation(allocation, entry->second));
  confirmed_.erase(entry);
}

void ShardLeases::add_to_digests(AllocationId allocation, uint64_t delta) {
  for (uint32_t level = kRootLevel; level <= kLeafLevel; ++level) {
    const BucketKey bucket{level, get_bucket_start(level, allocation)};
    const uint64_t digest = digests_[bucket] += delta;
    if (digest == 0) digests_.erase(bucket);
  }
}

uint64_t ShardLeases::get_digest(const BucketKey& bucket) const {
  const auto entry = digests_.find(bucket);
  return entry == digests_.end() ? 0 : entry->second;
}

LeaseTable::LeaseTable(AllocationStore& store, uint64_t cluster_id, DepotId depot)
    : store_(store), cluster_id_(cluster_id), depot_(depot) {
  for (const ShardId shard : store.list_shards()) get_leases(shard);
}

void LeaseTable::collect_changes() {
  for (const AllocationInfo& info : store_.take_changed_allocations()) {
    get_leases(get_shard(info.id)).mark_changed(info.id);
  }
}

ShardLeases& LeaseTable::get_leases(ShardId shard) {
  return shards_.try_emplace(shard, store_, cluster_id_, depot_, shard).first->second;
}

size_t LeaseTable::count_unknown_allocations(uint32_t shard_count) const {
  size_t count = 0;
  for (const auto& [shard, leases] : shards_) {
    count += shard < shard_count ? leases.get_unknown_count() : leases.get_allocation_count();
  }
  return count;
}

}  // namespace exnode::depot
