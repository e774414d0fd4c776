#pragma once

#include <optional>

#include "meta/work/queues/task_queue.h"

namespace exnode::meta {

/// Reads a job's pending directories from the leader's snapshots, off the apply thread, and turns
/// their entries into visits in inode order, in which records are far cheaper to read. An entry
/// that is added meanwhile is visited by its own command, as its directory is already stamped.
/// A directory's part of the removal log is read after its entries, so none escapes between the
/// two. The round first descends through the directories, one level at a time, and then visits the
/// files of all levels, which thus share commands and pages.
class ScanRound {
 public:
  /// `queue` must be from a snapshot and have pending scans.
  ScanRound(const pb::WorkQueue& queue, size_t max_entry_count);

  bool is_reading() const { return is_reading_; }
  bool has_visits() const { return !directories_.empty() || !files_.empty(); }
  /// Reads a bounded number of entries.
  void read_entries(const Reader& store);
  /// Returns true if the visits of one level's directories have been taken. Once they are applied,
  /// `descend` must follow.
  bool has_ended_level() const { return directories_.empty() && should_descend_; }
  /// Resumes the reading with the scans that have been queued since, if there are any.
  void descend(const Reader& store);
  /// Returns the next request after the reading, if any.
  std::optional<pb::VisitRequest> take_visit();
  /// Returns the next request that erases the round's scans. All visits must have been applied.
  std::optional<pb::FinishScansRequest> take_finish();

 private:
  /// Returns the number of entries read.
  size_t read_directory(const Reader& store, const pb::DirectoryScan& scan, size_t limit);
  void add_entry(InodeId inode, uint32_t type);
  void end_reading();

  const JobId job_;
  const size_t max_entry_count_;
  const uint64_t max_tail_;
  uint64_t tail_;
  uint64_t finished_head_;
  uint64_t head_;        ///< The first scan that has not been read to its end.
  uint64_t cookie_ = 0;  ///< The last entry of that scan that has been read.
  uint64_t log_start_index_ = 0;
  int level_count_ = 0;
  bool should_descend_ = false;
  bool is_reading_ = true;
  bool is_finished_ = false;
  std::vector<InodeId> directories_;  ///< After the reading, both are in descending order.
  std::vector<InodeId> files_;
};

}  // namespace exnode::meta
