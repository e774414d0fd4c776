#pragma once

#include <absl/container/flat_hash_set.h>

#include <condition_variable>
#include <deque>
#include <functional>
#include <list>
#include <map>
#include <memory>
#include <mutex>
#include <stop_token>
#include <thread>
#include <vector>

#include "client/file/fair_share.h"

namespace exnode::client {

class FileWriter;

/// Keeps the files that have dirty bytes alive, and runs their background uploads on threads that
/// a FairShare divides. Thread-safe.
class WriteBackScheduler {
 public:
  ~WriteBackScheduler() { stop(); }

  void add_file(std::shared_ptr<FileWriter> file);
  /// The caller must hold another reference to `file`.
  void remove_file(const std::shared_ptr<FileWriter>& file);
  std::vector<std::shared_ptr<FileWriter>> list_files();
  /// Starts uploading the dirty bytes of every file, or only those that are due. Does not block.
  void start_write_back(bool is_urgent);
  /// Makes every dirty file under `policy` upload. Streams under other policies keep their open
  /// batches, whose tails would be staged. Does nothing shortly after another such call.
  void reclaim_memory(PolicyId policy);

  /// Runs `task`, which may block, on a worker thread, unless the scheduler stops first. The tasks
  /// of one account start in order, and accounts take turns.
  void post_task(Account account, std::function<void()> task, uint64_t upload_length = UINT64_MAX);
  /// Cancels and joins the tasks, and drops the files.
  void stop();
  std::stop_token get_stop_token() const { return stop_source_.get_token(); }

 private:
  /// Workers mostly wait for depots, so their number does not depend on the cores. One account gets
  /// 24 for long uploads. A short upload has weight 1, so that enough run at once to share stripes.
  static constexpr uint64_t kLongUploadWeight = 8;
  static constexpr uint64_t kWeightLimit = 36 * kLongUploadWeight;

  struct QueuedTask {
    std::function<void()> function;
    uint64_t weight = 0;
  };

  struct AdmittedTask {
    std::function<void()> function;
    std::unique_ptr<FairShare::Charge> charge;
  };

  /// Moves tasks to `admitted_tasks_`, and provides a thread for each. Requires `mutex_`.
  void admit_tasks();
  void run_worker();

  std::stop_source stop_source_;
  FairShare worker_share_{kWeightLimit};
  std::mutex mutex_;
  std::condition_variable task_admitted_;
  bool is_stopped_ = false;
  absl::flat_hash_set<std::shared_ptr<FileWriter>> dirty_files_;
  std::map<Account, std::deque<QueuedTask>> queued_tasks_;
  absl::flat_hash_map<PolicyId, TimePoint> next_reclaim_times_;
  std::list<Account> turns_;  ///< The keys of `queued_tasks_`, least recently served first.
  std::deque<AdmittedTask> admitted_tasks_;
  size_t unfinished_count_ = 0;  ///< Of the admitted tasks, running ones included.
  std::vector<std::jthread> workers_;
};

}  // namespace exnode::client
