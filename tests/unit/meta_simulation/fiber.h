#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>
#include <thread>

namespace exnode::simulation {

/// Runs blocking code within the simulation. It has a thread, but that runs only while the caller
/// of resume() waits, so a seed still determines the order of all events.
class Fiber {
 public:
  /// `body` starts at the first resume(), and must have returned before the destructor runs.
  explicit Fiber(std::function<void()> body)
      : thread_([this, body = std::move(body)] {
          current_fiber = this;
          wait_for_state(true);
          body();
          is_finished_ = true;
          set_state(false);
        }) {}

  static Fiber& get_current() { return *current_fiber; }
  bool is_finished() const { return is_finished_; }

  /// Returns once the fiber has suspended itself or finished.
  void resume() {
    set_state(true);
    wait_for_state(false);
  }
  /// Only the fiber itself calls this.
  void suspend() {
    set_state(false);
    wait_for_state(true);
  }

 private:
  void set_state(bool is_running) {
    {
      const std::lock_guard lock(mutex_);
      is_running_ = is_running;
    }
    state_changed_.notify_all();
  }
  void wait_for_state(bool is_running) {
    std::unique_lock lock(mutex_);
    state_changed_.wait(lock, [&] { return is_running_ == is_running; });
  }

  static inline thread_local Fiber* current_fiber = nullptr;
  std::mutex mutex_;
  std::condition_variable state_changed_;
  bool is_running_ = false;
  bool is_finished_ = false;
  std::jthread thread_;
};

}  // namespace exnode::simulation
