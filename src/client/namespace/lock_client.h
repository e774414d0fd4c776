#pragma once

#include <absl/container/flat_hash_map.h>

#include <condition_variable>
#include <functional>
#include <mutex>
#include <optional>
#include <vector>

#include "client/file/fair_share.h"
#include "client/file/file_io.h"
#include "client/namespace/lock_router.h"
#include "exnode/lock_list.h"

namespace exnode::client {

/// Cluster-wide fcntl and flock locks. Saves a file's dirty bytes before a lock on it is released
/// or downgraded, and remembers the owners so that closing an unlocked file costs no call.
/// Thread-safe and blocking.
class LockClient {
 public:
  /// The open file description through which a lock is requested.
  struct File {
    InodeId inode = 0;
    uint64_t handle_id = 0;
    SessionId session = 0;  ///< Requests fail with kSessionExpired once it has ended.
    FileHandle* writable_contents = nullptr;  ///< Null if the description is read-only.
  };
  /// Bounds the threads that wait for locks. A wait beyond its user's share, which is at most
  /// 2,100, fails with ENOLCK.
  static constexpr size_t kMaxWaiterCount = 3200;

  LockClient(MetaClient& meta, MetadataCache& cache, FileIo& file_io)
      : router_(meta, cache), file_io_(file_io) {}

  /// Returns a lock that conflicts with `lock`, if any.
  Result<std::optional<pb::FileLock>> test_lock(const File& file, const pb::FileLock& lock,
                                                std::stop_token stop_token);
  /// Returns whether `lock` may release or downgrade a lock, so that set_lock saves the file.
  bool is_release(InodeId inode, const pb::FileLock& lock);
  /// Returns the sorted offsets at which this mount's write locks on `inode` begin and end.
  std::vector<uint64_t> list_write_boundaries(InodeId inode);
  /// Fails with EAGAIN on a conflict. If bytes were lost, an unlock takes effect and then reports
  /// that, and a conversion fails.
  Status set_lock(const File& file, const pb::FileLock& lock, std::stop_token stop_token);
  /// Waits out conflicts. `wait_stop_token` ends only that wait, so it leaves no unknown outcome.
  Status wait_for_lock(const File& file, const pb::FileLock& lock, uint32_t user,
                       std::stop_token stop_token, std::stop_token wait_stop_token);

  /// Releases the fcntl locks of `owner`, as closing any descriptor of the file does.
  Status release_owner(const File& file, uint64_t owner, std::stop_token stop_token);
  /// Releases the locks that belong to the description itself: flock and OFD locks.
  Status release_handle(const File& file, std::stop_token stop_token);

 private:
  /// An owner that may hold locks, and the description that it last used.
  struct Holder {
    uint64_t owner = 0;
    bool is_flock = false;
    File file;
    uint64_t sequence = 0;  ///< Of its last request.
    bool is_releasing = false;
    TimePoint close_time;  ///< Of any descriptor of `file`; it may have been the last.
    LockList locks;        ///< Those that it was granted.
  };

  /// Calls `operation` and returns the conflicting lock. close returns before the kernel releases a
  /// description, so a conflict with one that this mount is releasing is waited out.
  Result<std::optional<pb::FileLock>> find_conflict(decltype(&LockRouter::set_lock) operation,
                                                    const File& file, const pb::FileLock& lock,
                                                    const std::stop_token& stop_token);
  /// Waits while the owner of `lock` is being released, and returns whether it is gone.
  bool wait_for_release(InodeId inode, const pb::FileLock& lock, const std::stop_token& stop_token);
  /// Requires `mutex_`.
  Holder* find_holder(InodeId inode, const pb::FileLock& lock);
  /// Applies `change` to the holders whose last request came through `file`.
  void update_holders(const File& file, const std::function<void(Holder&)>& change);
  bool has_holders(InodeId inode);
  /// The kernel gives a new description the owner ID of a closed one, whose release would then take
  /// the new description's locks. Waits for that release.
  void wait_for_former_owner(const File& file, const pb::FileLock& lock,
                             const std::stop_token& stop_token);
  void add_holder(const File& file, const pb::FileLock& lock, const std::stop_token& stop_token);
  /// Applies the outcome of the request `lock` to the locks of its holder.
  void record_outcome(const File& file, pb::FileLock lock, bool is_granted);
  template <typename Predicate>
  Status release_holders(InodeId inode, Predicate is_selected, std::stop_token stop_token);

  LockRouter router_;
  FileIo& file_io_;
  std::mutex mutex_;
  std::condition_variable_any release_finished_;
  absl::flat_hash_map<InodeId, std::vector<Holder>> holders_;
  uint64_t last_sequence_ = 0;
  FairShare waiters_{kMaxWaiterCount};
};

}  // namespace exnode::client
