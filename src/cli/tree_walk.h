#pragma once

#include <absl/functional/function_ref.h>

#include <filesystem>

#include "common/error.h"
#include "common/ids.h"

namespace exnode::cli {

using InodeVisitor =
    absl::FunctionRef<Status(InodeId inode, bool is_directory, const std::filesystem::path& path)>;

/// Visits each regular file and directory below the directory `root` once, a directory before its
/// entries, without following symbolic links or entering other mounts.
///
/// Entries may vanish or move meanwhile. As a moved one can evade a pass, the walk is repeated
/// until two passes see the same tree, a bounded number of times. An error of `visitor` ends the
/// walk. A directory that cannot be read does not, and is reported at the end.
Status walk_tree(const std::filesystem::path& root, InodeVisitor visitor);

}  // namespace exnode::cli
