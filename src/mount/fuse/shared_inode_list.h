#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "common/clock.h"
#include "common/ids.h"

namespace exnode::mount {

/// A list of inodes that forked processes can read, also after this one has died. Thread-safe.
class SharedInodeList {
 public:
  /// Keeps an inode in the list. It must not outlive the list.
  using Entry = std::unique_ptr<std::atomic<InodeId>, std::function<void(std::atomic<InodeId>*)>>;

  SharedInodeList();
  SharedInodeList(const SharedInodeList&) = delete;
  SharedInodeList& operator=(const SharedInodeList&) = delete;
  ~SharedInodeList();

  /// Returns null if the list has kCapacity entries.
  Entry add_inode(InodeId inode);

  /// Must precede a reply after which the caller reads the kernel's size of a file, as for
  /// SEEK_END.
  void record_seek(InodeId inode);
  TimePoint get_last_seek_time() const;
  /// May return the time of another inode's later seek.
  TimePoint get_last_seek_time(InodeId inode) const;

  void rewind_cursor();
  /// Advances one cursor that all processes share. Returns nullopt at the end. Takes no lock.
  std::optional<InodeId> take_next_inode();
  size_t get_remaining_count() const;
  /// Returns 0 for a free slot, and nullopt after the last one. Takes no lock.
  std::optional<InodeId> find_inode(size_t index) const;

 private:
  static constexpr size_t kCapacity = size_t{1} << 24;
  struct Memory;

  Memory* memory_;
  std::mutex mutex_;
  std::vector<std::atomic<InodeId>*> free_slots_;
};

}  // namespace exnode::mount
