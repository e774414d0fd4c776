#include "client/file/write_back_scheduler.h"

#include <spdlog/spdlog.h>

#include "client/file/file_writer.h"

namespace exnode::client {

/// Each waiting writer asks for a pass over all dirty files.
constexpr Duration kMinReclaimInterval = 10ms;
constexpr uint64_t kUploadLengthPerWeight = 2 * kMiB;

void WriteBackScheduler::add_file(std::shared_ptr<FileWriter> file) {
  const std::lock_guard lock(mutex_);
  dirty_files_.insert(std::move(file));
}

void WriteBackScheduler::remove_file(const std::shared_ptr<FileWriter>& file) {
  const std::lock_guard lock(mutex_);
  dirty_files_.erase(file);
}

std::vector<std::shared_ptr<FileWriter>> WriteBackScheduler::list_files() {
  const std::lock_guard lock(mutex_);
  return {dirty_files_.begin(), dirty_files_.end()};
}

void WriteBackScheduler::start_write_back(bool is_urgent) {
  for (const auto& file : list_files()) file->start_write_back(is_urgent);
}

void WriteBackScheduler::reclaim_memory(PolicyId policy) {
  {
    const std::lock_guard lock(mutex_);
    TimePoint& next_time = next_reclaim_times_[policy];
    if (Clock::now() < next_time) return;
    next_time = Clock::now() + kMinReclaimInterval;
  }
  for (const auto& file : list_files()) file->reclaim_memory(policy);
}

void WriteBackScheduler::post_task(Account account, std::function<void()> task,
                                   uint64_t upload_length) {
  const std::lock_guard lock(mutex_);
  if (is_stopped_) return;
  auto& queue = queued_tasks_[account];
  if (queue.empty()) turns_.push_back(account);
  queue.push_back(
      {std::move(task), std::min(1 + upload_length / kUploadLengthPerWeight, kLongUploadWeight)});
  admit_tasks();
}

void WriteBackScheduler::admit_tasks() {
  for (auto turn = turns_.begin(); turn != turns_.end();) {
    const Account account = *turn;
    if (!worker_share_.has_capacity(account)) {
      ++turn;
      continue;
    }
    auto& queue = queued_tasks_.at(account);
    admitted_tasks_.push_back(
        {std::move(queue.front().function),
         std::make_unique<FairShare::Charge>(worker_share_, account, queue.front().weight)});
    queue.pop_front();
    if (queue.empty()) {
      queued_tasks_.erase(account);
    } else {
      turns_.push_back(account);
    }
    turn = turns_.erase(turn);
    try {
      if (workers_.size() < ++unfinished_count_) workers_.emplace_back([this] { run_worker(); });
    } catch (const std::system_error& error) {
      spdlog::debug("an upload waits for an existing thread: {}", error.what());
    }
    task_admitted_.notify_one();
  }
}

void WriteBackScheduler::run_worker() {
  pthread_setname_np(pthread_self(), "write-back");
  std::unique_lock lock(mutex_);
  while (true) {
    task_admitted_.wait(lock, [&] { return is_stopped_ || !admitted_tasks_.empty(); });
    if (admitted_tasks_.empty()) return;
    AdmittedTask task = std::move(admitted_tasks_.front());
    admitted_tasks_.pop_front();
    lock.unlock();
    task.function();
    task.function = nullptr;  // This may destroy a file, which takes other locks.
    lock.lock();
    task.charge.reset();
    --unfinished_count_;
    admit_tasks();
  }
}

void WriteBackScheduler::stop() {
  std::unique_lock lock(mutex_);
  is_stopped_ = true;
  const auto files = std::exchange(dirty_files_, {});
  const auto tasks = std::exchange(queued_tasks_, {});
  turns_.clear();
  lock.unlock();
  stop_source_.request_stop();
  task_admitted_.notify_all();
  workers_.clear();
}

}  // namespace exnode::client
