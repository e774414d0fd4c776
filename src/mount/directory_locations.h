#pragma once

#include <mutex>
#include <optional>

#include "client/meta/cache_leases.h"
#include "client/namespace/generational_map.h"

namespace exnode::mount {

/// Remembers the entry under which the kernel knows each recently used directory. The kernel keeps
/// one dentry per directory, and fails a lookup with ESTALE if it must move that dentry to another
/// parent while any rename is in progress. Bounded and thread-safe.
class DirectoryLocations {
 public:
  /// Returns the previous entry of `directory` if it had another parent.
  std::optional<client::LeaseKey> record_location(InodeId directory, client::LeaseKey entry) {
    const std::lock_guard lock(mutex_);
    if (entries_.get_generation_size() >= kGenerationSize) entries_.start_generation();
    client::LeaseKey& location = entries_.find_or_insert(directory);
    client::LeaseKey previous = std::exchange(location, std::move(entry));
    if (previous.inode == 0 || previous.inode == location.inode) return std::nullopt;
    return previous;
  }

 private:
  static constexpr size_t kGenerationSize = size_t{1} << 17;

  std::mutex mutex_;
  client::GenerationalMap<InodeId, client::LeaseKey> entries_;
};

}  // namespace exnode::mount
