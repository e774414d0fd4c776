#pragma once

#include "mount/process/system_call.h"

namespace exnode::mount {

/// Returns the 64-bit equivalent of `call`, which has the number and registers of the i386 ABI.
/// Returns nullopt on other architectures than x86-64.
std::optional<SystemCall> translate_i386_call(SystemCall call);

}  // namespace exnode::mount
