#pragma once

#include <absl/container/btree_map.h>

#include <span>
#include <tuple>
#include <vector>

#include "meta/context.h"
#include "proto/layout_records.pb.h"
#include "proto/renewal.pb.h"

namespace exnode::meta {

/// A command event: these allocations, which depots may hold as confirmed, are released.
struct AllocationsReleased {
  std::vector<std::pair<DepotId, AllocationId>> allocations;
};

/// Returns the ID of the next reservation. Every lower ID of `shard` was issued or skipped.
ReservationId get_high_water_mark(const Reader& store, ShardId shard);
/// Skips the IDs below `sequence`, a multiple of kMaxFragmentCount without the shard's bits.
void raise_high_water_mark(Transaction& store, uint64_t sequence);

/// Issues a reservation ID. The same command must open all of its allocations.
ReservationId issue_reservation_id(CommandContext& context);

std::optional<pb::AllocationRecord> find_allocation(const Reader& store, DepotId depot,
                                                    AllocationId allocation);

/// Visits the unreleased allocations of `depot` from `start` on, until `visitor` returns false.
void scan_allocations(const Reader& store, DepotId depot, AllocationId start,
                      absl::FunctionRef<bool(AllocationId, const pb::AllocationRecord&)> visitor);

/// Classifies `allocations` of `depot`. A release that any snapshot states is permanent (I6), as a
/// record is created only together with its ID.
pb::AllocationStatuses check_allocations(const Reader& store, ShardId shard, DepotId depot,
                                         std::span<const AllocationId> allocations);

uint64_t get_root_digest(const Reader& store, ShardId shard, DepotId depot);

pb::RenewLeasesReply::BucketContent read_bucket(const Reader& store, DepotId depot,
                                                const pb::Bucket& bucket);

/// Changes allocation records within a command, and writes each changed digest once.
class AllocationEditor {
 public:
  explicit AllocationEditor(CommandContext& context) : context_(context) {}

  void open(const pb::Fragment& fragment, SegmentId segment, bool is_replacement);
  /// Records the final length of an open allocation; a length of 0 releases it.
  void close(const pb::Fragment& fragment, SegmentId segment, uint64_t length);
  /// Releases an allocation that was closed at `length`.
  void release(const pb::Fragment& fragment, uint64_t length);
  void flush();

 private:
  void add_to_digests(const pb::Fragment& fragment, uint64_t delta);

  CommandContext& context_;
  /// By (depot, level, bucket start).
  absl::btree_map<std::tuple<DepotId, uint32_t, AllocationId>, uint64_t> digest_deltas_;
  AllocationsReleased released_;
  std::optional<pb::Lineage> lineage_;  ///< Loaded by the first close().
};

}  // namespace exnode::meta
