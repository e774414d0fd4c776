#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <map>
#include <optional>
#include <vector>

#include "depot/allocation_store.h"
#include "proto/layout.pb.h"
#include "proto/renewal.pb.h"

namespace exnode::depot {

/// The depot's side of lease renewal with one shard, without network, clock or threads. A round is
/// a sequence of requests: first the unconfirmed allocations, then, if the root digests differ, the
/// differing buckets. Replies may be arbitrarily stale, as every statement in one is either
/// permanent or only leads to another question.
class ShardLeases {
 public:
  /// Presumes that the stored allocations are confirmed; the digests expose the exceptions.
  ShardLeases(AllocationStore& store, uint64_t cluster_id, DepotId depot, ShardId shard);

  /// Records that `allocation` was created, grew or became damaged.
  void mark_changed(AllocationId allocation);

  /// The latest state of the shard that this depot has seen, unless the shard was rolled back.
  const pb::LineagePosition& get_position() const { return position_; }
  void set_position(const pb::LineagePosition& position) { position_ = position; }
  /// Returns whether the last reply came from metadata that was rolled back.
  bool is_rolled_back() const { return is_rolled_back_; }
  /// Returns whether handle_reply would find that of `reply`, and so delete nothing.
  bool indicates_rollback(const pb::RenewLeasesReply& reply) const;

  /// Abandons any round in progress and returns the first request of a new one.
  pb::RenewLeasesRequest start_round();
  /// Deletes what `reply` releases. Returns the round's next request, or nothing at its end.
  Result<std::optional<pb::RenewLeasesRequest>> handle_reply(const pb::RenewLeasesRequest& request,
                                                             const pb::RenewLeasesReply& reply);

  /// Returns the next report of missing, short or damaged allocations until it is acknowledged.
  std::optional<pb::ReportDamageRequest> make_damage_report() const;
  void acknowledge_damage_report(const pb::ReportDamageRequest& report);

  /// Returns how many allocations the shard has never issued. They are kept.
  size_t get_unknown_count() const { return unknown_.size(); }
  size_t get_allocation_count() const { return confirmed_.size() + unconfirmed_.size(); }

 private:
  using BucketKey = std::pair<uint32_t, AllocationId>;  ///< (level, start).

  pb::RenewLeasesRequest make_request();
  void update_position(const pb::RenewLeasesReply& reply);
  Status apply_statuses(const pb::AllocationStatuses& statuses);
  void withhold_allocations(const google::protobuf::RepeatedField<AllocationId>& allocations);
  void compare_leaf(AllocationId start, const pb::RenewLeasesReply::BucketContent& content);
  void compare_children(const pb::Bucket& bucket,
                        const pb::RenewLeasesReply::BucketContent& content);
  void confirm_allocation(const pb::ExpectedAllocation& expected);
  void add_confirmed(AllocationId allocation, uint64_t length);
  void remove_confirmed(AllocationId allocation);
  void add_to_digests(AllocationId allocation, uint64_t delta);
  uint64_t get_digest(const BucketKey& bucket) const;

  AllocationStore& store_;
  uint64_t cluster_id_;
  DepotId depot_;
  ShardId shard_;
  pb::LineagePosition position_;
  bool is_rolled_back_ = false;

  /// The lengths that the shard expects. Includes missing allocations, so that the digests agree
  /// while those await repair.
  absl::btree_map<AllocationId, uint64_t> confirmed_;
  absl::btree_map<BucketKey, uint64_t> digests_;  ///< Of `confirmed_`; absent if 0.
  absl::btree_set<AllocationId> unconfirmed_;
  absl::btree_set<AllocationId> unknown_;
  absl::btree_set<AllocationId> withheld_;  ///< Not asked about until the rollback has ended.
  absl::btree_set<AllocationId> unreported_damage_;

  // The round in progress.
  std::vector<AllocationId> pending_allocations_;
  std::vector<BucketKey> pending_buckets_;
  bool has_compared_root_ = false;
};

/// The leases of all of one depot's allocations.
class LeaseTable {
 public:
  LeaseTable(AllocationStore& store, uint64_t cluster_id, DepotId depot);

  /// Takes the store's changes. Call it before starting a round.
  void collect_changes();
  /// The reference stays valid.
  ShardLeases& get_leases(ShardId shard);
  /// Counts the allocations that no shard of the first `shard_count` has issued.
  size_t count_unknown_allocations(uint32_t shard_count) const;

 private:
  AllocationStore& store_;
  uint64_t cluster_id_;
  DepotId depot_;
  std::map<ShardId, ShardLeases> shards_;
};

}  // namespace exnode::depot
