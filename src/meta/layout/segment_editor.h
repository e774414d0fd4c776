#pragma once

#include <map>

#include "exnode/extent_map.h"
#include "meta/layout/allocation_table.h"

namespace exnode::meta {

// Command events.
struct ReservationOpened {
  ReservationId reservation;
  SessionId session;
};
struct ReservationClosed {
  ReservationId reservation;
};

/// Changes segment records and reservations within a command. It writes each changed record once,
/// however many files the command touches, and keeps the indexes in step.
class SegmentEditor {
 public:
  explicit SegmentEditor(CommandContext& context) : context_(context), allocations_(context) {}

  /// Returns null if the segment does not exist. Valid for the editor's lifetime.
  const pb::SegmentRecord* find(SegmentId id);

  /// Assigns IDs to a placed `segment` and opens its reservation.
  void open_segment(pb::Segment& segment, SessionId session);
  /// Records the durable length of an open segment, unless a greater one is recorded.
  Status apply_progress(const pb::SegmentProgress& progress);
  /// Accounts for a new extent in an open segment, and checks that its bytes are durable (I2).
  Status add_reference(const Extent& extent, InodeId inode);
  /// Accounts for a second mapping of `extent`, whose first one the command is about to remove. So
  /// the segment may be closed.
  void duplicate_reference(const Extent& extent, InodeId inode);
  void remove_reference(const Extent& extent);
  /// Closes the reservation of a segment or of a replacement fragment, if it is open.
  /// `written_length` is what the writer appended to the segment, or 0 if that is unknown.
  void close_reservation(ReservationId reservation, uint64_t written_length = 0);
  /// Records that at least `written_length` bytes were appended to segment `id`, if it is closed.
  void raise_written_length(SegmentId id, uint64_t written_length);

  /// Opens a reservation for a new copy of one fragment of a closed segment, and closes any other.
  pb::Fragment open_replacement(SegmentId id, uint32_t fragment_index, DepotId depot,
                                SessionId session);
  /// Puts the open replacement of a fragment in the segment, and releases the old allocation.
  void install_replacement(SegmentId id, uint32_t fragment_index);
  void mark_damaged(SegmentId id, uint32_t fragment_index);
  /// Gives the closed segment `id` the layout and fragments of `copy_id`, an open and unreferenced
  /// copy of it. The copy is closed, and holds the old fragments until it is dropped.
  void exchange_fragments(SegmentId id, SegmentId copy_id, uint64_t prepared_swap);
  void mark_unmigrated(SegmentId id) { edit(id).set_has_unmigrated_bytes(true); }
  /// Makes a closed segment of cached copies dead. Extents may still name it; see copy_table.h.
  void discard_copies(SegmentId id);
  /// Deletes a dead segment and releases its allocations.
  void drop_segment(SegmentId id);

  /// Stores the changes. The editor must not be used afterwards.
  void flush();

 private:
  /// The indexes that list a segment.
  struct Membership {
    bool is_sparse = false;
    bool is_damaged = false;
    bool is_dead = false;
    uint64_t cached_bytes = 0;  ///< Not 0 for a member of LayoutTable::kCopySegments.
  };
  struct Entry {
    pb::SegmentRecord record;
    Membership stored_membership;
    bool is_changed = false;
    bool is_dropped = false;
  };

  static Membership get_membership(const pb::SegmentRecord& record);

  Entry* find_entry(SegmentId id);
  pb::SegmentRecord& edit(SegmentId id);
  void store_reservation(ReservationId reservation, SegmentId segment, SessionId session);
  /// Removes and returns the open replacement of a fragment, if any, and ends its reservation.
  std::optional<pb::Fragment> take_replacement(pb::SegmentRecord& record, uint32_t fragment_index);
  void cancel_replacement(pb::SegmentRecord& record, uint32_t fragment_index);
  void cancel_replacements(pb::SegmentRecord& record);
  void erase_reservation(ReservationId reservation);
  void spill_inodes(pb::SegmentRecord& record);
  void store_entry(Entry& entry);

  CommandContext& context_;
  AllocationEditor allocations_;
  std::map<SegmentId, Entry> entries_;
};

/// Returns the error for a segment whose reservation is not open.
std::unexpected<Error> make_closed_error(ReservationId reservation);

}  // namespace exnode::meta
