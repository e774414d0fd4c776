#include "meta/layout/allocation_table.h"

#include <google/protobuf/wrappers.pb.h>

#include "exnode/allocation_digest.h"
#include "meta/layout/keys.h"
#include "meta/layout/lineage.h"

namespace exnode::meta {
namespace {

using NumberRecord = google::protobuf::UInt64Value;

uint64_t load_number(const Reader& store, const Key& key) {
  const auto record = store.load<NumberRecord>(key);
  return record ? record->value() : 0;
}

void store_number(Transaction& store, const Key& key, uint64_t number) {
  if (number == 0) return store.erase(key);
  NumberRecord record;
  record.set_value(number);
  store.store(key, record);
}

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
  if (length == 0) return context_.store.erase(make_allocation_key(fragment));
  pb::AllocationRecord record;
  record.set_segment(segment);
  record.set_length(length);
  context_.store.store(make_allocation_key(fragment), record);
  add_to_digests(fragment, hash_allocation(fragment.allocation(), length));
}

void AllocationEditor::release(const pb::Fragment& fragment, uint64_t length) {
  if (length == 0) return;
  context_.store.erase(make_allocation_key(fragment));
  add_to_digests(fragment, -hash_allocation(fragment.allocation(), length));
  released_.allocations.emplace_back(fragment.depot(), fragment.allocation());
}

void AllocationEditor::flush() {
  for (const auto& [bucket, delta] : digest_deltas_) {
    const auto [depot, level, start] = bucket;
    const Key key = make_layout_key(LayoutTable::kDigests, depot, level, start);
    store_number(context_.store, key, load_number(context_.store, key) + delta);
  }
  if (!released_.allocations.empty()) context_.events.emplace_back(std::move(released_));
}

void AllocationEditor::add_to_digests(const pb::Fragment& fragment, uint64_t delta) {
  for (uint32_t level = kRootLevel; level <= kLeafLevel; ++level) {
    digest_deltas_[{fragment.depot(), level, get_bucket_start(level, fragment.allocation())}] +=
        delta;
  }
}

}  // namespace exnode::meta
