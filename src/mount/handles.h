#pragma once

#include <absl/container/flat_hash_map.h>
#include <fuse_lowlevel.h>

#include <atomic>
#include <memory>
#include <mutex>
#include <string>

#include "client/namespace/lock_client.h"
#include "mount/page_cache.h"

namespace exnode::mount {

struct Handle {
  virtual ~Handle() = default;
};

struct OpenFile final : Handle {
  client::LockClient::File identity;
  std::shared_ptr<client::FileHandle> contents;
  PageCache::Access access = PageCache::Access::kRead;
  bool updates_atime = false;
  /// When a direct write next needs the mode, if the cache has none.
  std::atomic<TimePoint> next_privilege_check;

  bool is_writable() const { return access != PageCache::Access::kRead; }
  bool is_direct() const { return access == PageCache::Access::kDirectWrite; }
};

struct OpenDirectory final : Handle {
  std::mutex mutex;
  /// The entries that follow `page_cookie`; absent before the first read.
  std::optional<pb::ReadDirectoryReply> page;
  uint64_t page_cookie = 0;
  bool page_has_records = false;
  bool updates_atime = false;
  std::string control_request;
  std::string control_reply;
  size_t control_reply_offset = 0;
};

/// Owns the open handles, since the kernel releases none when the mount stops. Thread-safe.
class HandleTable {
 public:
  /// Creates a handle and stores its address in `info`.
  template <typename Type>
  Type& create_handle(fuse_file_info& info) {
    auto handle = std::make_unique<Type>();
    Type& result = *handle;
    info.fh = reinterpret_cast<uint64_t>(&result);
    const std::lock_guard lock(mutex_);
    handles_[info.fh] = std::move(handle);
    return result;
  }

  void destroy_handle(const fuse_file_info& info) {
    std::unique_lock lock(mutex_);
    const auto node = handles_.extract(info.fh);
    lock.unlock();
  }

 private:
  std::mutex mutex_;
  absl::flat_hash_map<uint64_t, std::unique_ptr<Handle>> handles_;
};

template <typename Type>
Type& get_handle(const fuse_file_info* info) {
  return *reinterpret_cast<Type*>(info->fh);  // NOLINT(performance-no-int-to-ptr)
}

}  // namespace exnode::mount
