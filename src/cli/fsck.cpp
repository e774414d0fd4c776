#include <map>

#include "cli/command.h"
#include "cli/directory_paths.h"
#include "cli/output.h"
#include "common/text.h"
#include "mount/control/control_client.h"

namespace exnode::cli {
namespace {

struct FsckOptions {
  std::string mount_path = ".";
  bool is_json = false;
};

Json convert_counts(const pb::FsckReport& report) {
  return {{"missing_allocations", report.missing_allocations()},
          {"unreachable_allocations", report.unreachable_allocations()},
          {"orphan_allocations", report.orphan_allocations()},
          {"orphan_bytes", report.orphan_bytes()},
          {"unreferenced_bytes", report.unreferenced_bytes()},
          {"degraded_segments", report.degraded_segments()},
          {"misplaced_segments", report.misplaced_segments()},
          {"namespace_errors", report.namespace_errors()},
          {"lost_segments", report.lost_segments()},
          {"checked_segments", report.checked_segments()},
          {"checked_inodes", report.checked_inodes()}};
}

struct FormerName {
  std::string path;  ///< Escaped. Only the last name if the directory is deleted.
  std::string holder;
};

const char* get_holder(const pb::Inode& inode) {
  if (inode.snapshot_file() != 0) return "snapshot";
  return inode.trash_entry_count() != 0 ? "trash" : "mount";
}

/// Returns the last names of the damaged files that have none.
Result<std::map<InodeId, FormerName>> fetch_former_names(mount::ControlClient& client,
                                                         const pb::FsckReport& report) {
  std::vector<InodeId> ids;
  for (const auto& file : report.damaged_files()) {
    if (file.path().empty()) ids.push_back(file.inode());
  }
  const std::vector<pb::Inode> inodes = TRY(fetch_inodes(client, std::move(ids)));
  std::vector<InodeId> directories;
  for (const pb::Inode& inode : inodes) {
    if (inode.link_directory() != 0) directories.push_back(inode.link_directory());
  }
  DirectoryPaths paths(client);
  TRY(paths.fetch_names(std::move(directories)));
  std::map<InodeId, FormerName> names;
  for (const pb::Inode& inode : inodes) {
    if (inode.link_name().empty()) continue;
    const std::string* directory = paths.find_path(inode.link_directory());
    names[inode.id()] = {
        (directory != nullptr ? *directory + "/" : "") + escape_text(inode.link_name()),
        get_holder(inode)};
  }
  return names;
}

Status check_file_system(const FsckOptions& options) {
  auto client = TRY(mount::ControlClient::connect(options.mount_path));
  const pb::FsckReport report = TRY(client.run_fsck());
  Json document = convert_counts(report);
  std::vector<Row> rows;
  for (const auto& [name, count] : document.items()) rows.push_back({name, count.dump()});
  for (const char* list : {"unreachable_depots", "damaged_files", "problems"}) {
    document[list] = Json::array();
  }
  document["orphans"] = std::vector(report.orphans().begin(), report.orphans().end());
  for (const std::string& depot : report.unreachable_depots()) {
    document["unreachable_depots"].push_back(depot);
    rows.push_back({"unreachable depot", depot});
  }
  const auto former_names =
      fetch_former_names(client, report).value_or(std::map<InodeId, FormerName>());
  for (const auto& file : report.damaged_files()) {
    const std::string path = escape_text(file.path());
    document["damaged_files"].push_back(
        {{"inode", file.inode()}, {"path", path}, {"unreadable", file.is_unreadable()}});
    std::string description =
        path.empty() ? fmt::format("(unlinked inode {})", file.inode()) : path;
    if (const auto former = former_names.find(file.inode()); former != former_names.end()) {
      const auto& [former_path, holder] = former->second;
      document["damaged_files"].back().update({{"former_path", former_path}, {"kept_by", holder}});
      description = fmt::format("(formerly {}, kept by the {})", former_path, holder);
    }
    rows.push_back({file.is_unreadable() ? "unreadable file" : "degraded file", description});
  }
  for (const std::string& problem : report.problems()) {
    document["problems"].push_back(escape_text(problem));
    rows.push_back({"problem", escape_text(problem)});
  }
  options.is_json ? print_json(document) : print_table(rows);
  if (report.lost_segments() == 0 && report.namespace_errors() == 0) return {};
  return make_error(ErrorCode::kCorrupt, "found {} unreadable segments and {} namespace errors",
                    report.lost_segments(), report.namespace_errors());
}

}  // namespace

void add_fsck_command(CLI::App& app) {
  auto options = std::make_shared<FsckOptions>();
  auto& command =
      *app.add_subcommand("fsck", "Compare metadata with the depots, online (root only)");
  command.group("Operations")
      ->footer(
          "Changes nothing. Exits with 1 if data is unreadable or the namespace is inconsistent;\n"
          "what the cluster heals by itself (degraded, misplaced, orphans) is only counted.\n\n"
          "Example:\n  exnode fsck /mnt/exnode --json");
  command.add_option("MOUNT", options->mount_path, "Any path on the mount");
  add_json_flag(command, options->is_json);
  set_action(command, [options] { return check_file_system(*options); });
}

}  // namespace exnode::cli
