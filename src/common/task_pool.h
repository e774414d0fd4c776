#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <list>
#include <mutex>
#include <thread>

#include "common/clock.h"

namespace exnode {

/// Runs tasks that may block, and adds a thread, up to a limit, whenever none is idle. Threads
/// that were not needed for `idle_timeout` exit, except the last. Tasks start in the order of
/// posting. Thread-safe.
class TaskPool {
 public:
  using Task = std::move_only_function<void()>;

  /// Starts the first thread, so that tasks run even if the process reaches its thread limit.
  TaskPool(size_t max_thread_count, const char* thread_name, Duration idle_timeout = 10s);
  ~TaskPool() { stop(); }

  /// At the process's thread limit, `task` waits for an existing thread.
  void post(Task task);
  /// At the process's thread limit, drops `task` and returns false.
  bool try_post(Task task);
  /// Runs the queued tasks and joins the threads. Later tasks are dropped.
  void stop();

 private:
  using Threads = std::list<std::jthread>;

  /// Provides a thread for one more task; returns false at the process's limit. Requires `mutex_`.
  bool add_thread();
  void run_tasks(Threads::iterator own_thread);

  const size_t max_thread_count_;
  const char* const thread_name_;
  const Duration idle_timeout_;
  std::mutex mutex_;
  std::condition_variable task_posted_;
  std::deque<Task> tasks_;
  Threads threads_;
  std::jthread exited_thread_;  ///< The next thread that exits joins it.
  TimePoint saturation_time_;   ///< When the last task took the only idle thread.
  size_t idle_count_ = 0;
  bool is_stopped_ = false;
};

}  // namespace exnode
