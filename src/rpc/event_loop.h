#pragma once

#include <absl/container/flat_hash_set.h>

#include <asio/executor_work_guard.hpp>
#include <asio/io_context.hpp>
#include <memory>
#include <mutex>
#include <thread>

#include "rpc/runtime.h"

namespace exnode::rpc {

/// An object with asynchronous operations, which must end before its loop's thread can exit.
class LoopResource {
 public:
  virtual ~LoopResource() = default;
  /// Cancels the operations and removes the resource from its loop. Runs on the loop's thread.
  virtual void shut_down() = 0;
};

/// One I/O thread. Every object that holds an Asio handle shares ownership of its loop.
class EventLoop : public std::enable_shared_from_this<EventLoop> {
 public:
  explicit EventLoop(const std::string& thread_name);

  /// Queues `task`, in order. Returns false, without consuming it, if the loop has been stopped.
  bool post(Task&& task);
  /// Runs `task` and waits for it. Does nothing if the loop has been stopped.
  void run_and_wait(Task task);
  /// Runs the queued tasks, shuts down the resources and joins the thread.
  void stop();

  asio::io_context& get_context() { return context_; }
  static bool is_loop_thread();

  // Only on the loop's thread.
  void add_resource(std::shared_ptr<LoopResource> resource);
  void remove_resource(LoopResource* resource);

 private:
  asio::io_context context_{1};
  asio::executor_work_guard<asio::io_context::executor_type> work_guard_{context_.get_executor()};
  absl::flat_hash_set<std::shared_ptr<LoopResource>> resources_;
  std::mutex mutex_;
  bool is_stopped_ = false;
  std::thread thread_;
};

}  // namespace exnode::rpc
