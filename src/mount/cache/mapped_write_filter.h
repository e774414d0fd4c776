#pragma once

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>

#include <array>
#include <condition_variable>
#include <map>
#include <mutex>

#include "client/file/byte_map.h"
#include "common/error.h"
#include "common/ids.h"
#include "mount/cache/page_spill_file.h"

namespace exnode::mount {

/// The kernel writes a mapped page back whole, which would undo other writes to the rest of it.
/// This keeps a copy of what each page held when it was filled or last written, from which its
/// stores follow. Beyond its capacity it moves the oldest to a PageSpillFile, and keeps their
/// digests, up to the same capacity. Thread-safe.
class MappedWriteFilter {
 public:
  struct Copy {
    Buffer bytes;             ///< One page, or empty if there is no copy.
    bool is_current = false;  ///< No change has overlapped the page since its fill.
    uint64_t digest = 0;      ///< Of the page, also if `bytes` is empty; 0 if unknown.
  };
  using Hold = std::shared_ptr<void>;

  explicit MappedWriteFilter(uint64_t capacity_bytes,
                             std::unique_ptr<PageSpillFile> spill_file = nullptr)
      : generation_size_(capacity_bytes / get_page_size() / 2),
        max_group_count_(capacity_bytes / sizeof(DigestGroup)),
        spill_file_(std::move(spill_file)) {}

  /// Must precede each reply that fills the pages of `range` with `bytes`, unless remove_copies
  /// does.
  void record_fill(InodeId inode, client::FileRange range, const BufferList& bytes);
  void remove_copies(InodeId inode, client::FileRange range);
  /// For a reply upon which the kernel zeroes its page from `offset` on.
  void clear_tail(InodeId inode, uint64_t offset);
  /// Must be held from before the file's bytes in `range` change until their pages have been
  /// dropped. Waits for the writes of those pages that are in progress.
  [[nodiscard]] Hold start_change(InodeId inode, client::FileRange range);
  /// Calls `write` with the copy of each of the pages `bytes`. If it succeeds, those become the
  /// copies, with the `is_current` that it has left.
  Status write_pages(InodeId inode, uint64_t offset, std::string_view bytes,
                     absl::FunctionRef<Status(std::span<Copy>)> write);

 private:
  using Copies = absl::btree_map<std::pair<InodeId, uint64_t>, Copy>;  ///< By page offset.
  /// Of consecutive pages.
  struct DigestGroup {
    static constexpr size_t kPageCount = 64;
    std::array<uint64_t, kPageCount> digests{};
    std::bitset<kPageCount> current_pages;  ///< Copy::is_current of each.

    static uint64_t get_size() { return kPageCount * get_page_size(); }
    static size_t get_index(uint64_t offset) { return offset / get_page_size() % kPageCount; }
  };
  using Ranges = std::multimap<InodeId, client::FileRange>;

  // These require `mutex_`.
  Copy* find_copy(InodeId inode, uint64_t page_offset);
  DigestGroup* find_group(InodeId inode, uint64_t page_offset, bool may_insert = false);
  void start_generation();
  void store_copy(InodeId inode, uint64_t page_offset, Copy copy);
  /// Returns the copy of each page in `range`. Releases `lock` while it reads the spill file.
  std::vector<Copy> load_copies(std::unique_lock<std::mutex>& lock, InodeId inode,
                                client::FileRange range);
  /// Follows the addition of `added_count` copies, without `mutex_`.
  void spill_copies(size_t added_count);

  const size_t generation_size_;
  const size_t max_group_count_;
  const std::unique_ptr<PageSpillFile> spill_file_;
  std::mutex spill_mutex_;  ///< Orders the changes of `spill_file_`. Precedes `mutex_`.
  std::mutex mutex_;
  std::condition_variable write_finished_;
  std::array<Copies, 3> generations_;  ///< The newest first. The last is being spilled.
  std::map<std::pair<InodeId, uint64_t>, DigestGroup> digests_;  ///< By group index.
  Ranges changes_;
  Ranges writes_;
};

}  // namespace exnode::mount
