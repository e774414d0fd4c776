#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <list>
#include <memory>
#include <mutex>

#include "common/ids.h"
#include "common/inheriting_mutex.h"
#include "depot/allocation_file.h"

namespace exnode::depot {

/// The directory of allocation files, with a bounded cache of open ones. Thread-safe.
class AllocationDirectory {
 public:
  AllocationDirectory(std::filesystem::path path, DeviceScheduler& device)
      : path_(std::move(path)), device_(device) {}

  /// Creates the directory if it is absent. Returns the IDs of its files in ascending order.
  Result<std::vector<AllocationId>> scan() const;

  /// Fails with kBusy if the process lacks descriptors or memory. On a read-only disk, the file
  /// opens and its writes fail.
  Result<std::shared_ptr<AllocationFile>> open_allocation(AllocationId id, bool should_create);
  /// Returns null unless the file is already open.
  std::shared_ptr<AllocationFile> find_open_allocation(AllocationId id);
  /// Ignores an absent file. Is paced until `pacing_deadline`, and can fail reads in progress.
  Status remove_allocation(AllocationId id, TimePoint pacing_deadline = {});
  /// Makes the creation of all files durable.
  Status sync() const { return sync_directory(path_); }

  /// Fails unless this process can look up files in the directory.
  Status check_access() const;

  const std::filesystem::path& get_path() const { return path_; }
  std::filesystem::path get_path(AllocationId id) const;

 private:
  using LruList = std::list<std::pair<AllocationId, std::shared_ptr<AllocationFile>>>;

  std::filesystem::path path_;
  DeviceScheduler& device_;
  ChecksumCache checksum_cache_;
  InheritingMutex mutex_;
  LruList open_files_;  // Most recently used first.
  absl::flat_hash_map<AllocationId, LruList::iterator> positions_;
  std::atomic<uint64_t> removal_count_ = 0;
};

}  // namespace exnode::depot
