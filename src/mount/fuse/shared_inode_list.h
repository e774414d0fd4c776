#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <atomic>
#include <functional>
#include <memory>
#include <mutex>
#include <vector>

#include "common/clock.h"
#include "common/ids.h"

namespace exnode::mount {

/// A list of the open files that forked processes can read, also after this one has died.
/// Thread-safe.
class SharedInodeList {
 public:
  using Hold = std::shared_ptr<void>;

  /// One file. Starts as zeros, which is a free slot.
  class Slot {
   public:
    // These are for the forked processes, and take no lock.
    InodeId get_inode() const { return inode_; }
    TimePoint get_last_seek_time() const { return last_seek_time_; }
    uint64_t get_hidden_size() const;
    /// Calls `drop_pages`, and then `raise_size` unless the size has been in use meanwhile.
    void hide_size(absl::FunctionRef<void(InodeId)> drop_pages,
                   absl::FunctionRef<void()> raise_size);

   private:
    friend SharedInodeList;

    std::atomic<InodeId> inode_;
    std::atomic<uint64_t> state_;  ///< Counts the present and all earlier calls of use_size.
    std::atomic<TimePoint> last_seek_time_;
    std::atomic<uint32_t> low_size_bits_;
    std::atomic<bool> is_size_hidden_;  ///< And `record_hidden_size_` has yet to be told.
    uint32_t handle_count_;             ///< Guarded by `mutex_`.
  };

  /// `record_hidden_size` is told of each Slot::hide_size, and must not block.
  explicit SharedInodeList(std::function<void(InodeId, uint64_t)> record_hidden_size);
  SharedInodeList(const SharedInodeList&) = delete;
  SharedInodeList& operator=(const SharedInodeList&) = delete;
  ~SharedInodeList();

  /// Keeps `inode` in the list, unless that has kCapacity entries. With `can_write`, includes
  /// use_size. The result must not outlive the list.
  Hold add_handle(InodeId inode, bool can_write);
  /// Must be held while a wrong size in the kernel could give a wrong result, as during a fill.
  /// Excludes Slot::hide_size, and reports an earlier one. Ignores a closed file.
  [[nodiscard]] Hold use_size(InodeId inode);
  /// For each reply with the `size` of an open file. Also reports an earlier Slot::hide_size.
  void record_size(InodeId inode, uint64_t size);
  /// Follows each Slot::hide_size. Takes no lock.
  void announce_hidden_sizes();
  /// Returns whether that has been called since the last call. report_hidden_sizes must follow.
  bool take_announcement();
  /// Reports all earlier calls of Slot::hide_size.
  void report_hidden_sizes();
  /// Must precede a reply after which the caller reads the kernel's size of a file, as for
  /// SEEK_END. No request follows that read, so this excludes Slot::hide_size until the last close.
  void record_seek(InodeId inode);
  TimePoint get_last_seek_time() const;

  void rewind_cursor();
  /// Advances one cursor that all processes share. Returns null at the end. Takes no lock.
  const Slot* take_next_slot();
  size_t get_remaining_count() const;
  /// Includes free slots. Returns null after the last one. Takes no lock.
  Slot* find_slot(size_t index);

 private:
  static constexpr size_t kCapacity = size_t{1} << 24;
  struct Memory;

  // These require `mutex_`.
  Slot* find_file(InodeId inode);
  Hold use_size(Slot& slot);

  const std::function<void(InodeId, uint64_t)> record_hidden_size_;
  Memory* memory_;
  std::mutex mutex_;
  absl::flat_hash_map<InodeId, Slot*> used_slots_;
  std::vector<Slot*> free_slots_;
};

}  // namespace exnode::mount
