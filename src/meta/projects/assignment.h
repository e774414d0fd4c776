#pragma once

#include "meta/registry.h"
#include "proto/namespace_repair.pb.h"
#include "protocol/operations/project.h"

/// The replicated half of an assignment on each shard. No rename or link crosses a project's
/// boundary, so an unlocked entry of a directory with the new project names an inode that belongs
/// to that project for good. Assigning such an inode is therefore safe at any later time.
namespace exnode::meta {

/// A command event: the shard has a new scan or forward.
struct AssignmentTaskAdded {};

/// From this version on, a namespace repair also corrects the inodes' projects.
inline constexpr uint32_t kProjectRepairFormatVersion = 5;

/// Applies pb::RepairNamespaceRequest::STEP_SET_PROJECT.
Status set_projects(CommandContext& context, const pb::RepairNamespaceRequest& request);

void register_assignment(Registry& registry);

pb::AssignmentProgress load_assignment_progress(const Reader& store);

inline bool has_pending_tasks(const pb::AssignmentProgress& progress) {
  return progress.finished_task_count() < progress.added_task_count();
}

}  // namespace exnode::meta
