#include "rpc/event_loop.h"

#include <pthread.h>

#include <asio/post.hpp>
#include <future>

#include "common/error.h"
#include "common/polling.h"

namespace exnode::rpc {
namespace {

constexpr size_t kMaxThreadNameSize = 15;

thread_local bool is_current_thread_a_loop = false;

}  // namespace

EventLoop::EventLoop(const std::string& thread_name)
    : thread_([this, name = thread_name.substr(0, kMaxThreadNameSize)] {
        pthread_setname_np(pthread_self(), name.c_str());
        is_current_thread_a_loop = true;
        while (!context_.stopped()) {
          const AdaptiveWait wait;
          // The handler's time counts as waiting, which only makes polling rarer.
          if (!wait.poll_until([&] { return context_.poll_one() > 0 || context_.stopped(); })) {
            context_.run_one();
          }
        }
      }) {}

bool EventLoop::is_loop_thread() { return is_current_thread_a_loop; }

bool EventLoop::post(Task&& task) {
  const std::lock_guard lock(mutex_);
  if (is_stopped_) return false;
  asio::post(context_, std::move(task));
  return true;
}

void EventLoop::run_and_wait(Task task) {
  CHECK(!is_loop_thread());
  std::packaged_task<void()> packaged_task(std::move(task));
  const auto completion = packaged_task.get_future();
  if (post(std::move(packaged_task))) completion.wait();
}

void EventLoop::stop() {
  CHECK(!is_loop_thread());
  {
    const std::lock_guard lock(mutex_);
    if (std::exchange(is_stopped_, true)) return;
  }
  // This follows every accepted task, so no resource is added after it.
  asio::post(context_, [this] {
    for (const auto& resource : std::exchange(resources_, {})) resource->shut_down();
  });
  work_guard_.reset();
  thread_.join();
}

void EventLoop::add_resource(std::shared_ptr<LoopResource> resource) {
  resources_.insert(std::move(resource));
}

void EventLoop::remove_resource(LoopResource* resource) { resources_.erase(resource); }

}  // namespace exnode::rpc
