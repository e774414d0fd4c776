#include "client/file/write_back_scheduler.h"

#include <asio/post.hpp>
#include <asio/thread_pool.hpp>
#include <vector>

#include "client/file/file_writer.h"

namespace exnode::client {

/// Workers mostly wait for depots, so their number does not depend on the cores.
constexpr size_t kWorkerCount = 24;

struct WriteBackScheduler::Workers {
  asio::thread_pool pool{kWorkerCount};
};

WriteBackScheduler::WriteBackScheduler() : workers_(std::make_unique<Workers>()) {}

WriteBackScheduler::~WriteBackScheduler() = default;

void WriteBackScheduler::add_file(std::shared_ptr<FileWriter> file) {
  const std::lock_guard lock(mutex_);
  dirty_files_.insert(std::move(file));
}

void WriteBackScheduler::remove_file(const std::shared_ptr<FileWriter>& file) {
  const std::lock_guard lock(mutex_);
  dirty_files_.erase(file);
}

void WriteBackScheduler::start_write_back(bool is_urgent) {
  std::unique_lock lock(mutex_);
  const std::vector files(dirty_files_.begin(), dirty_files_.end());
  lock.unlock();
  for (const auto& file : files) file->start_write_back(is_urgent);
}

void WriteBackScheduler::post_task(std::function<void()> task) {
  const std::lock_guard lock(mutex_);
  if (!is_stopped_) asio::post(workers_->pool, std::move(task));
}

void WriteBackScheduler::stop() {
  std::unique_lock lock(mutex_);
  is_stopped_ = true;
  const auto files = std::exchange(dirty_files_, {});
  lock.unlock();
  stop_source_.request_stop();
  workers_->pool.join();
}

}  // namespace exnode::client
