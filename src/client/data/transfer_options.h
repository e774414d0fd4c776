#pragma once

#include <stop_token>

#include "common/clock.h"
#include "proto/exnode.pb.h"

namespace exnode::client {

struct TransferOptions {
  pb::Priority priority = pb::PRIORITY_FOREGROUND;
  /// How long a read retries while too few fragments are reachable. Slow ones are reachable.
  Duration retry_timeout = 20s;
  std::stop_token stop_token;
  /// Makes a read that has met a missing allocation fail instead of retrying unreachable depots.
  bool is_layout_cached = false;
};

}  // namespace exnode::client
