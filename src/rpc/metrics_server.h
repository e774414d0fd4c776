#pragma once

#include <string>

#include "common/error.h"

namespace exnode::rpc {

/// Serves the process's metrics over HTTP at /metrics of `address`, on one thread that never ends.
/// prometheus-cpp's own server lacks IPv6 on Debian, and gives each idle connection a thread.
Status start_metrics_server(const std::string& address);

}  // namespace exnode::rpc
