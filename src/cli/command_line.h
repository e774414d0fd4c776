#pragma once

namespace exnode::cli {

/// Runs one `exnode` command. Returns 0 on success, 1 on failure and 2 on invalid usage.
int run_command_line(int argument_count, char** arguments);

}  // namespace exnode::cli
