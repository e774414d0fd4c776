#pragma once

#include <fuse_lowlevel.h>

#include <atomic>
#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <thread>
#include <vector>

#include "client/file/file_io.h"
#include "client/namespace/lock_client.h"
#include "common/clock.h"
#include "common/file.h"
#include "common/task_pool.h"
#include "mount/fuse/request_admission.h"
#include "mount/load/load_monitor.h"

namespace exnode::mount {

/// Serves a FUSE session. The thread that receives a request also handles it and may block, while
/// another one, started if necessary, keeps receiving. Receivers poll briefly before they sleep,
/// which saves a wake-up per request (journal/kernel-caching.md).
class FuseWorkerPool {
 public:
  /// Calls that wait for write-back or locks take no thread that other requests need.
  static constexpr size_t kMaxThreadCount =
      2048 + client::kMaxWriteWaiterCount + client::LockClient::kMaxWaiterCount;

  /// `on_disconnect` runs once, on a worker, if the kernel ends the session.
  FuseWorkerPool(fuse_session* session, LoadMonitor& load_monitor,
                 std::function<void()> on_disconnect);
  /// Waits for the requests in progress.
  ~FuseWorkerPool();

 private:
  struct ParkedWorker {
    std::condition_variable resumed;
    bool is_resumed = false;
  };

  enum class ParkResult : uint8_t { kOnlyReceiver, kResumed, kTimedOut };

  void run();
  /// For a request that may wait for further requests of this process. Queues it without a thread
  /// if those could find no worker.
  void handle_nesting_request(const fuse_buf& buffer);
  void handle_request(const fuse_buf& buffer);
  /// Returns the number of workers that the waiting requests and their reserve need.
  size_t get_required_worker_count() const;
  /// Returns false if this worker is no longer needed, the pool stops or the session ends.
  bool receive_request(fuse_buf& buffer);
  /// Sleeps until add_receiver selects this worker, unless it is the only receiver.
  ParkResult park_worker();
  void add_receiver();
  /// Starts workers until there are `worker_count`. Returns false at the process's thread limit.
  /// Requires `mutex_`.
  bool start_workers(size_t worker_count);
  /// Returns false if a further lock wait would take a worker that the lock's release may need.
  bool admit_lock_wait();

  fuse_session* const session_;
  LoadMonitor& load_monitor_;
  const std::function<void()> on_disconnect_;
  const Duration spin_duration_;
  FileDescriptor stop_event_;
  RequestAdmission admission_{kMaxThreadCount, geteuid()};
  std::atomic<int> receiver_count_ = 0;
  std::atomic<size_t> lock_wait_count_ = 0;
  std::atomic<bool> is_stopping_ = false;
  std::once_flag disconnect_flag_;
  std::mutex mutex_;
  std::vector<std::shared_ptr<ParkedWorker>> parked_workers_;
  size_t worker_count_ = 0;
  size_t nesting_count_ = 0;  ///< The workers in handle_nesting_request.
  /// Those workers take these next.
  std::deque<std::string> queued_requests_;
  TaskPool threads_{kMaxThreadCount, "fuse", /*idle_timeout=*/1s};
};

}  // namespace exnode::mount
