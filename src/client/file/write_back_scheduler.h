#pragma once

#include <absl/container/flat_hash_set.h>

#include <functional>
#include <memory>
#include <mutex>
#include <stop_token>

namespace exnode::client {

class FileWriter;

/// Keeps the files that have dirty bytes alive, and runs their background uploads. Thread-safe.
class WriteBackScheduler {
 public:
  WriteBackScheduler();
  ~WriteBackScheduler();

  void add_file(std::shared_ptr<FileWriter> file);
  /// The caller must hold another reference to `file`.
  void remove_file(const std::shared_ptr<FileWriter>& file);
  /// Starts uploading the dirty bytes of every file, or only those that are due. Does not block.
  void start_write_back(bool is_urgent);

  /// Runs `task`, which may block, on a worker thread, unless the scheduler has stopped.
  void post_task(std::function<void()> task);
  /// Cancels and joins the tasks, and drops the files.
  void stop();
  std::stop_token get_stop_token() const { return stop_source_.get_token(); }

 private:
  struct Workers;

  std::stop_source stop_source_;
  std::unique_ptr<Workers> workers_;
  std::mutex mutex_;
  bool is_stopped_ = false;
  absl::flat_hash_set<std::shared_ptr<FileWriter>> dirty_files_;
};

}  // namespace exnode::client
