#pragma once

#include "meta/namespace/usage.h"
#include "meta/projects/module.h"
#include "protocol/operations/project.h"
#include "unit/meta_namespace/namespace_fixture.h"

namespace exnode::meta {

class ProjectCluster : public TestNamespace {
 public:
  ProjectCluster() : TestNamespace(register_projects) {}

  pb::ProjectState get_state() const {
    return query(op::kGetProjectState, kRootInode, pb::Empty()).value();
  }

  pb::ChangeProjectRequest make_request(const std::string& name, InodeId root,
                                        ProjectId enclosing_project) const {
    pb::ChangeProjectRequest request;
    request.set_name(name);
    request.set_root(root);
    request.set_enclosing_project(enclosing_project);
    request.set_last_assignment_number(get_state().assignment().number());
    return request;
  }

  ProjectId start_project(const std::string& name, InodeId root) {
    return call(op::kCreateProject, kRootInode, make_request(name, root, get_inode(root).project()))
        .value()
        .new_project();
  }
  void wait_for_assignment() {
    ASSERT_TRUE(shards.run_until([&] { return !get_state().is_assigning(); }));
  }
  ProjectId create_project(const std::string& name, InodeId root) {
    const ProjectId project = start_project(name, root);
    wait_for_assignment();
    return project;
  }
  void delete_project(const std::string& name, ProjectId enclosing_project = 0) {
    ASSERT_TRUE(call(op::kDeleteProject, kRootInode, make_request(name, 0, enclosing_project)));
    wait_for_assignment();
  }

  pb::PolicyUsage get_usage(ProjectId project) {
    pb::GetUsageRequest request;
    request.add_subjects(make_project_subject(project));
    pb::Usage usage;
    for (ShardId shard = 0; shard < kShardCount; ++shard)
      usage.MergeFrom(shards.call(op::kGetUsage, shard, request).value().usages(0));
    return sum_usage(usage);
  }

  /// Expects `project` on exactly the tree at `root`, and returns the number of its inodes.
  uint64_t check_tree(InodeId root, ProjectId project, InodeId directory = kRootInode,
                      bool is_inside = false) {
    uint64_t count = 0;
    const auto page = read_directory(directory).value();
    for (const pb::DirectoryEntry& entry : page.entries()) {
      const bool is_member = is_inside || entry.inode() == root;
      EXPECT_EQ(get_inode(entry.inode()).project(), is_member ? project : 0) << entry.name();
      count += is_member +
               (S_ISDIR(entry.type()) ? check_tree(root, project, entry.inode(), is_member) : 0);
    }
    return count;
  }
};

}  // namespace exnode::meta
