#include "meta/namespace/project_boundary.h"

#include <cerrno>

#include "meta/namespace/project_keys.h"
#include "meta/namespace/usage.h"

namespace exnode::meta {

Status check_same_project(ProjectId source_project, ProjectId target_project) {
  if (source_project == target_project) return {};
  return make_posix_error(EXDEV, "the source and the target belong to different projects");
}

Result<ProjectId> select_link_project(CommandContext& context, const pb::Inode& inode,
                                      ProjectId project) {
  const Reader& store = context.store;
  if (inode.project() == project || store.get(make_project_key(ProjectTable::kRoots, {inode.id()})))
    return inode.project();
  if (inode.link_count() != 0 && !is_deleted_project(store, inode.project()))
    TRY(check_same_project(inode.project(), project));
  TRY(check_subject_quota(context, make_project_subject(project), inode.policy(),
                          inode.mapped_bytes(), 1));
  return project;
}

void set_inode_project(Transaction& store, pb::Inode& inode, ProjectId project) {
  if (inode.project() == project) return;
  const pb::Inode old_inode = inode;
  inode.set_project(project);
  update_usage(store, &old_inode, &inode);
}

}  // namespace exnode::meta
