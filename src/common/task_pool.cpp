#include "common/task_pool.h"

namespace exnode {

void TaskPool::post(Task task) {
  const std::lock_guard lock(mutex_);
  if (is_stopped_) return;
  tasks_.push_back(std::move(task));
  if (tasks_.size() > idle_count_ && threads_.size() < max_thread_count_) {
    threads_.emplace_back([this] { run(); });
  }
  task_posted_.notify_one();
}

void TaskPool::stop() {
  {
    const std::lock_guard lock(mutex_);
    is_stopped_ = true;
  }
  task_posted_.notify_all();
  threads_.clear();
}

void TaskPool::run() {
  pthread_setname_np(pthread_self(), thread_name_);
  std::unique_lock lock(mutex_);
  while (true) {
    ++idle_count_;
    task_posted_.wait(lock, [&] { return is_stopped_ || !tasks_.empty(); });
    --idle_count_;
    if (tasks_.empty()) return;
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
