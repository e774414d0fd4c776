#include "rpc/runtime.h"

#include <asio/basic_waitable_timer.hpp>

#include "common/background_thread.h"
#include "common/error.h"
#include "common/polling.h"
#include "rpc/event_loop.h"

namespace exnode::rpc {

class TimerState final : public LoopResource, public std::enable_shared_from_this<TimerState> {
 public:
  /// A `period` of zero runs `task` once.
  static std::shared_ptr<TimerState> start(const std::shared_ptr<EventLoop>& loop, Duration delay,
                                           Duration period, Task task) {
    auto state = std::make_shared<TimerState>(loop, period, std::move(task));
    loop->post([state, deadline = Clock::now() + delay] {
      state->loop_->add_resource(state);
      state->arm(deadline);
    });
    return state;
  }

  TimerState(std::shared_ptr<EventLoop> loop, Duration period, Task task)
      : loop_(std::move(loop)),
        timer_(loop_->get_context()),
        period_(period),
        task_(std::make_shared<Task>(std::move(task))) {}

  void cancel() {
    if (clear_task()) loop_->post([self = shared_from_this()] { self->shut_down(); });
  }

  void shut_down() override {
    clear_task();
    timer_.cancel();
    loop_->remove_resource(this);
  }

 private:
  bool clear_task() {
    const std::lock_guard lock(mutex_);
    return std::exchange(task_, nullptr) != nullptr;
  }

  void arm(TimePoint deadline) {
    timer_.expires_at(deadline);
    timer_.async_wait([self = shared_from_this()](std::error_code) { self->run_task(); });
  }

  void run_task() {
    const std::lock_guard lock(mutex_);
    // The copy keeps a task alive that cancels its own timer.
    if (const auto task = task_) (*task)();
    if (!task_ || period_ == Duration::zero()) return shut_down();
    const TimePoint now = Clock::now();
    const TimePoint deadline = timer_.expiry() + period_;
    arm(deadline > now ? deadline : now + period_);
  }

  std::shared_ptr<EventLoop> loop_;
  asio::basic_waitable_timer<Clock> timer_;
  Duration period_;
  std::recursive_mutex mutex_;  // Held while the task runs.
  std::shared_ptr<Task> task_;
};

Timer& Timer::operator=(Timer&& other) noexcept {
  cancel();
  state_ = std::move(other.state_);
  return *this;
}

void Timer::cancel() {
  if (state_) state_->cancel();
}

Runtime::Runtime(size_t thread_count, const std::string& thread_name) {
  CHECK(thread_count > 0);
  for (size_t index = 0; index < thread_count; ++index) {
    loops_.push_back(std::make_shared<EventLoop>(thread_name));
  }
}

Runtime::~Runtime() { stop(); }

void Runtime::stop() {
  for (const auto& loop : loops_) loop->stop();
}

void Runtime::enable_polling() {
  for (const auto& loop : loops_) loop->post(exnode::enable_polling);
}

void Runtime::lower_priority() {
  for (const auto& loop : loops_) loop->post([] { set_background_thread(true); });
}

void Runtime::post(Task task) { select_loop()->post(std::move(task)); }

void Runtime::post_after(Duration delay, Task task) {
  TimerState::start(select_loop(), delay, {}, std::move(task));
}

Timer Runtime::start_timer(Duration delay, Task task) {
  return Timer(TimerState::start(select_loop(), delay, {}, std::move(task)));
}

Timer Runtime::start_periodic_timer(Duration period, Task task) {
  CHECK(period > Duration::zero());
  return Timer(TimerState::start(select_loop(), period, period, std::move(task)));
}

bool Runtime::is_io_thread() { return EventLoop::is_loop_thread(); }

const std::shared_ptr<EventLoop>& Runtime::select_loop() {
  return loops_[next_loop_index_.fetch_add(1, std::memory_order_relaxed) % loops_.size()];
}

}  // namespace exnode::rpc
