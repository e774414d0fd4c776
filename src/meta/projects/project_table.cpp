#include "meta/projects/project_table.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include "common/text.h"
#include "meta/namespace/project_keys.h"
#include "meta/namespace/quotas.h"
#include "meta/projects/assignment.h"
#include "meta/projects/grant_service.h"
#include "protocol/operations/quota.h"

namespace exnode::meta {
namespace {

/// The start of 2025, in seconds since the Unix epoch.
constexpr int64_t kFirstProjectSecond = 1'735'689'600;

/// The event of a new assignment on shard 0.
struct AssignmentStarted {};

pb::ProjectState load_state(const Reader& store) {
  return store.load<pb::ProjectState>(make_project_key(ProjectTable::kState))
      .value_or(pb::ProjectState());
}

pb::ListProjectsReply load_projects(const Reader& store) {
  pb::ListProjectsReply table;
  *table.mutable_state() = load_state(store);
  const Key prefix = make_project_key(ProjectTable::kProjects);
  store.scan(prefix, prefix, [&](std::string_view, std::string_view value) {
    *table.add_projects() = parse_record<pb::Project>(value);
    return true;
  });
  return table;
}

Status validate_project_name(const std::string& name) {
  const auto is_valid_character = [](char character) {
    return absl::ascii_isalnum(character) || std::string_view("._-").contains(character);
  };
  if (!name.empty() && name.size() <= op::kMaxProjectNameLength && absl::ascii_isalnum(name[0]) &&
      std::ranges::all_of(name, is_valid_character))
    return {};
  return make_error(
      ErrorCode::kInvalidArgument,
      "'{}' is not a valid project name; expected 1 to {} ASCII letters, digits, '.', '_' "
      "and '-', starting with a letter or digit",
      escape_text(name), op::kMaxProjectNameLength);
}

Status check_unchanged(const CommandContext& context, const pb::ProjectState& state,
                       const pb::ChangeProjectRequest& request) {
  if (context.shard != kRootShard)
    return make_error(ErrorCode::kInvalidArgument, "shard {} stores no projects", context.shard);
  if (!state.is_assigning() && state.assignment().number() == request.last_assignment_number())
    return {};
  return make_error(ErrorCode::kConflict, "another project is being created or deleted");
}

/// The number follows the clock, so that a restored shard 0 does not repeat one.
pb::ProjectAssignment start_assignment(CommandContext& context, pb::ProjectState& state,
                                       pb::ProjectAssignment assignment) {
  assignment.set_number(
      std::max<uint64_t>(state.assignment().number() + 1, std::max<int64_t>(context.time_ns, 0)));
  *state.mutable_assignment() = assignment;
  state.set_is_assigning(true);
  context.store.store(make_project_key(ProjectTable::kState), state);
  context.events.emplace_back(AssignmentStarted{});
  return assignment;
}

Result<pb::ProjectAssignment> create_project(CommandContext& context,
                                             const pb::ChangeProjectRequest& request) {
  TRY(validate_project_name(request.name()));
  pb::ListProjectsReply table = load_projects(context.store);
  pb::ProjectState& state = *table.mutable_state();
  TRY(check_unchanged(context, state, request));
  for (const pb::Project& other : table.projects()) {
    if (absl::EqualsIgnoreCase(other.name(), request.name()))
      return make_posix_error(EEXIST, fmt::format("project '{}' already exists", other.name()));
    if (other.root() == request.root())
      return make_posix_error(
          EEXIST, fmt::format("the directory is already the root of project '{}'", other.name()));
  }
  if (table.projects_size() >= op::kMaxProjectCount)
    return make_posix_error(ENOSPC, fmt::format("the limit is {} projects", op::kMaxProjectCount));
  // The ID follows the clock too, in seconds, up to half of its range.
  const int64_t seconds =
      std::clamp<int64_t>(context.time_ns / 1'000'000'000 - kFirstProjectSecond, 0, INT32_MAX);
  state.set_last_project_id(std::max<ProjectId>(state.last_project_id() + 1, seconds));
  pb::Project project;
  project.set_id(state.last_project_id());
  project.set_name(request.name());
  project.set_root(request.root());
  context.store.store(make_project_key(ProjectTable::kProjects, {project.id()}), project);
  pb::ProjectAssignment assignment;
  assignment.set_root(project.root());
  assignment.set_old_project(request.enclosing_project());
  assignment.set_new_project(project.id());
  return start_assignment(context, state, assignment);
}

Result<pb::ProjectAssignment> delete_project(CommandContext& context,
                                             const pb::ChangeProjectRequest& request) {
  pb::ListProjectsReply table = load_projects(context.store);
  TRY(check_unchanged(context, table.state(), request));
  const auto project = std::ranges::find(table.projects(), request.name(), &pb::Project::name);
  if (project == table.projects().end())
    return make_error(ErrorCode::kNotFound, "no project is named '{}'",
                      escape_text(request.name()));
  context.store.erase(make_project_key(ProjectTable::kProjects, {project->id()}));
  clear_quota(context.store, make_project_subject(project->id()));
  erase_grant_ledger(context.store, make_project_subject(project->id()));
  pb::ProjectAssignment assignment;
  assignment.set_root(project->root());
  assignment.set_old_project(project->id());
  assignment.set_new_project(request.enclosing_project());
  assignment.set_deletes_old_project(true);
  return start_assignment(context, *table.mutable_state(), assignment);
}

Result<pb::Empty> finish_assignment(CommandContext& context, const pb::ProjectAssignment& request) {
  pb::ProjectState state = load_state(context.store);
  if (state.assignment().number() != request.number()) return pb::Empty();
  state.set_is_assigning(false);
  context.store.store(make_project_key(ProjectTable::kState), state);
  return pb::Empty();
}

Result<pb::ListProjectsReply> list_projects(QueryContext& context, const pb::Empty& /*request*/) {
  return load_projects(context.store);
}

Result<pb::ProjectState> get_state(QueryContext& context, const pb::Empty& /*request*/) {
  return load_state(context.store);
}

/// Runs on shard 0. Sends the assignment to every shard, and then polls them. Only a task creates
/// tasks, so the assignment has ended if two successive rounds find no task and equal task counts.
class AssignmentCoordinator final : public LeaderService {
 public:
  explicit AssignmentCoordinator(LeaderContext& context)
      : context_(context), may_be_assigning_(context.get_shard_id() == kRootShard) {}

  void handle_event(const std::any& /*event*/) override {
    may_be_assigning_ = true;
    tick();
  }

  void tick() override {
    if (!may_be_assigning_ || pending_call_count_ != 0) return;
    const pb::ProjectState state = load_state(*context_.get_snapshot());
    may_be_assigning_ = state.is_assigning();
    if (!may_be_assigning_) return;
    if (assignment_.number() != state.assignment().number()) shards_.clear();
    assignment_ = state.assignment();
    shards_.resize(context_.get_cluster()->get_shard_count());
    pending_call_count_ = shards_.size();
    is_finished_ = true;
    for (ShardId shard = 0; shard < shards_.size(); ++shard)
      shards_[shard].has_assignment ? poll_shard(shard) : send_assignment(shard);
  }

 private:
  struct ShardState {
    bool has_assignment = false;
    std::optional<uint64_t> idle_task_count;  ///< Set if the last round found no pending task.
  };

  void send_assignment(ShardId shard) {
    pb::AssignInodesRequest request;
    *request.mutable_assignment() = assignment_;
    if (shard == get_shard(assignment_.root())) request.add_inodes(assignment_.root());
    context_.call_shard(op::kAssignInodes, shard, request,
                        [this, shard](const Result<pb::Empty>& reply) {
                          shards_[shard].has_assignment = reply.has_value();
                          reply ? poll_shard(shard) : finish_call(false);
                        });
  }

  void poll_shard(ShardId shard) {
    context_.call_shard(op::kGetAssignmentProgress, shard, pb::Empty(),
                        [this, shard](const Result<pb::AssignmentProgress>& progress) {
                          ShardState& state = shards_[shard];
                          const auto previous_count =
                              std::exchange(state.idle_task_count, std::nullopt);
                          // A shard that was rolled back has lost the assignment.
                          if (progress && progress->assignment().number() < assignment_.number())
                            state.has_assignment = false;
                          if (progress && state.has_assignment && !has_pending_tasks(*progress))
                            state.idle_task_count = progress->added_task_count();
                          finish_call(previous_count && previous_count == state.idle_task_count);
                        });
  }

  void finish_call(bool is_shard_finished) {
    is_finished_ &= is_shard_finished;
    if (--pending_call_count_ != 0 || !is_finished_) return;
    pending_call_count_ = 1;
    context_.propose(op::kFinishAssignment, assignment_, pb::PRIORITY_FOREGROUND,
                     [this](const Result<pb::Empty>&) { pending_call_count_ = 0; });
  }

  LeaderContext& context_;
  bool may_be_assigning_;
  pb::ProjectAssignment assignment_;
  std::vector<ShardState> shards_;
  size_t pending_call_count_ = 0;
  bool is_finished_ = false;
};

}  // namespace

void register_project_table(Registry& registry) {
  registry.add_command(op::kCreateProject, create_project);
  registry.add_command(op::kDeleteProject, delete_project);
  registry.add_command(op::kFinishAssignment, finish_assignment);
  registry.add_long_query(op::kListProjects, list_projects);
  registry.add_query(op::kGetProjectState, get_state);
  registry.add_service<AssignmentCoordinator, AssignmentStarted>();
}

}  // namespace exnode::meta
