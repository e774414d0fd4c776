#include <sys/stat.h>

#include <thread>

#include "cli/directory_paths.h"
#include "cli/quota_subjects.h"
#include "common/text.h"
#include "common/units.h"
#include "protocol/operations/namespace.h"

namespace exnode::cli {
namespace {

constexpr Duration kPollInterval = 100ms;
constexpr Duration kNoticeDelay = 2s;

struct ProjectOptions {
  std::string mount_path;
  std::string name;
  std::string directory;
  bool is_json = false;
};

Result<std::optional<pb::Inode>> fetch_inode(mount::ControlClient& client, InodeId id) {
  pb::GetInodesRequest request;
  request.add_inodes(id);
  const auto reply = TRY(client.call(op::kGetInodes, get_shard(id), request));
  return reply.inodes().empty() ? std::nullopt : std::optional(reply.inodes(0));
}

/// Returns the number of the last assignment once it has ended, or once one after `own_number` has
/// started.
Result<uint64_t> wait_for_assignment(mount::ControlClient& client,
                                     std::optional<uint64_t> own_number) {
  for (TimePoint notice_time = Clock::now() + kNoticeDelay;;
       std::this_thread::sleep_for(kPollInterval)) {
    const auto state = TRY(client.call(op::kGetProjectState, kRootShard, pb::Empty()));
    const uint64_t number = state.assignment().number();
    if (!state.is_assigning() || number != own_number.value_or(number)) return number;
    if (Clock::now() < notice_time) continue;
    notice_time = TimePoint::max();
    fmt::print(stderr, "exnode: {}\n",
               own_number ? "scanning the tree; that continues if this command ends"
                          : "waiting for the scan of another project's tree");
  }
}

/// `get_enclosing_project` reads a project, which only an assignment changes.
Status change_project(
    mount::ControlClient& client,
    const op::Operation<pb::ChangeProjectRequest, pb::ProjectAssignment>& operation,
    pb::ChangeProjectRequest request,
    const std::function<Result<ProjectId>()>& get_enclosing_project) {
  while (true) {
    request.set_last_assignment_number(TRY(wait_for_assignment(client, std::nullopt)));
    request.set_enclosing_project(TRY(get_enclosing_project()));
    auto assignment = client.call(operation, kRootShard, request);
    if (!assignment && assignment.error().code == ErrorCode::kConflict) continue;
    TRY(wait_for_assignment(client, TRY(std::move(assignment)).number()));
    return {};
  }
}

/// Prints all projects, or the one that `options` names.
Status list_projects(mount::ControlClient& client, const ProjectOptions& options) {
  const auto table = TRY(client.call(op::kListProjects, kRootShard, pb::Empty()));
  auto usages = TRY(fetch_usage(client, *TRY(client.fetch_cluster()), std::nullopt));
  DirectoryPaths paths(client);
  std::vector<InodeId> roots;
  for (const pb::Project& project : table.projects()) roots.push_back(project.root());
  // Only an administrator may see paths.
  Status path_status = paths.fetch_names(roots);
  if (!path_status && path_status.error().code != ErrorCode::kPermissionDenied) return path_status;
  Json documents = Json::array();
  std::vector<Row> rows{{"NAME", "BYTES", "INODES", "STATE", "PATH"}};
  for (const pb::Project& project : table.projects()) {
    if (!options.name.empty() && project.name() != options.name) continue;
    const pb::PolicyUsage used = sum_usage(usages[make_project_subject(project.id())]);
    const std::string* path = paths.find_path(project.root());
    const Json path_value = path == nullptr ? Json() : Json(path->empty() ? "/" : *path);
    const char* state = is_being_assigned(table.state(), project.id()) ? "scanning" : "ready";
    documents.push_back({{"name", project.name()},
                         {"id", project.id()},
                         {"inode", project.root()},
                         {"path", path_value},
                         {"state", state},
                         {"bytes", used.bytes()},
                         {"inodes", used.inodes()}});
    rows.push_back({project.name(), format_byte_count(used.bytes()), std::to_string(used.inodes()),
                    state, path == nullptr ? "-" : path_value.get<std::string>()});
  }
  options.is_json ? print_json({{"projects", documents}}) : print_table(rows);
  return {};
}

/// The first call that needs root is a query, whose name would not tell the user what was refused.
Status explain_refusal(Status status) {
  if (!status && status.error().code == ErrorCode::kPermissionDenied)
    status.error().message =
        "only an administrator may create or delete a project: " + status.error().message;
  return status;
}

Status create_project(const ProjectOptions& options) {
  auto client = TRY(mount::ControlClient::connect(options.directory));
  pb::ChangeProjectRequest request;
  request.set_name(options.name);
  request.set_root(TRY(client.resolve_inode(options.directory)));
  TRY(explain_refusal(
      change_project(client, op::kCreateProject, request, [&]() -> Result<ProjectId> {
        const auto root = TRY(fetch_inode(client, request.root()));
        if (root && S_ISDIR(root->mode())) return root->project();
        return make_error(ErrorCode::kInvalidArgument, "{} is not a directory",
                          escape_text(options.directory));
      })));
  return list_projects(client, options);
}

Status delete_project(const ProjectOptions& options) {
  auto client = TRY(mount::ControlClient::connect(options.mount_path));
  pb::ChangeProjectRequest request;
  request.set_name(TRY(find_project(client, options.name)).name());
  return explain_refusal(
      change_project(client, op::kDeleteProject, request, [&]() -> Result<ProjectId> {
        const auto root = TRY(fetch_inode(client, TRY(find_project(client, options.name)).root()));
        if (!root || root->id() == kRootInode) return 0;
        return TRY(fetch_inode(client, root->parent())).value_or(pb::Inode()).project();
      }));
}

}  // namespace

void add_project_command(CLI::App& app) {
  auto options = std::make_shared<ProjectOptions>();
  auto& command = *app.add_subcommand("project", "Account for a directory tree as one project");
  command.group("Files")->require_subcommand(1);
  command.footer(
      "Example:\n  exnode project create genomics labs/genomics\n  exnode quota set --project "
      "genomics --bytes 500TB");

  auto& create =
      *command.add_subcommand("create", "Make a tree a project, and wait for its scan (root only)");
  create.add_option("NAME", options->name, "Letters, digits, '.', '_' and '-'")->required();
  create.add_option("DIR", options->directory, "The root of the tree, which may be in use")
      ->required();
  add_json_flag(create, options->is_json);
  set_action(create, [options] { return create_project(*options); });

  auto& remove =
      *command.add_subcommand("delete", "End a project and its quota; its files stay (root only)");
  remove.add_option("NAME", options->name, "The project")->required();
  add_mount_option(remove, options->mount_path);
  set_action(remove, [options] { return delete_project(*options); });

  auto& list = *command.add_subcommand("list", "Show the projects with their usage");
  add_mount_option(list, options->mount_path);
  add_json_flag(list, options->is_json);
  set_action(list, [options]() -> Status {
    auto client = TRY(mount::ControlClient::connect(options->mount_path));
    return list_projects(client, *options);
  });
}

}  // namespace exnode::cli
