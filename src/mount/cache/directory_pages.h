#pragma once

#include <absl/container/flat_hash_map.h>

#include <list>
#include <memory>
#include <mutex>

#include "common/buffer.h"
#include "proto/namespace.pb.h"

namespace exnode::mount {

/// The last page of entries that each directory handle has fetched, in bounded memory. A handle
/// whose page was evicted fetches it again from its offset. Thread-safe.
class DirectoryPages {
 public:
  struct Page {
    pb::ReadDirectoryReply listing;  ///< The entries that follow `cookie`.
    uint64_t cookie = 0;
    bool has_cached_records = false;  ///< The same call brought them into the MetadataCache.
  };
  using PagePointer = std::shared_ptr<const Page>;

  explicit DirectoryPages(size_t capacity_bytes = 64 * kMiB) : capacity_bytes_(capacity_bytes) {}

  /// Returns null if `handle` has no page.
  PagePointer find_page(uint64_t handle);
  /// Replaces the page of `handle`, and evicts the least recently used ones.
  PagePointer store_page(uint64_t handle, Page page);
  void erase_page(uint64_t handle);

 private:
  struct Entry {
    uint64_t handle = 0;
    PagePointer page;
    size_t size_bytes = 0;
  };

  /// Requires `mutex_`.
  void remove_entry(uint64_t handle, std::list<Entry>& removed_entries);

  const size_t capacity_bytes_;
  std::mutex mutex_;
  std::list<Entry> entries_;  ///< The most recently used first.
  absl::flat_hash_map<uint64_t, std::list<Entry>::iterator> entries_by_handle_;
  size_t used_bytes_ = 0;
};

}  // namespace exnode::mount
