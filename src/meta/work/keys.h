#pragma once

#include "meta/store/store.h"

namespace exnode::meta {

/// The tables of the work column family, with their key fields. The values are stored.
enum class WorkTable : char {
  kQueues = 'q',              ///< (queue)
  kTasks = 't',               ///< (queue, inode)
  kTaskPages = '\xa2',        ///< (queue, page start)
  kShardJobs = 'a',           ///< ()
  kScans = 'd',               ///< (job, FIFO position)
  kForwards = 'f',            ///< (job, FIFO position)
  kStamps = 's',              ///< (job, inode): a stamp outside the inode's record, or a skip mark.
  kRemovals = 'm',            ///< (directory, inode)
  kRemovalLogState = 'M',     ///< ()
  kJobTable = 'T',            ///< (), on shard 0
  kJobs = 'J',                ///< (job), on shard 0
  kJobHistory = 'H',          ///< (), on shard 0
  kRuleProgress = 'r',        ///< ()
  kLinkNameScan = '\xa3',     ///< ()
  kAbandonedFiles = 'u',      ///< (inode)
  kHasAbandonedFiles = 'U',   ///< (): present once that table has had a record.
  kHasScannedVersion1 = 'V',  ///< (): present once that table has the files of format version 1.
};

inline Key make_work_key(WorkTable table, std::initializer_list<uint64_t> numbers = {}) {
  Key key(Family::kWork, static_cast<char>(table));
  // add_number modifies `key` in place.
  for (uint64_t number : numbers) {
    std::move(key).add_number(number);  // NOLINT(bugprone-use-after-move)
  }
  return key;  // NOLINT(bugprone-use-after-move)
}

}  // namespace exnode::meta
