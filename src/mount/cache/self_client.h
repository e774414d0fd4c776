#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <sys/stat.h>

#include <atomic>
#include <filesystem>
#include <functional>
#include <optional>
#include <shared_mutex>
#include <stop_token>
#include <string>
#include <vector>

#include "common/clock.h"
#include "common/error.h"
#include "common/ids.h"
#include "common/task_pool.h"
#include "mount/fuse/own_root.h"
#include "mount/process/caller_paths.h"

namespace exnode::mount {

/// Makes system calls on this process's own mount. No notification can replace the kernel's
/// attributes of an inode or move its entry of a directory, but a path walk does both. Thread-safe.
class SelfClient {
 public:
  /// A directory that only this class can look up. It has every file under its decimal inode ID, so
  /// a walk needs neither a name of the file nor a lock that another request may hold.
  static constexpr InodeId kIndexInode = ~InodeId{0};
  /// A walk may need a lock of the very request that waits for it.
  static constexpr Duration kWalkTimeout = 1s;
  /// The names from the root to an inode.
  using Path = std::vector<std::string>;

  SelfClient();

  /// Follows the mount. Until then, no call reaches the file system.
  void set_identity(MountIdentity identity);
  /// Waits for the calls in progress, so requests must still be served. Later calls fail.
  void stop() {
    threads_.stop();
    lock_threads_.stop();
    write_back_threads_.stop();
    query_threads_.stop();
  }

  /// The name of kIndexInode in the root directory.
  const std::string& get_index_name() const { return index_name_; }
  /// Each `alias` gives another name of the file, with that many leading zeros.
  Path get_index_path(InodeId file, size_t alias = 0) const {
    return {index_name_, std::string(alias, '0') + std::to_string(file)};
  }
  bool is_own_thread(pid_t thread);
  /// Walks `path`, and returns the attributes that the kernel then holds, without fetching them.
  std::optional<struct stat> walk_path(Path path, std::stop_token stop_token,
                                       Duration timeout = kWalkTimeout);
  /// As walk_path, for the directory that a caller reaches by `path`.
  std::optional<struct stat> walk_caller_path(CallerPath path, std::stop_token stop_token,
                                              Duration timeout = kWalkTimeout);
  /// Caches the index's entry, which takes the lock of the root directory if it is not cached. An
  /// absent entry below it keeps it from being pruned with its last file.
  void pin_index(std::stop_token stop_token) {
    walk_path(get_index_path(0), std::move(stop_token));
  }
  /// Calls `done` in the background once the calls that hold the lock of `file` have returned.
  void wait_for_file_lock(InodeId file, TaskPool::Task done);
  /// Makes the kernel write the dirty pages of `file` back, and keep them. Takes the file's lock.
  /// Returns nullopt if this process cannot open the file, and else the result of the write-back.
  std::optional<Status> write_back_pages(InodeId file);
  /// As write_back_pages, for a request that may hold the file's lock. Waits at most `timeout`,
  /// since all threads can be waiting for that lock.
  /// Returns false if it cannot open `file`, or at a stop or timeout.
  bool sync_pages(InodeId file, const std::stop_token& stop_token, Duration timeout);
  /// Closes a duplicate of the `descriptor` of `thread`. Returns what the handler of that FLUSH,
  /// which knows the handle, has passed to answer_flush.
  std::optional<bool> query_handle(pid_t thread, int descriptor);
  void answer_flush(pid_t own_thread, bool answer);

 private:
  std::optional<struct stat> run_walk(std::function<std::optional<struct stat>()> walk,
                                      std::stop_token stop_token, Duration timeout);
  void prepare_thread();
  Result<MountIdentity> get_identity();
  Result<OwnRoot> open_root();
  Result<OwnFile> find_file(InodeId file, bool needs_new_mount = false);
  Result<FileDescriptor> open_inode(InodeId file);
  std::optional<struct stat> read_cached_attributes(const Path& path);
  /// As a walk of the index path of `file`, but with a GETATTR, which needs no root.
  std::optional<struct stat> refresh_file(InodeId file);

  const std::string index_name_;
  std::shared_mutex mutex_;
  std::optional<MountIdentity> identity_;
  absl::flat_hash_set<pid_t> thread_ids_;
  absl::flat_hash_map<pid_t, std::optional<bool>> answers_;  ///< By thread, during query_handle.
  TaskPool threads_;
  // These wait for locks whose holders may wait for a walk.
  TaskPool lock_threads_;
  TaskPool write_back_threads_;
  TaskPool query_threads_;
};

}  // namespace exnode::mount
