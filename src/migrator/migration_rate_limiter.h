#pragma once

#include <condition_variable>
#include <mutex>

#include "client/meta/meta_client.h"
#include "rpc/runtime.h"

namespace exnode::migrator {

/// Holds a migrator's copies to the rate that shard 0 derives from jobs' latency. Thread-safe.
class MigrationRateLimiter {
 public:
  MigrationRateLimiter(client::MetaClient& meta, rpc::Runtime& runtime);

  /// Returns the rank of an order that starts now. Orders are served by their deadlines and not in
  /// turn, so that a worker is soon free for a repair, and few hold buffers.
  static TimePoint get_deadline(uint64_t order_length);
  /// Blocks until `size` more bytes may be copied, or until a stop is requested. Returns whether
  /// there is a limit.
  bool acquire_tokens(uint64_t size, TimePoint deadline, const std::stop_token& stop_token);
  /// Call it before a copy. After an idle period, it takes a call to find out the limit.
  void wait_for_rate(const std::stop_token& stop_token);

 private:
  struct State;

  void request_rate();

  client::MetaClient& meta_;
  const std::shared_ptr<State> state_;
  rpc::Timer timer_;
};

}  // namespace exnode::migrator
