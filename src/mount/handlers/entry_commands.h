// Each function checks the caller's permission for a command, and sends it with the preconditions.
#pragma once

#include "mount/request.h"

namespace exnode::mount {

Result<pb::Inode> send_creation(Request& request, pb::CreateRequest command);
Result<pb::Inode> send_link(Request& request, pb::LinkRequest command);
Result<pb::MutationReply> send_removal(Request& request, pb::RemoveRequest command);
Result<pb::MutationReply> send_rename(Request& request, pb::RenameRequest command);

/// Identifies the caller's process. The result has no pass.
pb::Removal describe_removal(const Request& request);

}  // namespace exnode::mount
