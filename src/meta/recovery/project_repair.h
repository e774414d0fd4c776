#pragma once

#include <absl/functional/function_ref.h>

#include "client/meta/meta_client.h"
#include "proto/namespace_repair.pb.h"

namespace exnode::meta {

/// Sends a pb::RepairNamespaceRequest::STEP_SET_PROJECT of the current repair to a shard.
using ProjectStepSender = absl::FunctionRef<Status(ShardId, const pb::RepairNamespaceRequest&)>;

/// Gives each linked inode the project of the nearest root above it that shard 0 lists, since any
/// shard may have lost an assignment. The namespace must be frozen, and its parent links right.
/// Scans nothing if shard 0 lists no project, unless `has_assigned_inodes`.
Status repair_projects(client::MetaClient& client, const client::CallOptions& options,
                       bool has_assigned_inodes, ProjectStepSender send_step);

}  // namespace exnode::meta
