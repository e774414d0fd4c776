#include "mount/fuse/request_sequencer.h"

#include <thread>

namespace exnode::mount {

std::optional<RequestSequencer::Position> RequestSequencer::receive_request(
    absl::FunctionRef<std::optional<Position>()> receive) {
  std::atomic<int>& receiver_count = receiver_counts_[counter_index_];
  ++receiver_count;
  const std::optional<Position> position = receive();
  if (position) {
    const std::lock_guard lock(mutex_);
    positions_.insert(*position);
  }
  --receiver_count;
  return position;
}

void RequestSequencer::wait_for_receivers() {
  for (size_t index = 0; index < receiver_counts_.size(); ++index) {
    while (receiver_counts_[index] != 0) {
      counter_index_ = 1 - index;
      std::this_thread::yield();
    }
  }
}

bool RequestSequencer::wait_for_predecessors(Position position) {
  // A thread may have taken a predecessor from the queue without having registered it yet.
  wait_for_receivers();
  std::unique_lock lock(mutex_);
  if (is_first(position)) return false;
  finished_.wait(lock, [&] { return is_first(position); });
  return true;
}

bool RequestSequencer::wait_for_predecessors_until(Position position, TimePoint deadline) {
  wait_for_receivers();
  std::unique_lock lock(mutex_);
  return finished_.wait_until(lock, deadline, [&] { return is_first(position); });
}

bool RequestSequencer::is_first(Position position) const {
  return positions_.lower_bound({position.first, 0}) == positions_.lower_bound(position);
}

bool RequestSequencer::is_pending(Position position) {
  const std::lock_guard lock(mutex_);
  return positions_.contains(position);
}

void RequestSequencer::finish_request(Position position) {
  const std::lock_guard lock(mutex_);
  positions_.erase(positions_.find(position));
  finished_.notify_all();
}

}  // namespace exnode::mount
