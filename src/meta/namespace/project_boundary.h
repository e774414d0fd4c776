#pragma once

#include "meta/context.h"
#include "protocol/operations/project.h"

/// No rename or link crosses the boundary of a project, so a tree's usage is that of its project.
namespace exnode::meta {

/// Fails with EXDEV unless the two directories of a rename have one project.
Status check_same_project(ProjectId source_project, ProjectId target_project);

/// Returns the project that `inode` has with a new name in a directory of `project`. One without a
/// name, or of a deleted project, joins `project` if that has the space. The root of a project that
/// returns from the trash keeps its own.
Result<ProjectId> select_link_project(CommandContext& context, const pb::Inode& inode,
                                      ProjectId project);

/// Moves `inode` and its usage to `project`. The caller stores it.
void set_inode_project(Transaction& store, pb::Inode& inode, ProjectId project);

}  // namespace exnode::meta
