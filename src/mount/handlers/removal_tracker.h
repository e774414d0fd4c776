#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>
#include <sys/types.h>

#include <mutex>
#include <vector>

#include "common/clock.h"
#include "common/ids.h"

namespace exnode::mount {

/// Tells the names that a process has found in a directory and removed with it from those that the
/// same process had removed before, such as its journal. Its removals in one directory form a pass,
/// and its next listing of that directory ends the pass. Thread-safe.
class RemovalTracker {
 public:
  /// Some programs list a directory again after each batch of names. Such a listing continues the
  /// pass if it follows within this time, and the directory has gained no name since the listing of
  /// that process before the pass.
  static constexpr Duration kMaxListingDelay = 5s;
  /// A pass or listing is forgotten after those of this many other directories that still exist.
  static constexpr size_t kMaxDirectoryCount = 32768;
  static constexpr size_t kMaxRecordsPerDirectory = 64;
  static constexpr size_t kMaxListedFileCount = 16;

  /// Returns the ID for the temporary files of the process that has `removal_id`.
  static uint64_t make_temporary_id(uint64_t removal_id);

  void record_addition(InodeId directory);
  void record_creation(InodeId directory, pid_t thread, InodeId file);
  /// Returns whether a process has created `file`, and has not listed `directory` since. After
  /// kMaxListedFileCount creations, that also holds for another process's file between its own.
  bool is_temporary_file(InodeId directory, InodeId file,
                         absl::FunctionRef<bool(pid_t)> is_own_thread);
  /// `get_removal_id` identifies the listing process, and runs only if a pass may end.
  void record_listing(InodeId directory, pid_t thread, TimePoint now,
                      absl::FunctionRef<uint64_t()> get_removal_id);
  /// Returns the nonzero number of the pass. Call it before and after each removal.
  uint64_t record_removal(InodeId directory, uint64_t removal_id, TimePoint now,
                          absl::FunctionRef<bool(pid_t)> is_own_thread);
  /// Returns 0 if the process has removed no name of `directory` since it has listed that.
  uint64_t find_pass(InodeId directory, uint64_t removal_id);
  void erase_directory(InodeId directory);

 private:
  struct Pass {
    uint64_t removal_id;
    uint64_t number;
    bool can_continue;
    TimePoint removal_time;
  };

  struct Creations {
    pid_t thread;
    std::vector<InodeId> recent_files;
    /// The range of the earlier ones, whose IDs ascend, or zeros.
    InodeId first_file = 0;
    InodeId last_file = 0;
  };

  /// Holds the records of the directories that were used last.
  template <typename Record>
  class RecentRecords {
   public:
    std::vector<Record>* find_records(InodeId directory);
    /// Drops the directory's oldest record if it has too many.
    Record& add_record(InodeId directory, Record record);
    void erase_directory(InodeId directory);

   private:
    absl::flat_hash_map<InodeId, std::vector<Record>> recent_;
    absl::flat_hash_map<InodeId, std::vector<Record>> earlier_;
  };

  Pass* find_record(InodeId directory, uint64_t removal_id);

  std::mutex mutex_;
  uint64_t last_pass_number_ = 0;
  RecentRecords<Pass> passes_;
  RecentRecords<Creations> creations_;    ///< Since each thread's last listing.
  RecentRecords<pid_t> listing_threads_;  ///< Since the directory's last addition.
};

}  // namespace exnode::mount
