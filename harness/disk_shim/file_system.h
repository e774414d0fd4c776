#pragma once

#include <sys/types.h>

#include <functional>
#include <list>
#include <memory>
#include <mutex>
#include <set>
#include <string>
#include <unordered_map>
#include <vector>

#include "devices.h"

namespace disk_shim {

/// Turns file I/O into requests of a device below a bounded page cache, and sleeps until they
/// complete. Each file is contiguous and has a pseudorandom position, as on a disk that has long
/// been in use. Thread-safe.
class FileSystem {
 public:
  /// Requests take time only while the file at `switch_path` exists.
  FileSystem(std::unique_ptr<Device> device, std::string switch_path)
      : device_(std::move(device)), switch_path_(std::move(switch_path)) {}

  void charge_read(int descriptor, size_t size, off_t offset);
  /// Calls `copy_bytes` while the device works, as DMA would.
  void charge_write(int descriptor, size_t size, off_t offset, bool is_synchronous,
                    const std::function<void()>& copy_bytes);
  /// A `size` of 0 extends to the end of the file.
  void charge_writeback(int descriptor, size_t size, off_t offset);
  void charge_sync(int descriptor);
  bool is_cached(int descriptor, size_t size, off_t offset);

 private:
  /// Indexes of pages on the device; `end` is exclusive.
  struct PageRange {
    uint64_t begin;
    uint64_t end;
  };
  /// As on ext4, one commit of the journal makes all files' earlier changes durable.
  struct Metadata {
    off_t size = 0;
    uint64_t transaction = 0;  ///< The one that holds the last change.
  };
  using Requests = std::vector<Request>;

  static PageRange locate_pages(int descriptor, size_t size, off_t offset);
  /// Makes `page` the most recently used one. Returns whether it was cached.
  bool touch_page(uint64_t page);
  Requests take_dirty_pages(PageRange range);
  /// Also records the creation of a file that it has not seen before.
  Metadata& get_metadata(ino_t inode);
  void wait_for_requests(
      const Requests& requests, std::unique_lock<std::mutex> lock,
      const std::function<void()>& overlapped_work = [] {});

  const std::unique_ptr<Device> device_;
  const std::string switch_path_;
  std::mutex mutex_;
  std::list<uint64_t> pages_by_recency_;
  std::unordered_map<uint64_t, std::list<uint64_t>::iterator> cached_pages_;
  std::set<uint64_t> dirty_pages_;
  std::unordered_map<ino_t, Metadata> files_;
  uint64_t running_transaction_ = 1;
  uint64_t creation_transaction_ = 0;
};

}  // namespace disk_shim
