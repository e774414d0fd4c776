// A file handle, as from name_to_handle_at or an NFS server, contains a node ID. If the kernel no
// longer holds that node, it looks up "." in it. For a directory, it then looks up ".." and the
// directory's name in that parent, until it reaches a directory that it holds (fs/exportfs).
#pragma once

#include "mount/request.h"

namespace exnode::mount {

/// No path walk sends these names.
inline bool is_export_lookup(std::string_view name) { return name == "." || name == ".."; }

/// Answers such a LOOKUP in `inode`, which may be any number. Fails with ESTALE unless the file
/// still has a name.
Status handle_export_lookup(Request& request, InodeId inode, std::string_view name);

}  // namespace exnode::mount
