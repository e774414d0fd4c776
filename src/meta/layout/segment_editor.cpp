#include "meta/layout/segment_editor.h"

#include <algorithm>

#include "exnode/cached_copies.h"
#include "exnode/segment_geometry.h"
#include "meta/layout/keys.h"
#include "meta/layout/number_record.h"
#include "meta/layout/segment_table.h"
#include "protocol/operations/backup.h"

namespace exnode::meta {
namespace {

/// Keeps the segment record, which each commit rewrites, small.
constexpr int kMaxRecentInodes = 32;
constexpr uint64_t kMaxSegmentLength = uint64_t{1} << 40;

uint32_t get_fragment_index(const pb::Fragment& fragment) {
  return fragment.allocation() % kMaxFragmentCount;
}

Status validate_progress(const pb::Segment& segment, const pb::SegmentProgress& progress) {
  if (progress.checksums_size() != segment.fragments_size() ||
      progress.length() > kMaxSegmentLength) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "progress of segment {:x} has length {} and {} checksums, expected at most {} "
        "and exactly {}",
        segment.id(), progress.length(), progress.checksums_size(), kMaxSegmentLength,
        segment.fragments_size());
  }
  const SegmentGeometry geometry = get_geometry(segment);
  if (progress.length() > segment.length() && !geometry.is_mirror() &&
      segment.length() % geometry.get_stripe_size() != 0) {
    return make_error(ErrorCode::kInvalidArgument,
                      "segment {:x} ends in a short stripe at length {} and cannot grow to {}",
                      segment.id(), segment.length(), progress.length());
  }
  return {};
}

/// Only from format version 5 can an open segment have damage, until its leader closes it.
bool accepts_commits(const pb::SegmentRecord* record) {
  return record != nullptr && record->is_open() && record->damaged_fragments() == 0;
}

void update_index(Transaction& store, const Key& key, bool was_member, bool is_member) {
  if (is_member && !was_member) store.put(key, {});
  if (was_member && !is_member) store.erase(key);
}

}  // namespace

std::unexpected<Error> make_closed_error(ReservationId reservation) {
  return make_error(ErrorCode::kReservationClosed, "reservation {:x} is not open", reservation);
}

const pb::SegmentRecord* SegmentEditor::find(SegmentId id) {
  const Entry* entry = find_entry(id);
  return entry == nullptr || entry->is_dropped ? nullptr : &entry->record;
}

void SegmentEditor::open_segment(pb::Segment& segment, SessionId session) {
  segment.set_id(issue_reservation_id(context_));
  AllocationId allocation = segment.id();
  for (pb::Fragment& fragment : *segment.mutable_fragments()) {
    fragment.set_allocation(allocation++);
    allocations_.open(fragment, segment.id(), false);
  }
  Entry& entry = entries_[segment.id()];
  *entry.record.mutable_segment() = segment;
  entry.record.set_is_open(true);
  entry.record.set_session(session);
  entry.is_changed = true;
  store_reservation(segment.id(), segment.id(), session);
}

Status SegmentEditor::apply_progress(const pb::SegmentProgress& progress) {
  const pb::SegmentRecord* record = find(progress.segment());
  if (!accepts_commits(record)) return make_closed_error(progress.segment());
  TRY(validate_progress(record->segment(), progress));
  if (progress.length() <= record->segment().length()) return {};
  pb::Segment& segment = *edit(progress.segment()).mutable_segment();
  segment.set_length(progress.length());
  for (int index = 0; index < segment.fragments_size(); ++index) {
    segment.mutable_fragments(index)->set_checksum(progress.checksums(index));
  }
  return {};
}

Status SegmentEditor::add_reference(const Extent& extent, InodeId inode) {
  const pb::SegmentRecord* found = find(extent.segment);
  if (!accepts_commits(found)) return make_closed_error(extent.segment);
  const uint64_t length = found->segment().length();
  if (extent.segment_offset > length || extent.length > length - extent.segment_offset) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} bytes at offset {} of segment {:x} exceed its durable length {}",
                      extent.length, extent.segment_offset, extent.segment, length);
  }
  duplicate_reference(extent, inode);
  return {};
}

void SegmentEditor::duplicate_reference(const Extent& extent, InodeId inode) {
  pb::SegmentRecord& record = edit(extent.segment);
  record.set_live_bytes(record.live_bytes() + extent.length);
  const auto& inodes = record.recent_inodes();
  const auto newest = inodes.end() - std::min(inodes.size(), kMaxRecentInodes);
  if (std::find(newest, inodes.end(), inode) == inodes.end()) record.add_recent_inodes(inode);
}

void SegmentEditor::remove_reference(const Extent& extent) {
  pb::SegmentRecord& record = edit(extent.segment);
  CHECK(record.live_bytes() >= extent.length);
  record.set_live_bytes(record.live_bytes() - extent.length);
}

