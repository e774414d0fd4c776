// Interprets the text of /proc/TID/status. These functions allocate nothing.
#pragma once

#include <string_view>

namespace exnode::mount {

/// Returns whether the kernel has begun to end the thread, by SIGKILL or for a core dump.
bool is_being_killed(std::string_view status);

/// Also returns true if a pending signal will end the thread when its system call returns.
bool has_fatal_signal(std::string_view status);

}  // namespace exnode::mount
