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

/// A command event: a queue of GarbageService has a new entry.
struct GarbageQueued {};

/// Returns whether no segment names the allocation, and only a hold keeps it (release_holds.h).
inline bool is_held(const pb::AllocationRecord& record) { return record.segment() == 0; }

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

/// Records that a held allocation is damaged or missing, until its release.
void mark_held_allocation_damaged(CommandContext& context, DepotId depot, AllocationId allocation);
/// Visits those allocations from `start` of `start_depot` on, until `visitor` returns false.
void scan_damaged_held_allocations(const Reader& store, DepotId start_depot, AllocationId start,
                                   absl::FunctionRef<bool(DepotId, AllocationId)> visitor);
bool has_damaged_held_allocation(const Reader& store);

/// Classifies `allocations` of `depot`. A release that any snapshot states is permanent (I6), as a
/// record is created only together with its ID.
pb::AllocationStatuses check_allocations(const Reader& store, ShardId shard, DepotId depot,
                                         std::span<const AllocationId> allocations);

uint64_t get_root_digest(const Reader& store, ShardId shard, DepotId depot);

pb::RenewLeasesReply::BucketContent read_bucket(const Reader& store, DepotId depot,
                                                const pb::Bucket& bucket);

/// Changes allocation records within a command, and writes each changed digest once. It is the only
/// code that releases an allocation.
class AllocationEditor {
 public:
  explicit AllocationEditor(CommandContext& context) : context_(context) {}

  void open(const pb::Fragment& fragment, SegmentId segment, bool is_replacement);
  /// Records the final length of an open allocation; a length of 0 drops it.
  void close(const pb::Fragment& fragment, SegmentId segment, uint64_t length);
  /// Records that `segment` now names an allocation that was closed at `length`.
  void reassign(const pb::Fragment& fragment, SegmentId segment, uint64_t length);
  /// Records that no segment will name the closed allocation of fragment `index` of `record`.
  /// flush() releases it, or queues it if a hold covers it.
  void drop(const pb::SegmentRecord& record, uint32_t index);
  /// As drop(), for a cached copy. No restore needs it, so no hold covers it.
  void discard(const pb::Fragment& fragment, uint64_t length) {
    if (length != 0) release({fragment.depot(), fragment.allocation(), length});
  }
  /// Releases one entry of that queue, which no hold may cover, and returns its allocation count.
  size_t release_held(uint64_t log_index, AllocationId first_allocation);
  void flush();

 private:
  struct Dropped {
    DepotId depot;
    AllocationId allocation;
    uint64_t length;
    SegmentId former_segment = 0;
    uint32_t parity_count = 0;
    bool is_damaged = false;
  };

  void hold_dropped_allocations();
  void release(const Dropped& dropped);
  void add_to_digests(DepotId depot, AllocationId allocation, uint64_t delta);

  CommandContext& context_;
  /// By (depot, level, bucket start).
  absl::btree_map<std::tuple<DepotId, uint32_t, AllocationId>, uint64_t> digest_deltas_;
  absl::btree_map<DepotId, uint64_t> held_byte_deltas_;
  std::vector<Dropped> dropped_;
  AllocationsReleased released_;
  std::optional<pb::Lineage> lineage_;  ///< Loaded by the first close().
};

}  // namespace exnode::meta
