#pragma once

#include <functional>
#include <memory>

namespace exnode::meta {

/// Threads for work that may block. It must outlive its strands.
class WorkerPool {
 public:
  using Task = std::move_only_function<void()>;
  /// Queues a task. The tasks of one strand run one at a time, in order.
  using Strand = std::function<void(Task)>;

  explicit WorkerPool(size_t thread_count);
  ~WorkerPool();

  Strand create_strand();
  /// Waits until no task is queued or running; later tasks never run.
  void join();

 private:
  struct Threads;
  std::unique_ptr<Threads> threads_;
};

}  // namespace exnode::meta