void SegmentEditor::close_reservation(ReservationId reservation, uint64_t written_length) {
  const auto open_reservation = context_.store.load<pb::ReservationRecord>(
      make_layout_key(LayoutTable::kReservations, reservation));
  if (!open_reservation) return;
  pb::SegmentRecord& record = edit(open_reservation->segment());
  if (open_reservation->segment() != reservation) {
    const auto replacement = std::ranges::find(
        record.replacements(), reservation,
        [](const pb::Fragment& fragment) { return get_reservation(fragment.allocation()); });
    CHECK(replacement != record.replacements().end());
    cancel_replacement(record, get_fragment_index(*replacement));
    return;
  }
  erase_reservation(reservation);
  record.set_is_open(false);
  record.clear_session();
  const pb::Segment& segment = record.segment();
  for (int index = 0; index < segment.fragments_size(); ++index) {
    const uint64_t length = get_fragment_length(segment, index);
    allocations_.close(segment.fragments(index), reservation, length);
    // Closing drops a fragment without a committed byte, so no repair could clear its mark.
    if (length == 0)
      record.set_damaged_fragments(record.damaged_fragments() & ~(uint64_t{1} << index));
  }
  record.set_uncommitted_bytes(std::clamp(written_length, segment.length(), kMaxSegmentLength) -
                               segment.length());
  // No reader can know a segment that never had a byte, so it needs no grace period.
  if (segment.length() == 0) drop_segment(reservation);
}

void SegmentEditor::raise_written_length(SegmentId id, uint64_t written_length) {
  const pb::SegmentRecord* record = find(id);
  if (record == nullptr || record->is_open() || written_length <= get_written_length(*record))
    return;
  edit(id).set_uncommitted_bytes(std::min(written_length, kMaxSegmentLength) -
                                 record->segment().length());
}

pb::Fragment SegmentEditor::open_replacement(SegmentId id, uint32_t fragment_index, DepotId depot,
                                             SessionId session) {
  pb::SegmentRecord& record = edit(id);
  CHECK(!record.is_open());
  cancel_replacement(record, fragment_index);
  const ReservationId reservation = issue_reservation_id(context_);
  pb::Fragment& replacement = *record.add_replacements();
  replacement.set_depot(depot);
  replacement.set_allocation(reservation + fragment_index);
  replacement.set_checksum(record.segment().fragments(int(fragment_index)).checksum());
  record.set_placement_version(record.placement_version() + 1);
  allocations_.open(replacement, id, true);
  store_reservation(reservation, id, session);
  return replacement;
}

void SegmentEditor::install_replacement(SegmentId id, uint32_t fragment_index) {
  pb::SegmentRecord& record = edit(id);
  const auto replacement = take_replacement(record, fragment_index);
  CHECK(replacement);
  const uint64_t length = get_fragment_length(record.segment(), fragment_index);
  pb::Fragment& fragment = *record.mutable_segment()->mutable_fragments(int(fragment_index));
  allocations_.drop(record, fragment_index);
  fragment = *replacement;
  allocations_.close(fragment, id, length);
  record.set_damaged_fragments(record.damaged_fragments() & ~(uint64_t{1} << fragment_index));
}

void SegmentEditor::mark_damaged(SegmentId id, uint32_t fragment_index) {
  pb::SegmentRecord& record = edit(id);
  const uint64_t mask = record.damaged_fragments() | uint64_t{1} << fragment_index;
  if (mask != record.damaged_fragments()) context_.events.emplace_back(SegmentDamaged{id});
  record.set_damaged_fragments(mask);
}

void SegmentEditor::exchange_fragments(SegmentId id, SegmentId copy_id, uint64_t prepared_swap) {
  pb::SegmentRecord& record = edit(id);
  pb::SegmentRecord& copy = edit(copy_id);
  CHECK(!record.is_open() && copy.is_open() && copy.live_bytes() == 0);
  cancel_replacements(record);
  close_reservation(copy_id);
  record.mutable_segment()->Swap(copy.mutable_segment());
  record.mutable_segment()->set_id(id);
  copy.mutable_segment()->set_id(copy_id);
  for (const pb::Segment* segment : {&record.segment(), &copy.segment()}) {
    for (int index = 0; index < segment->fragments_size(); ++index) {
      allocations_.reassign(segment->fragments(index), segment->id(),
                            get_fragment_length(*segment, index));
    }
  }
  if (context_.format_version >= op::kBackupMarkFormatVersion) {
    copy.set_former_segment(id);
    copy.set_damaged_fragments(record.damaged_fragments());
  }
  record.clear_damaged_fragments();
  record.clear_uncommitted_bytes();
  record.set_placement_version(record.placement_version() + 1);
  record.set_last_swap(prepared_swap);
}

void SegmentEditor::discard_copies(SegmentId id) {
  pb::SegmentRecord& record = edit(id);
  CHECK(holds_copies(record.segment()) && !record.is_open());
  record.clear_live_bytes();
}

void SegmentEditor::drop_segment(SegmentId id) {
  const pb::SegmentRecord& record = edit(id);
  CHECK(get_membership(record).is_dead && record.replacements().empty());
  const pb::Segment& segment = record.segment();
  for (int index = 0; index < segment.fragments_size(); ++index) {
    if (holds_copies(segment)) {
      allocations_.discard(segment.fragments(index), get_fragment_length(segment, index));
    } else {
      allocations_.drop(record, index);
    }
  }
  for (uint32_t index = 0; index < record.inode_list_count(); ++index) {
    context_.store.erase(make_layout_key(LayoutTable::kInodeLists, id, index));
  }
  context_.store.erase(make_layout_key(LayoutTable::kSegments, id));
  entries_.at(id).is_dropped = true;
}

