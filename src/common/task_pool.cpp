#include "common/task_pool.h"

#include <system_error>
#include <utility>

#include "common/error.h"

namespace exnode {

TaskPool::TaskPool(size_t max_thread_count, const char* thread_name, Duration idle_timeout)
    : max_thread_count_(max_thread_count), thread_name_(thread_name), idle_timeout_(idle_timeout) {
  const std::lock_guard lock(mutex_);
  CHECK(add_thread());
}

void TaskPool::post(Task task) {
  const std::lock_guard lock(mutex_);
  if (is_stopped_) return;
  add_thread();
  tasks_.push_back(std::move(task));
  task_posted_.notify_one();
}

bool TaskPool::try_post(Task task) {
  const std::lock_guard lock(mutex_);
  if (is_stopped_ || !add_thread()) return false;
  tasks_.push_back(std::move(task));
  task_posted_.notify_one();
  return true;
}

bool TaskPool::add_thread() {
  if (tasks_.size() < idle_count_ || threads_.size() >= max_thread_count_) return true;
  const auto thread = threads_.emplace(threads_.end());
  try {
    *thread = std::jthread([this, thread] { run_tasks(thread); });
  } catch (const std::system_error&) {
    threads_.erase(thread);
    return false;
  }
  return true;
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
