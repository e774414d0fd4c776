#pragma once

#include <atomic>
#include <mutex>
#include <set>
#include <span>
#include <vector>

#include "client/file/byte_map.h"
#include "common/error.h"

namespace exnode::client {

/// Accepted writes that were dropped without a known commit.
struct LostWrite {
  Error cause;
  uint64_t byte_count = 0;
  /// The offsets at which a read's result changes with the loss, in any order.
  std::vector<FileRange> ranges;
  bool is_append = false;     ///< Its writer may expect the bytes at any offset after `range` too.
  uint64_t saved_size = 0;    ///< Of the file.
  uint64_t unsaved_size = 0;  ///< Of the file, had all accepted writes been saved.
};

/// The losses of one open file. A handle is concerned by those after the count at its opening,
/// which it passes as `known_count`. Thread-safe.
class LossHistory {
 public:
  /// Held by every handle, since fstat and cached pages show unsaved writes without naming one. A
  /// loss stays pending until each handle that was open has received an error: the kernel shares
  /// one size and one set of pages, and would otherwise serve the older contents without asking.
  class Exposure {
   public:
    explicit Exposure(LossHistory& history);
    ~Exposure();
    Exposure(const Exposure&) = delete;
    Exposure& operator=(const Exposure&) = delete;

    uint64_t get_initial_count() const { return initial_count_; }
    /// Stops keeping the losses so far pending.
    void record_error();
    bool has_pending_loss() const;

   private:
    LossHistory& history_;
    uint64_t initial_count_ = 0;
    std::multiset<uint64_t>::iterator entry_;
  };

  void add_loss(const LostWrite& loss);
  uint64_t get_count() const { return count_; }

  /// Fails with the cause of the last loss, unless it is known.
  Status check_file(uint64_t known_count);
  /// Fails if a loss that is not known overlaps `range`.
  Status check_range(uint64_t known_count, FileRange range, bool has_written);

  /// If a pending loss overlaps `range`, makes get_pending_size ignore the first `known_count`
  /// losses, and returns true.
  bool mark_loss_reported(uint64_t known_count, FileRange range);
  /// Returns the size that a file of `size` would have without its pending losses.
  uint64_t get_pending_size(uint64_t size);
  /// The same, but including the losses that mark_loss_reported has shown to the kernel.
  uint64_t get_unsaved_size(uint64_t size);
  /// Makes both ignore the first `known_count` losses, which a truncation has superseded.
  void end_pending_size(uint64_t known_count);

 private:
  // These require `mutex_`.
  std::span<const LostWrite> list_losses_after(uint64_t known_count) const;
  uint64_t count_resolved_losses() const;
  uint64_t add_lost_size(uint64_t size, uint64_t ignored_count) const;

  std::atomic<uint64_t> count_ = 0;
  std::mutex mutex_;
  /// The last losses, with sorted and disjoint ranges. The first element also covers all earlier
  /// ones.
  std::vector<LostWrite> losses_;
  std::multiset<uint64_t> exposed_counts_;
  uint64_t revealed_count_ = 0;
  uint64_t size_resolved_count_ = 0;  ///< The highest argument of end_pending_size.
};

}  // namespace exnode::client
