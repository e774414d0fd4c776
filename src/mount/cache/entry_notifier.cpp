#include "mount/cache/entry_notifier.h"

#include "common/sleep.h"
#include "mount/cache/kernel_timeouts.h"

namespace exnode::mount {
namespace {

constexpr size_t kMaxThreadCount = 256;
/// A younger lookup may be waiting for the very revocation that the notification completes.
constexpr Duration kMinStallDuration = 2 * kMaxKernelTimeout;
constexpr Duration kPollInterval = 20ms;

}  // namespace

EntryNotifier::EntryNotifier(std::stop_token stop_token)
    : stop_token_(std::move(stop_token)), threads_(kMaxThreadCount, "notify-entry") {}

void EntryNotifier::post_notification(InodeId directory, TaskPool::Task notification) {
  std::unique_lock lock(mutex_);
  const auto [queue, needs_task] = queues_.try_emplace(directory);
  queue->second.push_back(std::move(notification));
  lock.unlock();
  if (needs_task) threads_.post([this, directory] { run_notifications(directory); });
}

void EntryNotifier::run_notifications(InodeId directory) {
  while (true) {
    std::unique_lock lock(mutex_);
    auto& queue = queues_.at(directory);
    if (queue.empty()) {
      queues_.erase(directory);
      return;
    }
    TaskPool::Task notification = std::move(queue.front());
    queue.pop_front();
    lock.unlock();
    while (has_stalled_lookup(directory) && sleep_unless_stopped(kPollInterval, stop_token_)) {
    }
    notification();
  }
}

std::shared_ptr<void> EntryNotifier::start_lookup(InodeId directory) {
  const std::pair lookup(directory, Clock::now());
  const std::lock_guard lock(mutex_);
  lookups_.insert(lookup);
  return {nullptr, [this, lookup](void*) {
            const std::lock_guard guard(mutex_);
            lookups_.erase(lookups_.find(lookup));
          }};
}

bool EntryNotifier::has_stalled_lookup(InodeId directory) {
  const std::lock_guard lock(mutex_);
  const auto oldest = lookups_.lower_bound({directory, TimePoint::min()});
  return oldest != lookups_.end() && oldest->first == directory &&
         Clock::now() - oldest->second > kMinStallDuration;
}

}  // namespace exnode::mount
