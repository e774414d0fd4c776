#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <array>
#include <atomic>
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
  /// pass if it follows within this time, and the directory has gained no name since the last one.
  static constexpr Duration kMaxListingDelay = 1s;
  /// A pass is forgotten after removals in this many other directories that still exist.
  static constexpr size_t kMaxDirectoryCount = 32768;
  static constexpr size_t kMaxPassesPerDirectory = 64;

  void record_addition(InodeId directory);
  /// `get_removal_id` identifies the listing process, and runs only if a pass may end.
  void record_listing(InodeId directory, TimePoint now,
                      absl::FunctionRef<uint64_t()> get_removal_id);
  /// Returns the nonzero number of the pass. Call it before and after each removal.
  uint64_t record_removal(InodeId directory, uint64_t removal_id, TimePoint now);
  /// Returns 0 if the process has removed no name of `directory` since it has listed that.
  uint64_t find_pass(InodeId directory, uint64_t removal_id);
  void erase_directory(InodeId directory);

 private:
  struct Pass {
    uint64_t removal_id;
    uint64_t number;
    bool follows_listing;
    TimePoint removal_time;
  };
  using Passes = std::vector<Pass>;

  std::atomic<InodeId>& get_listing_slot(InodeId directory);
  Passes* find_passes(InodeId directory);

  /// Directories that have gained no name since a listing. A collision displaces one.
  std::array<std::atomic<InodeId>, 4096> listed_directories_{};
  std::mutex mutex_;
  uint64_t last_pass_number_ = 0;
  absl::flat_hash_map<InodeId, Passes> recent_passes_;
  absl::flat_hash_map<InodeId, Passes> earlier_passes_;
};

}  // namespace exnode::mount
