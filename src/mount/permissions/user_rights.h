// What a request's caller may do beyond what its user ID allows.
#pragma once

#include "mount/request.h"

namespace exnode::mount {

/// Returns whether the calling thread has `capability` in the mount process's user namespace.
bool has_effective_capability(const Request& request, int capability);

/// Also accepts `capability` in another user namespace that maps the owner and group of `record`.
bool has_inode_capability(const Request& request, const pb::Inode& record, int capability);

/// Returns whether /proc shows the groups and capabilities with which the kernel checked the call.
bool can_read_credentials(const Request& request);

/// Returns the options that make a call of `operation` act for the request's caller.
client::CallOptions make_user_call_options(Request& request, const op::Descriptor& operation);

}  // namespace exnode::mount
