#pragma once

#include <span>

#include "client/data/depot_connection.h"

namespace exnode::client {

/// While it exists, learns for which depots the reads and writes of the constructing thread wait.
/// A thread has at most one.
class WaitObserver {
 public:
  WaitObserver() { current_ = this; }
  WaitObserver(const WaitObserver&) = delete;
  WaitObserver& operator=(const WaitObserver&) = delete;
  virtual ~WaitObserver() { current_ = nullptr; }

  /// Returns null if the calling thread has none.
  static WaitObserver* get_current() { return current_; }

  /// The thread has been blocked since `start_time`, when the replies of `depots` were missing.
  virtual void record_depot_wait(Transfer transfer, std::span<const DepotId> depots,
                                 TimePoint start_time) = 0;

 private:
  static inline thread_local WaitObserver* current_ = nullptr;
};

}  // namespace exnode::client
