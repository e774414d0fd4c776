#include "meta/recovery/project_repair.h"

#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <map>

#include "client/fsck/namespace_scanner.h"
#include "exnode/link_names.h"
#include "protocol/operations/project.h"

namespace exnode::meta {
namespace {

class ProjectRepair {
 public:
  ProjectRepair(client::MetaClient& client, const client::CallOptions& options,
                ProjectStepSender send_step)
      : client_(client), options_(options), scanner_(client, options), send_step_(send_step) {}

  Status run(bool has_assigned_inodes) {
    // These come first, so that a step fails once the table below is outdated.
    for (ShardId shard = 0; shard < client_.get_cluster()->get_shard_count(); ++shard) {
      const auto progress = TRY(client_.call(op::kGetAssignmentProgress, shard, {}, options_));
      assignment_numbers_.push_back(progress.assignment().number());
    }
    const auto table = TRY(client_.call(op::kListProjects, kRootShard, {}, options_));
    if (table.projects().empty() && !has_assigned_inodes) return {};
    directory_projects_[kRootInode] = 0;
    for (const pb::Project& project : table.projects()) {
      roots_[project.id()] = project.root();
      directory_projects_[project.root()] = project.id();
    }
    // A new inode inherits the wrong project until its directory has been corrected.
    for (uint64_t earlier_count = UINT64_MAX;
         std::exchange(earlier_count, change_count_) != change_count_;) {
      TRY(run_pass());
    }
    if (change_count_ != 0) spdlog::warn("corrected the projects of {} inodes", change_count_);
    const auto state = TRY(client_.call(op::kListProjects, kRootShard, {}, options_)).state();
    if (state.assignment().number() == table.state().assignment().number()) return {};
    return make_error(ErrorCode::kConflict, "a project was created or deleted during the repair");
  }

 private:
  using Request = pb::RepairNamespaceRequest;

  Status run_pass() {
    TRY(scanner_.scan_inodes([&](const pb::Inode& inode) {
      if (S_ISDIR(inode.mode()) && inode.link_count() != 0) parents_[inode.id()] = inode.parent();
      return Status();
    }));
    TRY(scanner_.scan_inodes([&](const pb::Inode& inode) { return check_inode(inode); }));
    for (auto& [key, request] : requests_) TRY(send_request(key.first, request));
    return {};
  }

  /// Returns nothing if the ancestors of `directory` are unknown.
  std::optional<ProjectId> find_project(InodeId directory) {
    std::vector<InodeId> path;
    for (; !directory_projects_.contains(directory); directory = parents_.at(directory)) {
      if (!parents_.contains(directory) || path.size() > parents_.size()) return std::nullopt;
      path.push_back(directory);
    }
    const ProjectId project = directory_projects_.at(directory);
    for (const InodeId descendant : path) directory_projects_[descendant] = project;
    return project;
  }

  std::optional<ProjectId> find_file_project(pb::Inode file) {
    select_existing_name(file);
    if (!file.is_link_name_removed()) return find_project(file.link_directory());
    // No remaining name is recorded. Shard 0 may reuse the ID of a project that it does not list.
    return 0;
  }

  Status check_inode(const pb::Inode& inode) {
    const bool is_directory = S_ISDIR(inode.mode());
    const ShardId shard = get_shard(inode.id());
    // Another name of the file may be in the project that it has.
    const bool may_have_other_name =
        !is_directory && (inode.link_count() > 1 || inode.is_link_name_removed());
    if (inode.link_count() == 0 || shard >= assignment_numbers_.size() ||
        (may_have_other_name && roots_.contains(inode.project())))
      return {};
    const auto project = is_directory ? find_project(inode.id()) : find_file_project(inode);
    if (!project || *project == inode.project()) return {};
    Request& request = requests_[{shard, *project}];
    request.add_inodes(inode.id());
    request.set_project(*project);
    return request.inodes_size() < op::kMaxAssignedInodeCount ? Status()
                                                              : send_request(shard, request);
  }

  Status send_request(ShardId shard, Request& request) {
    if (request.inodes().empty()) return {};
    if (roots_.contains(request.project())) request.set_project_root(roots_.at(request.project()));
    request.set_assignment_number(assignment_numbers_[shard]);
    TRY(send_step_(shard, request));
    change_count_ += request.inodes_size();
    request.Clear();
    return {};
  }

  client::MetaClient& client_;
  const client::CallOptions& options_;
  client::NamespaceScanner scanner_;
  ProjectStepSender send_step_;
  std::vector<uint64_t> assignment_numbers_;  ///< By shard.
  std::map<ProjectId, InodeId> roots_;
  absl::flat_hash_map<InodeId, InodeId> parents_;
  absl::flat_hash_map<InodeId, ProjectId> directory_projects_;
  std::map<std::pair<ShardId, ProjectId>, Request> requests_;  ///< Not yet sent.
  uint64_t change_count_ = 0;
};

}  // namespace

Status repair_projects(client::MetaClient& client, const client::CallOptions& options,
                       bool has_assigned_inodes, ProjectStepSender send_step) {
  return ProjectRepair(client, options, send_step).run(has_assigned_inodes);
}

}  // namespace exnode::meta
