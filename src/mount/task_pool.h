#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <thread>
#include <vector>

namespace exnode::mount {

/// Runs tasks that may block, and adds a thread, up to a limit, whenever none is idle.
class TaskPool {
 public:
  using Task = std::move_only_function<void()>;

  explicit TaskPool(size_t max_thread_count) : max_thread_count_(max_thread_count) {}
  ~TaskPool() { stop(); }

  void post(Task task);
  /// Runs the queued tasks and joins the threads. Later tasks are dropped.
  void stop();

 private:
  void run();

  const size_t max_thread_count_;
  std::mutex mutex_;
  std::condition_variable task_posted_;
  std::deque<Task> tasks_;
  std::vector<std::jthread> threads_;
  size_t idle_count_ = 0;
  bool is_stopped_ = false;
};

}  // namespace exnode::mount
