#pragma once

#include <bitset>
#include <filesystem>
#include <list>
#include <map>
#include <mutex>
#include <vector>

#include "common/buffer.h"
#include "common/file.h"
#include "common/ids.h"

namespace exnode::mount {

/// Creates an unnamed file in TMPDIR or /var/tmp.
Result<FileDescriptor> open_spill_file();
/// Of the file system of `file`; 0 if that is unknown.
uint64_t get_available_bytes(const FileDescriptor& file);

/// Keeps pages in an unnamed local file. Beyond its capacity, or half of the space that is
/// available to it, it removes those that were added first. Thread-safe; every call may block.
class PageSpillFile {
 public:
  /// Uses open_spill_file, with the size of the host's memory as the capacity, since the kernel
  /// caches no more pages than that. Logs a failure, and returns null.
  static std::unique_ptr<PageSpillFile> create_file();

  PageSpillFile(FileDescriptor file, uint64_t max_page_count)
      : file_(std::move(file)), max_page_count_(max_page_count) {}

  void add_page(InodeId inode, uint64_t offset, std::string_view page);
  /// Returns the last page added at `offset` if it has `digest`, and else an empty buffer.
  Buffer find_page(InodeId inode, uint64_t offset, uint64_t digest);
  void remove_pages(InodeId inode);

 private:
  static constexpr size_t kGroupPageCount = 64;

  using GroupKey = std::pair<InodeId, uint64_t>;
  /// Consecutive pages of one inode.
  struct Group {
    uint64_t file_offset = 0;
    std::bitset<kGroupPageCount> stored_pages;
    std::list<GroupKey>::iterator queue_position;
  };
  using Groups = std::map<GroupKey, Group>;

  // These require `mutex_`.
  Group& find_or_add_group(const GroupKey& key);
  Groups::iterator remove_group(Groups::iterator entry);

  const FileDescriptor file_;
  const uint64_t max_page_count_;
  const uint64_t group_size_ = kGroupPageCount * get_page_size();
  std::mutex mutex_;
  Groups groups_;
  std::list<GroupKey> eviction_queue_;
  std::vector<uint64_t> free_offsets_;
  uint64_t page_count_ = 0;
};

}  // namespace exnode::mount
