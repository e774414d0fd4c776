#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <array>
#include <atomic>
#include <condition_variable>
#include <memory>
#include <mutex>
#include <optional>
#include <span>
#include <vector>

#include "client/file/fair_share.h"
#include "client/file/file_io.h"
#include "client/meta/meta_client.h"
#include "common/task_pool.h"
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
    FileHandle* contents = nullptr;
    bool is_writable = false;
  };
  /// Bounds the threads that wait for locks. A wait beyond its user's share, which is at most
  /// 2,100, fails with ENOLCK.
  static constexpr size_t kMaxWaiterCount = 3200;

  LockClient(MetaClient& meta, FileIo& file_io) : meta_(meta), file_io_(file_io) {}
  ~LockClient() { shutdown_.request_stop(); }

  /// Returns a lock that conflicts with `lock`, if any.
  Result<std::optional<pb::FileLock>> test_lock(const File& file, const pb::FileLock& lock,
                                                std::stop_token stop_token);
  /// Returns whether `lock` may release or downgrade a lock, so that set_lock saves the file.
  bool is_release(const File& file, const pb::FileLock& lock);
  /// Returns whether release_handle would release a lock.
  bool has_description_locks(const File& file);
  /// Returns whether any owner holds a write lock on a part of `range`, under the session of
  /// `file`.
  bool has_write_lock(const File& file, FileRange range);
  /// Fails with EAGAIN on a conflict. If bytes were lost, an unlock takes effect and then reports
  /// that, and a conversion fails.
  Status set_lock(const File& file, const pb::FileLock& lock, std::stop_token stop_token);
  /// Waits out conflicts. `wait_stop_token` ends only that wait, so it leaves no unknown outcome.
  Status wait_for_lock(const File& file, const pb::FileLock& lock, uint32_t user,
                       std::stop_token stop_token, std::stop_token wait_stop_token);

  // A release that fails or is cancelled continues in the background until its session ends.
  /// Releases the fcntl locks of `owner`, as closing any descriptor of the file does. Fails if
  /// bytes were lost under those locks or under the description's own.
  Status release_owner(const File& file, uint64_t owner, std::stop_token stop_token);
  /// Releases the locks that belong to the description itself: flock and OFD locks.
  Status release_handle(const File& file, std::stop_token stop_token);

 private:
  /// An owner that may hold locks under one session. Its requests execute one at a time.
  struct Holder {
    enum class State : uint8_t {
      kActive,
      kClosing,    ///< A close call is releasing the locks.
      kReleasing,  ///< The locks are being released, and their owner's call has returned.
    };

    InodeId inode = 0;
    SessionId session = 0;
    uint64_t owner = 0;
    bool is_flock = false;
    uint64_t handle_id = 0;  ///< Of its last request.
    State state = State::kActive;
    bool has_request = false;  ///< In progress.
    TimePoint close_time;      ///< Of any descriptor of `handle_id`; it may have been the last.
    LockList locks;            ///< Those that it was granted.
    uint64_t loss_count = 0;   ///< Of the file, when `locks` was last empty.
    std::shared_ptr<void> registration;  ///< With the MetaClient, while `locks` is not empty.
  };
  using HolderPointer = std::shared_ptr<Holder>;

  /// A blocking call, which the kernel may repeat after each signal.
  struct Wait {
    uint64_t id = 0;
    TimePoint start_time;
    TimePoint report_time;  ///< Of the next report_wait().
    std::shared_ptr<std::atomic<bool>> is_deadlocked;
  };
  struct InterruptedWait {
    Wait wait;
    std::string request;  ///< A pb::LockRequest.
    TimePoint expiry;
  };

  /// Calls `send` and returns the conflicting lock. close returns before the kernel releases a
  /// description, so a conflict with one that this mount is releasing is waited out.
  Result<std::optional<pb::FileLock>> find_conflict(absl::FunctionRef<Result<pb::LockReply>()> send,
                                                    const File& file,
                                                    const std::stop_token& stop_token);
  /// Waits while the owner of `lock` is being released, and returns whether it is gone.
  bool wait_for_release(const File& file, const pb::FileLock& lock,
                        const std::stop_token& stop_token);
  /// The kernel gives a new description the owner ID of a closed one, whose release would then take
  /// the new description's locks. Waits for that release.
  void wait_for_former_owner(const File& file, const pb::FileLock& lock,
                             const std::stop_token& stop_token);
  /// Executes the request `lock` after its holder's earlier ones, and records the outcome.
  Result<pb::LockReply> execute_request(const File& file, pb::FileLock lock,
                                        const std::stop_token& stop_token);
  /// Returns whether a blocking request should wait for its turn before it tries `lock`.
  bool should_queue(const File& file, const pb::FileLock& lock);
  /// Continues the owner's interrupted wait for `lock`, if there is one.
  Wait start_wait(const File& file, const pb::FileLock& lock);
  void save_interrupted_wait(const File& file, const pb::FileLock& lock, Wait wait);
  Result<pb::LockWaitReply> wait_for_turn(const File& file, const pb::FileLock& lock, Wait& wait,
                                          const std::stop_token& stop_token);
  void record_contention(InodeId inode);
  /// Tells shard 0 which owners block the call `wait_id`, without waiting for that shard. Sets
  /// `is_deadlocked` later if the call must fail.
  Status report_wait(const File& file, const pb::FileLock& lock, uint64_t wait_id,
                     std::shared_ptr<std::atomic<bool>> is_deadlocked,
                     const std::stop_token& stop_token);
  /// Fails if the file has lost a write since `holder` got its locks.
  Status check_locked_bytes(const File& file, const Holder& holder);
  /// Called once for each holder that has left kActive.
  Status release_holder(const HolderPointer& holder, const std::stop_token& stop_token);
  Status send_release(const Holder& holder, const std::stop_token& stop_token);

  // These require `mutex_`.
  std::span<const HolderPointer> list_holders(InodeId inode) const;
  HolderPointer find_holder(const File& file, const pb::FileLock& lock) const;

  MetaClient& meta_;
  FileIo& file_io_;
  std::mutex mutex_;
  std::condition_variable_any holder_changed_;
  absl::flat_hash_map<InodeId, std::vector<HolderPointer>> holders_;
  absl::flat_hash_map<ShardId, SessionId> sessions_;  ///< The newest with a lock request.
  /// Until when the files count as contended, by inode number. A collision costs a request.
  std::array<TimePoint, 251> contention_expiries_{};
  absl::flat_hash_map<uint64_t, InterruptedWait> interrupted_waits_;  ///< By owner.
  uint64_t last_wait_id_ = 0;
  FairShare waiters_{kMaxWaiterCount};
  std::stop_source shutdown_;
  TaskPool background_releases_{/*max_thread_count=*/1024, "lock-release"};
};

}  // namespace exnode::client
