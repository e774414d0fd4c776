#include "client/namespace/project_resolver.h"

#include <ranges>

#include "exnode/link_names.h"
#include "protocol/operations/namespace.h"
#include "protocol/operations/project.h"

namespace exnode::client {
namespace {

/// Bounds the walks that renames of ancestors invalidate.
constexpr int kMaxAttemptCount = 1000;

class ProjectResolver {
 public:
  ProjectResolver(MetaClient& meta, const std::stop_token& stop_token)
      : meta_(meta), options_{.stop_token = stop_token} {}

  Result<ProjectId> resolve_project(InodeId id) {
    const auto state = TRY(meta_.call(op::kGetProjectState, kRootShard, {}, options_));
    for (int attempt = 0; state.is_assigning() && attempt < kMaxAttemptCount; ++attempt) {
      if (TRY(assign_path(state.assignment(), id))) break;
    }
    const auto inode = TRY(fetch_inode(id));
    if (!inode) return make_posix_error(ENOENT);
    return inode->project();
  }

 private:
  Result<std::optional<pb::Inode>> fetch_inode(InodeId id) {
    pb::GetInodesRequest request;
    request.add_inodes(id);
    auto reply = TRY(meta_.call(op::kGetInodes, get_shard(id), request, options_));
    if (reply.inodes().empty()) return std::nullopt;
    return std::move(*reply.mutable_inodes(0));
  }

  Status assign_inode(const pb::ProjectAssignment& assignment, InodeId id) {
    pb::AssignInodesRequest request;
    *request.mutable_assignment() = assignment;
    request.add_inodes(id);
    TRY(meta_.call(op::kAssignInodes, get_shard(id), request, options_));
    return {};
  }

  /// Assigns the ancestors of `id` from the top, and then `id`, if they are in the assignment's
  /// tree. Returns false if one has moved meanwhile.
  Result<bool> assign_path(const pb::ProjectAssignment& assignment, InodeId id) {
    std::vector<pb::Inode> path;
    for (;; id = path.back().link_directory()) {
      auto inode = TRY(fetch_inode(id));
      if (!inode || inode->link_count() == 0) return path.empty();
      if (inode->project() == assignment.new_project()) break;
      if (inode->project() != assignment.old_project()) return true;
      if (id == assignment.root()) {
        TRY(assign_inode(assignment, id));
        break;
      }
      if (id == kRootInode) return true;
      // Records that were read at different times can form a cycle.
      if (std::ranges::count(path, id, &pb::Inode::id) != 0) return false;
      select_existing_name(*inode);
      if (inode->is_link_name_removed()) return true;
      path.push_back(std::move(*inode));
    }
    for (const pb::Inode& inode : std::views::reverse(path)) {
      // The parent has the new project, so a child that it has now can no longer leave the tree.
      pb::LookupRequest request;
      request.set_directory(inode.link_directory());
      request.set_name(inode.link_name());
      const auto reply = meta_.call(op::kLookup, get_shard(request.directory()), request, options_);
      if (!reply && reply.error().posix_errno == ESTALE) return false;
      if (TRY(reply).entry().inode() != inode.id()) return false;
      TRY(assign_inode(assignment, inode.id()));
    }
    return true;
  }

  MetaClient& meta_;
  const CallOptions options_;
};

}  // namespace

Result<bool> resolve_common_project(MetaClient& meta, InodeId first_inode, InodeId second_inode,
                                    const std::stop_token& stop_token) {
  ProjectResolver resolver(meta, stop_token);
  const ProjectId first_project = TRY(resolver.resolve_project(first_inode));
  return TRY(resolver.resolve_project(second_inode)) == first_project;
}

}  // namespace exnode::client
