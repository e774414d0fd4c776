// What a request's caller may do beyond what its user ID allows.
#pragma once

#include "mount/request.h"

namespace exnode::mount {

/// Returns whether the calling thread has `capability` in the mount process's user namespace.
bool has_effective_capability(const Request& request, int capability);

/// Returns the options that make a call of `operation` act for the request's caller.
client::CallOptions make_user_call_options(Request& request, const op::Descriptor& operation);

}  // namespace exnode::mount
