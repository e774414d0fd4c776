#include "pacing/background_queue.h"

#include <algorithm>

namespace exnode {

BackgroundQueue::Ticket BackgroundQueue::add_waiter(BackgroundClass work_class) {
  // A class saves no credit while it is idle.
  Duration& weighted_time = weighted_times_[std::to_underlying(work_class)];
  weighted_time = std::max(weighted_time, virtual_time_);
  return waiters_.insert(waiters_.end(), work_class);
}

bool BackgroundQueue::is_next(Ticket ticket) const {
  return ticket == std::ranges::min_element(waiters_, {}, [&](BackgroundClass work_class) {
           return weighted_times_[std::to_underlying(work_class)];
         });
}

void BackgroundQueue::remove_waiter(Ticket ticket) {
  if (is_next(ticket)) {
    virtual_time_ = std::max(virtual_time_, weighted_times_[std::to_underlying(*ticket)]);
  }
  waiters_.erase(ticket);
}

void BackgroundQueue::charge_class(BackgroundClass work_class, Duration duration) {
  const size_t index = std::to_underlying(work_class);
  weighted_times_[index] += duration / kBackgroundClassPolicies[index].weight;
}

}  // namespace exnode
