#include "meta/layout/allocation_table.h"

#include "exnode/allocation_digest.h"
#include "exnode/segment_geometry.h"
#include "meta/layout/keys.h"
#include "meta/layout/lineage.h"
#include "meta/layout/number_record.h"
#include "meta/layout/release_holds.h"
#include "protocol/operations/backup.h"

namespace exnode::meta {
namespace {

constexpr size_t kHeldAllocationsPerRecord = 256;

Key make_allocation_key(const pb::Fragment& fragment) {
  return make_layout_key(LayoutTable::kAllocations, fragment.depot(), fragment.allocation());
}

void add_expected(google::protobuf::RepeatedPtrField<pb::ExpectedAllocation>& list,
                  AllocationId allocation, uint64_t length) {
  pb::ExpectedAllocation& expected = *list.Add();
  expected.set_allocation(allocation);
  expected.set_length(length);
}

}  // namespace

ReservationId get_high_water_mark(const Reader& store, ShardId shard) {
  const uint64_t count = load_number(store, make_layout_key(LayoutTable::kReservationCount));
  return make_id(shard, (count + 1) * kMaxFragmentCount);
}

void raise_high_water_mark(Transaction& store, uint64_t sequence) {
  store_number(store, make_layout_key(LayoutTable::kReservationCount),
               sequence / kMaxFragmentCount - 1);
}

ReservationId issue_reservation_id(CommandContext& context) {
  const Key key = make_layout_key(LayoutTable::kReservationCount);
  const uint64_t epoch_start = context.index >> kEpochIndexShift << kEpochIndexShift;
  const uint64_t count =
      std::max(load_number(context.store, key), epoch_start / kMaxFragmentCount) + 1;
  store_number(context.store, key, count);
  return make_id(context.shard, count * kMaxFragmentCount);
}

std::optional<pb::AllocationRecord> find_allocation(const Reader& store, DepotId depot,
                                                    AllocationId allocation) {
  return store.load<pb::AllocationRecord>(
      make_layout_key(LayoutTable::kAllocations, depot, allocation));
}

void scan_allocations(const Reader& store, DepotId depot, AllocationId start,
                      absl::FunctionRef<bool(AllocationId, const pb::AllocationRecord&)> visitor) {
  store.scan(make_layout_key(LayoutTable::kAllocations, depot),
             make_layout_key(LayoutTable::kAllocations, depot, start),
             [&](std::string_view key, std::string_view value) {
               return visitor(get_key_number(key, 1), parse_record<pb::AllocationRecord>(value));
             });
}

void mark_held_allocation_damaged(CommandContext& context, DepotId depot, AllocationId allocation) {
  if (context.format_version >= op::kBackupMarkFormatVersion)
    context.store.put(make_layout_key(LayoutTable::kDamagedHeldAllocations, depot, allocation), {});
}

void scan_damaged_held_allocations(const Reader& store, DepotId start_depot, AllocationId start,
                                   absl::FunctionRef<bool(DepotId, AllocationId)> visitor) {
  store.scan(make_layout_key(LayoutTable::kDamagedHeldAllocations),
             make_layout_key(LayoutTable::kDamagedHeldAllocations, start_depot, start),
             [&](std::string_view key, std::string_view) {
               return visitor(get_key_number(key, 0), get_key_number(key, 1));
             });
}

bool has_damaged_held_allocation(const Reader& store) {
  bool has_damage = false;
  scan_damaged_held_allocations(store, 0, 0, [&](DepotId, AllocationId) {
    has_damage = true;
    return false;
  });
  return has_damage;
}

pb::AllocationStatuses check_allocations(const Reader& store, ShardId shard, DepotId depot,
                                         std::span<const AllocationId> allocations) {
  pb::AllocationStatuses statuses;
  if (allocations.empty()) return statuses;
  const ReservationId high_water_mark = get_high_water_mark(store, shard);
  for (const AllocationId allocation : allocations) {
    if (allocation < make_id(shard, kMaxFragmentCount) || allocation >= high_water_mark) {
      statuses.add_unknown(allocation);
    } else if (const auto record = find_allocation(store, depot, allocation); !record) {
      is_skipped_allocation(store, allocation) ? statuses.add_unknown(allocation)
                                               : statuses.add_released(allocation);
    } else if (record->length() == 0) {
      statuses.add_open(allocation);
    } else {
      add_expected(*statuses.mutable_confirmed(), allocation, record->length());
    }
  }
  return statuses;
}

uint64_t get_root_digest(const Reader& store, ShardId shard, DepotId depot) {
  return load_number(store,
                     make_layout_key(LayoutTable::kDigests, depot, kRootLevel, make_id(shard, 0)));
}

pb::RenewLeasesReply::BucketContent read_bucket(const Reader& store, DepotId depot,
                                                const pb::Bucket& bucket) {
  pb::RenewLeasesReply::BucketContent content;
  const auto is_in_bucket = [&](AllocationId id) {
    return get_bucket_start(bucket.level(), id) == bucket.start();
  };
  if (bucket.level() == kLeafLevel) {
    scan_allocations(store, depot, bucket.start(),
                     [&](AllocationId allocation, const pb::AllocationRecord& record) {
                       if (!is_in_bucket(allocation)) return false;
                       if (record.length() > 0) {
                         add_expected(*content.mutable_allocations(), allocation, record.length());
                       }
                       return true;
                     });
    return content;
  }
  store.scan(make_layout_key(LayoutTable::kDigests, depot, bucket.level() + 1),
             make_layout_key(LayoutTable::kDigests, depot, bucket.level() + 1, bucket.start()),
             [&](std::string_view key, std::string_view value) {
               const AllocationId child_start = get_key_number(key, 2);
               if (!is_in_bucket(child_start)) return false;
               content.add_child_starts(child_start);
               content.add_child_digests(parse_record<NumberRecord>(value).value());
               return true;
             });
  return content;
}

void AllocationEditor::open(const pb::Fragment& fragment, SegmentId segment, bool is_replacement) {
  pb::AllocationRecord record;
  record.set_segment(segment);
  record.set_is_replacement(is_replacement);
  context_.store.store(make_allocation_key(fragment), record);
}

void AllocationEditor::close(const pb::Fragment& fragment, SegmentId segment, uint64_t length) {
  if (!lineage_) lineage_ = load_lineage(context_.store);
  record_recovered_length(context_.store, *lineage_, fragment.allocation(), length);
  if (length == 0) return dropped_.push_back({fragment.depot(), fragment.allocation(), 0});
  reassign(fragment, segment, length);
  add_to_digests(fragment.depot(), fragment.allocation(),
                 hash_allocation(fragment.allocation(), length));
}

void AllocationEditor::reassign(const pb::Fragment& fragment, SegmentId segment, uint64_t length) {
  if (length == 0) return;  // An empty fragment has no record.
  pb::AllocationRecord record;
  record.set_segment(segment);
  record.set_length(length);
  context_.store.store(make_allocation_key(fragment), record);
}

void AllocationEditor::drop(const pb::SegmentRecord& record, uint32_t index) {
  const pb::Segment& segment = record.segment();
  const pb::Fragment& fragment = segment.fragments(static_cast<int>(index));
  const uint64_t length = get_fragment_length(segment, index);
  if (length == 0) return;
  dropped_.push_back({fragment.depot(), fragment.allocation(), length,
                      record.former_segment() != 0 ? record.former_segment() : segment.id(),
                      segment.parity_count(), (record.damaged_fragments() >> index & 1) != 0});
}

size_t AllocationEditor::release_held(uint64_t log_index, AllocationId first_allocation) {
  const Key key = make_layout_key(LayoutTable::kHeldAllocations, log_index, first_allocation);
  const auto held = context_.store.load<pb::HeldAllocations>(key).value_or(pb::HeldAllocations());
  const bool has_damage = has_damaged_held_allocation(context_.store);
  for (const auto& entry : held.entries()) {
    if (has_damage) {
      context_.store.erase(
          make_layout_key(LayoutTable::kDamagedHeldAllocations, entry.depot(), entry.allocation()));
    }
    release({entry.depot(), entry.allocation(), entry.length()});
    held_byte_deltas_[entry.depot()] -= entry.length();
  }
  context_.store.erase(key);
  return held.entries_size();
}

void AllocationEditor::flush() {
  if (!dropped_.empty() && is_release_held(context_.store, context_.index)) {
    hold_dropped_allocations();
  } else {
    for (const Dropped& dropped : dropped_) release(dropped);
  }
  dropped_.clear();
  for (const auto& [depot, delta] : std::exchange(held_byte_deltas_, {})) {
    const Key key = make_layout_key(LayoutTable::kHeldBytes, depot);
    store_number(context_.store, key, load_number(context_.store, key) + delta);
  }
  for (const auto& [bucket, delta] : digest_deltas_) {
    const auto [depot, level, start] = bucket;
    const Key key = make_layout_key(LayoutTable::kDigests, depot, level, start);
    store_number(context_.store, key, load_number(context_.store, key) + delta);
  }
  if (!released_.allocations.empty()) context_.events.emplace_back(std::move(released_));
}

void AllocationEditor::hold_dropped_allocations() {
  for (std::span<const Dropped> remaining = dropped_; !remaining.empty();) {
    const auto group = remaining.first(std::min(remaining.size(), kHeldAllocationsPerRecord));
    remaining = remaining.subspan(group.size());
    pb::HeldAllocations held;
    for (const auto& [depot, allocation, length, segment, parity_count, is_damaged] : group) {
      pb::AllocationRecord record;
      record.set_length(length);
      if (context_.format_version >= op::kBackupMarkFormatVersion) {
        record.set_former_segment(segment);
        record.set_parity_count(parity_count);
      }
      if (is_damaged) mark_held_allocation_damaged(context_, depot, allocation);
      context_.store.store(make_layout_key(LayoutTable::kAllocations, depot, allocation), record);
      held_byte_deltas_[depot] += length;
      pb::HeldAllocations::Entry& entry = *held.add_entries();
      entry.set_depot(depot);
      entry.set_allocation(allocation);
      entry.set_length(length);
    }
    context_.store.store(
        make_layout_key(LayoutTable::kHeldAllocations, context_.index, group[0].allocation), held);
  }
  context_.events.emplace_back(GarbageQueued{});
}

void AllocationEditor::release(const Dropped& dropped) {
  const auto [depot, allocation, length] =
      std::tuple(dropped.depot, dropped.allocation, dropped.length);
  context_.store.erase(make_layout_key(LayoutTable::kAllocations, depot, allocation));
  if (length == 0) return;  // It is in no digest, and its depot asks about it in each renewal.
  add_to_digests(depot, allocation, -hash_allocation(allocation, length));
  released_.allocations.emplace_back(depot, allocation);
}

void AllocationEditor::add_to_digests(DepotId depot, AllocationId allocation, uint64_t delta) {
  for (uint32_t level = kRootLevel; level <= kLeafLevel; ++level) {
    digest_deltas_[{depot, level, get_bucket_start(level, allocation)}] += delta;
  }
}

}  // namespace exnode::meta
