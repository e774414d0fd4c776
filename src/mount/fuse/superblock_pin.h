#pragma once

#include <sys/types.h>

#include <condition_variable>
#include <filesystem>
#include <mutex>
#include <thread>

namespace exnode::mount {

/// Whoever drops the last reference to a fuseblk superblock waits for the reply to DESTROY. While
/// no file is open for writing, an unmount has nothing to wait for, so this process holds a
/// reference until its mount table has lost the mount. Thread-safe.
class SuperblockPin {
 public:
  void start(const std::filesystem::path& mount_point, dev_t device);
  /// May wait for DESTROY, so requests must still be served.
  void stop() { thread_ = {}; }

  /// Waits until the reference is dropped.
  void add_writer();
  void remove_writer();

 private:
  void run(const std::stop_token& stop_token, const std::filesystem::path& mount_point,
           dev_t device);

  std::mutex mutex_;
  std::condition_variable_any changed_;
  size_t writer_count_ = 0;
  bool may_hold_reference_ = false;
  std::jthread thread_;
};

}  // namespace exnode::mount
