#include "mount/append_sequencer.h"

#include <thread>

namespace exnode::mount {

std::optional<AppendSequencer::Append> AppendSequencer::receive_request(
    absl::FunctionRef<std::optional<Append>()> receive) {
  std::atomic<int>& receiver_count = receiver_counts_[counter_index_];
  ++receiver_count;
  const std::optional<Append> append = receive();
  if (append) {
    const std::lock_guard lock(mutex_);
    appends_.insert(*append);
  }
  --receiver_count;
  return append;
}

void AppendSequencer::wait_for_predecessors(Append append) {
  // A thread may have taken a predecessor from the queue without having registered it yet.
  for (size_t index = 0; index < receiver_counts_.size(); ++index) {
    while (receiver_counts_[index] != 0) {
      counter_index_ = 1 - index;
      std::this_thread::yield();
    }
  }
  std::unique_lock lock(mutex_);
  finished_.wait(lock, [&] { return *appends_.lower_bound({append.first, 0}) == append; });
}

void AppendSequencer::finish_append(Append append) {
  const std::lock_guard lock(mutex_);
  appends_.erase(appends_.find(append));
  finished_.notify_all();
}

}  // namespace exnode::mount
