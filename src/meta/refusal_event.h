#pragma once

#include <any>

namespace exnode::meta {

/// An element of CommandContext::events that is delivered even if its command fails.
struct RefusalEvent {
  std::any cause;
};

}  // namespace exnode::meta
