#pragma once

#include "meta/store/store.h"

namespace exnode::meta {

/// The tables of Family::kLayout, each with its key fields and value.
enum class LayoutTable : char {
  kDataChanges = 'C',          ///< (slot): DataChange.
  kEpochs = 'E',               ///< (first ID): LineageEpoch.
  kLineage = 'L',              ///< (): Lineage.
  kRecoveredLengths = 'R',     ///< (generation, allocation): its committed length, as a number.
  kAllocations = 'a',          ///< (depot, allocation): AllocationRecord.
  kDamagedSegments = 'b',      ///< (segment).
  kDigests = 'g',              ///< (depot, level, bucket start): a number; absent if 0.
  kInodeLists = 'i',           ///< (segment, list index): InodeList.
  kDeletedExnodes = 'k',       ///< (log index, inode).
  kSparseSegments = 'm',       ///< (segment).
  kReservationCount = 'n',     ///< (): a number.
  kReservations = 'r',         ///< (reservation): ReservationRecord.
  kSegments = 's',             ///< (segment): SegmentRecord.
  kExtentPages = 'x',          ///< (inode, end offset): ExtentPage.
  kDeadSegments = 'z',         ///< (log index, segment).
  kTruncatedExnodes = '\x95',  ///< (log index, inode).
  kTrims = '\x96',             ///< (inode): ExnodeTrim.
  kSharedRanges = '\x97',      ///< (slot): SharedRange.
  kCachedFiles = '\x98',       ///< (inode): CachedFile.
  kCopyPages = '\x99',         ///< (inode, end offset): ExtentPage.
  kCopySegments = '\x9a',      ///< (segment).
  kCopyExpiries = '\x9b',      ///< (expiry time, inode).
  kPrefetches = '\x9c',        ///< (inode): the log index of the request, as a number.
  kCachedBytes = '\x9d',       ///< (): the written length of kCopySegments, as a number.
  kPreparedSwaps = '\xa1',     ///< (): PreparedSwapTable.
  kReleaseHolds = '\xb3',      ///< (ReleaseHolder): the first held log index, as a number.
  kHeldBytes = '\xb4',         ///< (depot): a number; absent if 0.
  kHeldAllocations = '\xb5',   ///< (log index, first allocation): HeldAllocations.
  kDamagedHeldAllocations = '\xb6',  ///< (depot, allocation).
};

template <typename... Fields>
Key make_layout_key(LayoutTable table, Fields... fields) {
  Key key(Family::kLayout, static_cast<char>(table));
  for (const uint64_t field : std::initializer_list<uint64_t>{fields...}) {
    key = Key(std::move(key).add_number(field));
  }
  return key;
}

}  // namespace exnode::meta
