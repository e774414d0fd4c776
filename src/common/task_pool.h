#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <thread>
#include <vector>

namespace exnode {

/// Runs tasks that may block, and adds a thread, up to a limit, whenever none is idle. Tasks
/// start in the order of posting. Thread-safe.
class TaskPool {
 public:
  using Task = std::move_only_function<void()>;

  TaskPool(size_t max_thread_count, const char* thread_name)
      : max_thread_count_(max_thread_count), thread_name_(thread_name) {}
  ~TaskPool() { stop(); }

  void post(Task task);
  /// Runs the queued tasks and joins the threads. Later tasks are dropped.
  void stop();

 private:
  void run();

  const size_t max_thread_count_;
  const char* const thread_name_;
  std::mutex mutex_;
  std::condition_variable task_posted_;
  std::deque<Task> tasks_;
  std::vector<std::jthread> threads_;
  size_t idle_count_ = 0;
  bool is_stopped_ = false;
};

}  // namespace exnode
