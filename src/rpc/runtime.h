#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "common/clock.h"

namespace exnode::rpc {

class EventLoop;
class TimerState;

using Task = std::move_only_function<void()>;

/// Owns a scheduled task. Destruction and assignment cancel it.
class [[nodiscard]] Timer {
 public:
  Timer() = default;
  explicit Timer(std::shared_ptr<TimerState> state) : state_(std::move(state)) {}
  Timer(Timer&&) noexcept = default;
  Timer& operator=(Timer&& other) noexcept;
  ~Timer() { cancel(); }

  /// When this returns, the task will not start again and is not running on another thread. So the
  /// caller must not hold a lock that the task takes. The task may cancel its own timer.
  void cancel();

 private:
  std::shared_ptr<TimerState> state_;
};

/// I/O threads that serve connections, tasks and timers; none of those may block. Thread-safe.
/// It must outlive the Servers and Channels that use it.
class Runtime {
 public:
  explicit Runtime(size_t thread_count = 1, const std::string& thread_name = "io");
  ~Runtime();

  /// Closes all connections, fails pending calls with kCancelled, runs the queued tasks, cancels
  /// the timers and joins the threads. Later tasks are dropped, and later calls fail on the
  /// caller's thread. Idempotent; must not be called on an I/O thread.
  void stop();

  /// Lets the threads poll before they sleep; see AdaptiveWait.
  void enable_polling();
  /// Makes the threads give way to others; see set_background_thread().
  void lower_priority();

  /// Runs `task` on some I/O thread. Tasks keep their order only if there is one thread.
  void post(Task task);
  /// Like start_timer(), but cannot be cancelled.
  void post_after(Duration delay, Task task);
  Timer start_timer(Duration delay, Task task);
  /// Runs `task` once per `period`, first after one period.
  Timer start_periodic_timer(Duration period, Task task);

  /// Returns whether the caller runs on an I/O thread of any Runtime.
  static bool is_io_thread();

  /// Returns the event loops in round-robin order; internal to this module.
  const std::shared_ptr<EventLoop>& select_loop();

 private:
  std::vector<std::shared_ptr<EventLoop>> loops_;
  std::atomic<size_t> next_loop_index_ = 0;
};

}  // namespace exnode::rpc
