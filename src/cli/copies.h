#pragma once

#include "mount/control/control_client.h"
#include "proto/copies.pb.h"

namespace exnode::cli {

/// Returns the directory entry that `path` leads to, following symbolic links.
Result<pb::CopyControl::Entry> resolve_entry(const mount::ControlClient& client,
                                             const std::filesystem::path& path);

Result<pb::CopyStatus> fetch_copy_status(mount::ControlClient& client,
                                         const pb::CopyControl::Entry& entry);

/// As op::kGetLayout, for any user who may read the file.
Result<pb::GetLayoutReply> fetch_readable_layout(mount::ControlClient& client,
                                                 const pb::CopyControl::Entry& entry,
                                                 const pb::GetLayoutRequest& request);

}  // namespace exnode::cli
