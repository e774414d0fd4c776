#pragma once

#include <pthread.h>

#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <thread>

namespace exnode::raft {

/// A thread that runs blocking tasks in order.
class Worker {
 public:
  using Task = std::move_only_function<void()>;

  explicit Worker(const char* thread_name) : thread_([this] { run_tasks(); }) {
    pthread_setname_np(thread_.native_handle(), thread_name);
  }
  ~Worker() { stop(); }

  /// Drops `task` after stop().
  void post(Task task) {
    const std::lock_guard lock(mutex_);
    if (is_stopped_) return;
    tasks_.push_back(std::move(task));
    condition_.notify_one();
  }

  /// Runs the queued tasks and joins the thread.
  void stop() {
    {
      const std::lock_guard lock(mutex_);
      is_stopped_ = true;
    }
    condition_.notify_one();
    if (thread_.joinable()) thread_.join();
  }

 private:
  void run_tasks() {
    while (true) {
      std::unique_lock lock(mutex_);
      condition_.wait(lock, [&] { return is_stopped_ || !tasks_.empty(); });
      if (tasks_.empty()) return;
      Task task = std::move(tasks_.front());
      tasks_.pop_front();
      lock.unlock();
      task();
    }
  }

  std::mutex mutex_;
  std::condition_variable condition_;
  std::deque<Task> tasks_;
  bool is_stopped_ = false;
  std::thread thread_;
};

}  // namespace exnode::raft
