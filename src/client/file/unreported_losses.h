#pragma once

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>

#include <atomic>
#include <mutex>
#include <optional>

#include "client/file/loss_log.h"
#include "common/bloom_filter.h"
#include "common/clock.h"
#include "common/error.h"
#include "common/ids.h"

namespace exnode::client {

/// The files of a mount that lost a write that no fsync has reported. An entry outlives
/// the file's handles, the session and, with a log, the process.
///
/// It stores ranges of inode IDs. Past its capacity it joins the closest ones, so it never forgets
/// a file. A Bloom filter excludes nearly all IDs in between. Thread-safe.
class UnreportedLosses {
 public:
  /// A report also counts for the lower levels, whose errors a program is more likely to ignore.
  enum class ReportLevel : uint8_t {
    kNone,
    kEmptyClose,  ///< Of a handle that has not written, as a shell's before each redirection.
    kClose,
    kSync,
  };

  /// Takes at most about 17 MiB, and the filter 16 MiB.
  static constexpr size_t kMaxRangeCount = size_t{1} << 18;

  /// `max_range_count` must be at least 4.
  explicit UnreportedLosses(size_t max_range_count = kMaxRangeCount)
      : max_range_count_(max_range_count) {}

  /// Continues from the LossLog in `directory`, and records all later changes there. Follows the
  /// changes of a predecessor that still runs. Failures are logged, and affect only the successor.
  void attach_log(const std::filesystem::path& directory, uint64_t cluster_id);

  void add_file(InodeId inode, const Error& cause);
  void remove_file(InodeId inode);
  /// Fails with the cause if `inode` is included, unless it has had a report of that `level`.
  Status check_file(InodeId inode, ReportLevel level = ReportLevel::kSync);
  void record_report(InodeId inode, ReportLevel level);

  // syncfs reports each call of add_file once, independently of the files' own reports.
  uint64_t get_syncfs_report_count() const { return syncfs_report_count_; }
  /// Fails with the last cause if add_file was called over `known_count` times. Then raises the
  /// count of reports, unless `is_result_ignored` returns true.
  Status check_all_files(uint64_t known_count, absl::FunctionRef<bool()> is_result_ignored);
  /// Makes check_user fail with `cause` until a call with `is_report`. A successor inherits that
  /// only while the loss of some file is unreported.
  void add_user(uid_t user, const Error& cause);
  Status check_user(uid_t user, bool is_report);

 private:
  /// An Error without its message, which was logged.
  struct Cause {
    ErrorCode code;
    int posix_errno;

    bool operator==(const Cause&) const = default;
  };
  /// The IDs of a range that are included.
  enum class Membership : uint8_t { kSingle, kFiltered, kAll };
  struct Range {
    InodeId first_inode;
    Cause cause;
    ReportLevel report_level = ReportLevel::kNone;
    Membership membership = Membership::kSingle;
  };

  static constexpr size_t kFilterBitsPerRange = 512;

  static LossLog::Record make_record(LossLog::Event event, const Cause& cause, InodeId first_inode,
                                     InodeId last_inode);

  // These require `mutex_`.
  /// Applies the records that other processes have added.
  void read_log();
  /// Replaces the log by a snapshot if it is incomplete, or too long and not shared.
  void compact_log();
  void apply_record(const LossLog::Record& record);
  /// Applies `record`, and adds it to the log.
  void commit_record(const LossLog::Record& record);
  std::vector<LossLog::Record> make_snapshot() const;
  const Range* find_range(InodeId inode) const;
  void exclude_inode(InodeId inode);
  /// Joins a quarter of the ranges if there are too many. Precedes a removal, which it could undo.
  void limit_range_count();

  const size_t max_range_count_;
  std::atomic<bool> is_empty_ = true;
  std::atomic<bool> is_log_shared_ = false;  ///< At the last read_log.
  std::atomic<uint64_t> syncfs_report_count_ = 0;
  std::mutex mutex_;
  uint64_t loss_count_ = 0;
  Cause last_cause_{};
  std::optional<LossLog> log_;
  bool is_log_incomplete_ = false;
  bool is_next_range_filtered_ = false;  ///< The last record was a kFilteredRange.
  size_t snapshot_record_count_ = 0;
  TimePoint log_retry_time_;
  absl::btree_map<InodeId, Range> ranges_;  ///< Disjoint, by their last ID.
  absl::btree_map<uid_t, Cause> user_causes_;
  BloomFilter joined_inodes_{kFilterBitsPerRange * max_range_count_};
};

}  // namespace exnode::client
