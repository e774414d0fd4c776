#pragma once

#include <functional>
#include <memory>

#include "mount/request.h"

namespace exnode::mount {

using DeferrableHandler = std::move_only_function<Status(Request&)>;

/// Runs `handler` and finishes `request`. While `handler` fails with EAGAIN, it runs again after a
/// delay, on another thread, so that the request waits without a thread.
void serve_deferrable(std::unique_ptr<Request> request, DeferrableHandler handler);

}  // namespace exnode::mount