void SegmentEditor::flush() {
  for (auto& [id, entry] : entries_) {
    if (entry.is_changed && !entry.is_dropped) store_entry(entry);
  }
  allocations_.flush();
}

SegmentEditor::Membership SegmentEditor::get_membership(const pb::SegmentRecord& record) {
  if (record.is_open()) return {};
  if (record.live_bytes() == 0) return {.is_dead = true};
  if (holds_copies(record.segment())) return {.cached_bytes = get_written_length(record)};
  return {.is_sparse = 2 * record.live_bytes() < get_written_length(record),
          .is_damaged = record.damaged_fragments() != 0};
}

SegmentEditor::Entry* SegmentEditor::find_entry(SegmentId id) {
  if (const auto entry = entries_.find(id); entry != entries_.end()) return &entry->second;
  auto record = find_segment(context_.store, id);
  if (!record) return nullptr;
  const Membership membership = get_membership(*record);
  return &entries_.emplace(id, Entry{std::move(*record), membership}).first->second;
}

pb::SegmentRecord& SegmentEditor::edit(SegmentId id) {
  Entry* entry = find_entry(id);
  CHECK(entry != nullptr && !entry->is_dropped);
  entry->is_changed = true;
  return entry->record;
}

void SegmentEditor::store_reservation(ReservationId reservation, SegmentId segment,
                                      SessionId session) {
  pb::ReservationRecord record;
  record.set_session(session);
  record.set_segment(segment);
  context_.store.store(make_layout_key(LayoutTable::kReservations, reservation), record);
  context_.events.emplace_back(ReservationOpened{reservation, session});
}

std::optional<pb::Fragment> SegmentEditor::take_replacement(pb::SegmentRecord& record,
                                                            uint32_t fragment_index) {
  const auto entry = std::ranges::find(record.replacements(), fragment_index, get_fragment_index);
  if (entry == record.replacements().end()) return std::nullopt;
  pb::Fragment replacement = *entry;
  record.mutable_replacements()->erase(entry);
  erase_reservation(get_reservation(replacement.allocation()));
  return replacement;
}

void SegmentEditor::cancel_replacement(pb::SegmentRecord& record, uint32_t fragment_index) {
  if (const auto replacement = take_replacement(record, fragment_index)) {
    allocations_.close(*replacement, record.segment().id(), 0);
  }
}

void SegmentEditor::cancel_replacements(pb::SegmentRecord& record) {
  while (!record.replacements().empty()) {
    cancel_replacement(record, get_fragment_index(record.replacements(0)));
  }
}

void SegmentEditor::erase_reservation(ReservationId reservation) {
  context_.store.erase(make_layout_key(LayoutTable::kReservations, reservation));
  context_.events.emplace_back(ReservationClosed{reservation});
}

void SegmentEditor::spill_inodes(pb::SegmentRecord& record) {
  std::ranges::sort(*record.mutable_recent_inodes());
  pb::InodeList list;
  InodeId previous = 0;
  for (const InodeId inode : record.recent_inodes()) {
    list.add_deltas(inode - std::exchange(previous, inode));
  }
  context_.store.store(
      make_layout_key(LayoutTable::kInodeLists, record.segment().id(), record.inode_list_count()),
      list);
  record.set_inode_list_count(record.inode_list_count() + 1);
  record.clear_recent_inodes();
}

void SegmentEditor::store_entry(Entry& entry) {
  pb::SegmentRecord& record = entry.record;
  const SegmentId id = record.segment().id();
  const Membership before = entry.stored_membership;
  const Membership after = get_membership(record);
  if (after.is_dead && !before.is_dead) {
    cancel_replacements(record);
    context_.store.put(make_layout_key(LayoutTable::kDeadSegments, context_.index, id), {});
    context_.events.emplace_back(GarbageQueued{});
  }
  if (after.is_sparse && !before.is_sparse) context_.events.emplace_back(SegmentBecameSparse{id});
  update_index(context_.store, make_layout_key(LayoutTable::kSparseSegments, id), before.is_sparse,
               after.is_sparse);
  update_index(context_.store, make_layout_key(LayoutTable::kDamagedSegments, id),
               before.is_damaged, after.is_damaged);
  if (after.cached_bytes != before.cached_bytes) {
    update_index(context_.store, make_layout_key(LayoutTable::kCopySegments, id),
                 before.cached_bytes != 0, after.cached_bytes != 0);
    const Key key = make_layout_key(LayoutTable::kCachedBytes);
    store_number(context_.store, key,
                 load_number(context_.store, key) + after.cached_bytes - before.cached_bytes);
  }
  if (record.recent_inodes_size() > kMaxRecentInodes) spill_inodes(record);
  context_.store.store(make_layout_key(LayoutTable::kSegments, id), record);
}

}  // namespace exnode::meta
