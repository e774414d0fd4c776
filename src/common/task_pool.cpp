#include "common/task_pool.h"

#include <system_error>
#include <utility>

#include "common/error.h"

namespace exnode {

void TaskPool::post(Task task) {
  const std::lock_guard lock(mutex_);
  if (is_stopped_) return;
  tasks_.push_back(std::move(task));
  if (tasks_.size() > idle_count_ && threads_.size() < max_thread_count_) add_thread();
  task_posted_.notify_one();
}

void TaskPool::add_thread() {
  const auto thread = threads_.emplace(threads_.end());
  try {
    *thread = std::jthread([this, thread] { run_tasks(thread); });
  } catch (const std::system_error&) {
    // At the process's thread limit, the task waits for an existing thread.
    threads_.erase(thread);
    CHECK(!threads_.empty());
  }
}

void TaskPool::stop() {
  {
    const std::lock_guard lock(mutex_);
    is_stopped_ = true;
  }
  task_posted_.notify_all();
  threads_.clear();
  exited_thread_ = {};
}

void TaskPool::run_tasks(Threads::iterator own_thread) {
  pthread_setname_np(pthread_self(), thread_name_);
  std::jthread predecessor;  // Joined after the lock is released.
  std::unique_lock lock(mutex_);
  while (true) {
    ++idle_count_;
    task_posted_.wait_for(lock, idle_timeout_, [&] { return is_stopped_ || !tasks_.empty(); });
    --idle_count_;
    if (is_stopped_ && tasks_.empty()) return;
    // Notifications rotate among the idle threads, so a light load lets none of them time out.
    if (idle_count_ < std::max<size_t>(tasks_.size(), 1)) {
      saturation_time_ = Clock::now();
    } else if (!is_stopped_ && Clock::now() - saturation_time_ >= idle_timeout_) {
      predecessor = std::exchange(exited_thread_, std::move(*own_thread));
      threads_.erase(own_thread);
      return task_posted_.notify_one();
    }
    if (tasks_.empty()) continue;
    {
      Task task = std::move(tasks_.front());
      tasks_.pop_front();
      lock.unlock();
      task();
    }
    lock.lock();
  }
}

}  // namespace exnode
