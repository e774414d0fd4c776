#pragma once

#include "cli/command.h"

namespace exnode::cli {

/// Adds `restore` to `exnode meta`.
void add_meta_restore_command(CLI::App& command);
/// Adds `restore` to `exnode cluster`.
void add_cluster_restore_command(CLI::App& command);

}  // namespace exnode::cli
