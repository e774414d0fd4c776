#pragma once

#include "meta/store/store.h"

namespace exnode::meta {

/// The tables of the namespace column family, with their key fields. The values are stored.
enum class NamespaceTable : char {
  kInodes = 'i',                ///< (inode)
  kInodeSlots = 'I',            ///< (slot / 64)
  kLastInodeId = 'L',           ///< ()
  kEntries = 'e',               ///< (directory, name hash)
  kOverflowLinkNames = '\x90',  ///< (inode, directory, name)
  kPolicyPages = '\xa0',        ///< (page start)
  kXattrs = 'x',                ///< (inode)
  kFileLocks = 'l',             ///< (inode)
  kUnlinkedInodes = 'u',        ///< (log index)
  kNextUnlinkedIndex = '\xbb',  ///< ()
  kTrashState = '\xb8',         ///< ()
  kTrashEntries = '\xb9',       ///< (expiry time, log index)
  kTrashUsers = '\xba',         ///< (user, expiry time, log index)
  kTrashInodes = '\xbc',        ///< (inode, expiry time, log index)
  kShardSnapshots = '\xc0',     ///< ()
  kOldRecords = '\xc1',         ///< (snapshot, the record's key)
  kFileVersions = '\xc2',       ///< (snapshot, inode)
  kSnapshotPause = '\xc3',      ///< ()
  kSnapshotCatalog = '\xc4',    ///< ()
  kOwnTransactions = 'c',       ///< (slot)
  kForeignTransactions = 't',   ///< (coordinator shard, slot)
  kTransactionSlots = 's',      ///< ()
  kRenameLock = 'r',            ///< ()
  kUsage = 'a',                 ///< (subject)
  kInodeCount = 'n',            ///< ()
  kRepairState = 'R',           ///< ()
  kLinkMoves = 'm',             ///< (inode, link ID), or (0, ring slot)
  kOutgoingMoveCount = 'M',     ///< ()
  kQuotas = 'q',                ///< (subject)
};

template <typename... Numbers>
Key make_key(NamespaceTable table, Numbers... numbers) {
  Key key(Family::kNamespace, static_cast<char>(table));
  // add_number modifies `key` in place.
  (std::move(key).add_number(numbers), ...);  // NOLINT(bugprone-use-after-move)
  return key;                                 // NOLINT(bugprone-use-after-move)
}

}  // namespace exnode::meta
