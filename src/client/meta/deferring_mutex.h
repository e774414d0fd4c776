#pragma once

#include <functional>
#include <mutex>
#include <utility>
#include <vector>

namespace exnode::client {

/// A mutex whose holder queues tasks, such as sends and callbacks, that run in order on its thread
/// once it unlocks.
class DeferringMutex {
 public:
  using Task = std::move_only_function<void()>;

  void lock() { mutex_.lock(); }
  void unlock() {
    std::vector<Task> tasks = std::exchange(tasks_, {});
    mutex_.unlock();
    for (Task& task : tasks) task();
  }
  /// The caller must hold the mutex.
  void defer(Task task) { tasks_.push_back(std::move(task)); }

 private:
  std::mutex mutex_;
  std::vector<Task> tasks_;
};

}  // namespace exnode::client
