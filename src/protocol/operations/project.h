#pragma once

#include "common/error.h"
#include "exnode/cluster_view.h"
#include "proto/exnode.pb.h"
#include "proto/project.pb.h"
#include "protocol/operations/operation.h"

namespace exnode {

using ProjectId = uint32_t;  ///< 0 means none. Never reused.

/// Returns whether inodes are still joining or leaving `project`.
inline bool is_being_assigned(const pb::ProjectState& state, ProjectId project) {
  return state.is_assigning() && (state.assignment().new_project() == project ||
                                  state.assignment().old_project() == project);
}

}  // namespace exnode

namespace exnode::op {

inline constexpr uint32_t kProjectFormatVersion = 4;
inline constexpr int kMaxProjectCount = 10'000;
inline constexpr size_t kMaxProjectNameLength = 64;
/// Bounds each list of an AssignInodesRequest.
inline constexpr int kMaxAssignedInodeCount = 128;

// These go to shard 0.
inline constexpr Operation<pb::ChangeProjectRequest, pb::ProjectAssignment> kCreateProject{
    {1470, "create_project", Kind::kCommand, kAdmin | kRootUser, kProjectFormatVersion},
    kCacheNeutral};
inline constexpr Operation<pb::ChangeProjectRequest, pb::ProjectAssignment> kDeleteProject{
    {1471, "delete_project", Kind::kCommand, kAdmin | kRootUser, kProjectFormatVersion},
    kCacheNeutral};
inline constexpr Operation<pb::Empty, pb::ListProjectsReply> kListProjects{
    {1472, "list_projects", Kind::kQuery, kMeta | kAdmin | kUser}, kCacheNeutral};
inline constexpr Operation<pb::Empty, pb::ProjectState> kGetProjectState{
    {1473, "get_project_state", Kind::kQuery, kMeta | kMount | kAdmin | kUser}, kCacheNeutral};
inline constexpr Operation<pb::ProjectAssignment, pb::Empty> kFinishAssignment{
    {1474, "finish_assignment", Kind::kIdempotentCommand, kInternal, kProjectFormatVersion},
    kCacheNeutral};

// Every shard serves these.
inline constexpr Operation<pb::AssignInodesRequest, pb::Empty> kAssignInodes{
    {1475, "assign_inodes", Kind::kIdempotentCommand, kMeta | kMount, kProjectFormatVersion},
    kCacheNeutral};
inline constexpr Operation<pb::Empty, pb::AssignmentProgress> kGetAssignmentProgress{
    {1476, "get_assignment_progress", Kind::kQuery, kMeta}, kCacheNeutral};

inline Status check_tier_quota_format(const ClusterView& cluster) {
  if (cluster.get_map().format_version() >= kProjectFormatVersion) return {};
  return make_error(ErrorCode::kUnsupportedVersion,
                    "a tier's quota needs format version {}; upgrade every metadata node",
                    kProjectFormatVersion);
}

}  // namespace exnode::op
