#pragma once

#include <condition_variable>
#include <map>
#include <mutex>
#include <thread>

#include "client/meta/meta_client.h"
#include "client/namespace/metadata_cache.h"
#include "exnode/lock_list.h"

namespace exnode::client {

/// Executes lock requests on the file's shard, or in memory while the shard has delegated the
/// file's locks to this client (journal/fewer-commits.md). It asks for a delegation after a run of
/// requests without a conflict, and returns it when it is recalled or idle. Thread-safe and
/// blocking. `options.required_session` must be set.
class LockRouter {
 public:
  LockRouter(MetaClient& meta, MetadataCache& cache);
  ~LockRouter();

  // These recall another client's delegation, and report it as the conflict if it does not end.
  // Only the first requests wait for that.
  Result<pb::LockReply> set_lock(const pb::LockRequest& request, const CallOptions& options);
  Result<pb::LockReply> test_lock(const pb::LockRequest& request, const CallOptions& options);
  /// Returns once the lock might be free. Only the shard keeps waiters, and detects deadlocks.
  Status wait_for_lock(const pb::LockRequest& request, const CallOptions& options);

 private:
  enum class Action : uint8_t { kSet, kTest, kWait };
  enum class Phase : uint8_t { kRemote, kAcquiring, kDelegated, kReturning };
  using FileKey = std::pair<InodeId, SessionId>;
  using Lock = std::unique_lock<std::mutex>;
  static constexpr uint32_t kMinRequiredCount = 8;

  struct File {
    Phase phase = Phase::kRemote;
    bool has_transition_call = false;  ///< The call that ends `phase` is in progress.
    std::optional<LockList> locks;     ///< Absent if the shard's list is current.
    Lease lease;
    uint32_t user_count = 0;         ///< Threads that refer to this object.
    uint32_t remote_call_count = 0;  ///< Lock requests in progress on the shard.
    uint32_t request_count = 0;      ///< Since the last conflict on the shard, or change of phase.
    uint32_t required_count = kMinRequiredCount;
    TimePoint last_use_time;
  };

  Result<pb::LockReply> route_request(Action action, const pb::LockRequest& request,
                                      const CallOptions& options);
  /// Returns once `file` is in kRemote, or in kDelegated and able to execute `action`.
  Status wait_for_route(Lock& lock, InodeId inode, File& file, Action action,
                        const CallOptions& options);
  Result<pb::LockReply> call_shard(Action action, const pb::LockRequest& request,
                                   const CallOptions& options);
  Status recall_delegation(pb::LockRequest request, const CallOptions& options);
  /// Returns the delegation on `inode` whose recall timed out, or 0.
  uint64_t get_overdue_delegation(InodeId inode);
  void set_overdue_delegation(InodeId inode, uint64_t delegation);
  bool has_lease(InodeId inode, const File& file);
  void set_phase(File& file, Phase phase);

  void run_transitions(const std::stop_token& stop_token);
  /// Returns the call that ends the phase of `file`, to be started without the lock.
  std::function<void()> make_transition_call(FileKey key, const File& file,
                                             const std::stop_token& stop_token);
  void finish_acquisition(FileKey key, const Result<pb::LockDelegation>& reply,
                          const LeaseReceipt& receipt);
  void finish_return(FileKey key, const Result<pb::Empty>& reply);

  MetaClient& meta_;
  MetadataCache& cache_;
  std::mutex mutex_;
  std::condition_variable_any changed_;
  std::map<FileKey, File> files_;
  std::map<InodeId, uint64_t> overdue_delegations_;
  uint64_t change_count_ = 0;
  std::jthread thread_;
};

}  // namespace exnode::client
