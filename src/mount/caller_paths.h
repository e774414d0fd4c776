// The path arguments of the system call in which a request's thread waits. These need the right to
// trace that thread.
#pragma once

#include "mount/request.h"
#include "mount/system_call.h"

namespace exnode::mount {

/// Returns the path in argument `index` of `call`, in the form by which SelfClient reaches the same
/// file, or nullopt if there is none. With `follows_descriptor`, the preceding argument is its
/// directory descriptor.
std::optional<std::string> find_caller_path(const Request& request, const SystemCall& call,
                                            size_t index, bool follows_descriptor);

}  // namespace exnode::mount
