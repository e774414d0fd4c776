#include "protocol/operations/trash.h"

#include <sys/stat.h>
#include <unistd.h>

#include <ranges>
#include <set>

#include "cli/quota_subjects.h"
#include "cli/trash_restore.h"
#include "common/text.h"
#include "common/units.h"
#include "proto/control.pb.h"

namespace exnode::cli {
namespace {

struct TrashOptions {
  std::string path;
  std::string target_path;
  Duration period = std::chrono::days(7);
  SubjectOptions subject;
  TrashFilter filter;
  bool is_json = false;
};

Status configure_trash(const TrashOptions& options, std::optional<uint64_t> new_period_ms) {
  auto client = TRY(mount::ControlClient::connect(options.path));
  std::filesystem::path directory = std::filesystem::canonical(options.path);
  if (!is_directory(directory)) {
    return make_error(ErrorCode::kInvalidArgument, "{} is not a directory",
                      escape_text(options.path));
  }
  pb::ControlRequest request;
  auto& configure = *request.mutable_trash()->mutable_configure();
  configure.set_directory(TRY(new_period_ms ? client.resolve_writable_inode(directory)
                                            : client.resolve_inode(directory)));
  if (new_period_ms) configure.set_new_period_ms(*new_period_ms);
  const auto reply = TRY(client.send<pb::TrashPeriod>(request));
  const Duration period = std::chrono::milliseconds(reply.period_ms());
  for (uint32_t count = 0;
       count < reply.ancestor_distance() && directory != client.get_mount_point(); ++count)
    directory = directory.parent_path();
  const std::string origin = escape_text(directory.native());
  if (options.is_json) {
    print_json({{"keep_seconds", get_seconds(period)}, {"directory", origin}});
  } else if (period == 0s) {
    fmt::print("Removed files are not kept in {}\n", escape_text(options.path));
  } else {
    fmt::print("Removed files are kept for {} below {}\n", format_duration(period), origin);
  }
  return {};
}

Status enable_trash(const TrashOptions& options) {
  if (options.period < op::kMinTrashPeriod || options.period > op::kMaxTrashPeriod) {
    return make_error(ErrorCode::kInvalidArgument, "--keep is {}, but must be from {} to {}",
                      format_duration(options.period), format_duration(op::kMinTrashPeriod),
                      format_duration(op::kMaxTrashPeriod));
  }
  return configure_trash(options, options.period / 1ms);
}

Result<std::optional<uint32_t>> resolve_user(const TrashOptions& options, MountPath& path) {
  const auto subject = TRY(resolve_subject(path.client, options.subject));
  return subject ? std::optional(get_subject_id(*subject)) : std::nullopt;
}

const char* get_type_name(uint32_t mode) {
  return S_ISREG(mode) ? "file" : S_ISDIR(mode) ? "directory" : S_ISLNK(mode) ? "symlink" : "other";
}

Status list_trash(const TrashOptions& options) {
  MountPath path = TRY(MountPath::resolve(
      options.path.empty() ? TRY(mount::ControlClient::connect()).get_mount_point().native()
                           : options.path));
  const TrashListing listing = TRY(fetch_trash(path, TRY(resolve_user(options, path))));
  Json documents = Json::array();
  std::vector<Row> rows{{"REMOVED", "EXPIRES", "ID", "REMOVAL", "SIZE", "PATH"}};
  for (const pb::TrashEntry& entry : listing.entries) {
    if (!options.filter.matches_age(entry)) continue;
    const int64_t expiry_ns =
        entry.wall_expiry_ns() != 0 ? entry.wall_expiry_ns() : entry.key().expiry_ns();
    const std::string entry_path = escape_text(path.get_absolute_path(entry.path()).native());
    const bool is_directory = S_ISDIR(entry.mode());
    if (!options.is_json) {
      rows.push_back({format_time(entry.removal_time_ns()), format_time(expiry_ns),
                      format_trash_id(entry), format_removal_id(entry),
                      is_directory ? "-" : format_byte_count(entry.size()),
                      entry_path + (is_directory ? "/" : "")});
      continue;
    }
    documents.push_back({{"id", format_trash_id(entry)},
                         {"path", entry_path},
                         {"inode", entry.inode()},
                         {"type", get_type_name(entry.mode())},
                         {"size", entry.size()},
                         {"uid", entry.owner()},
                         {"removed_by", entry.remover()},
                         {"removal", format_removal_id(entry)},
                         {"program", escape_text(entry.removal().program())},
                         {"removed_at", get_seconds(Duration(entry.removal_time_ns()))},
                         {"expires_at", get_seconds(Duration(expiry_ns))}});
  }
  options.is_json ? print_json({{"entries", std::move(documents)}}) : print_table(rows);
  return {};
}

Status restore_entries(const TrashOptions& options) {
  MountPath source = TRY(MountPath::resolve(options.path));
  const RestoreReport report = TRY(restore_trash(source, options.target_path, options.filter,
                                                 TRY(resolve_user(options, source))));
  if (options.is_json) {
    print_json({{"restored", report.restored_count},
                {"existing", report.existing_count},
                {"failed", report.failed_count}});
  } else {
    fmt::print("Restored {} files and directories\n", report.restored_count);
  }
  if (report.other_count != 0) {
    fmt::print(stderr, "exnode: {} other entries stay in the trash:{}\n", report.other_count,
               report.other_removals);
  }
  if (report.shared_count != 0) {
    fmt::print(stderr,
               "exnode: {} directories may lack other users' files, which stay in their trash; "
               "they or root can restore those\n",
               report.shared_count);
  }
  if (report.existing_count != 0) {
    const std::string message = fmt::format(
        "{} entries stay in the trash because their paths exist; restore them with --to",
        report.existing_count);
    if (report.restored_count == 0) return make_error(ErrorCode::kConflict, "{}", message);
    fmt::print(stderr, "exnode: {}\n", message);
  }
  if (report.failed_count == 0 && report.restored_count == 0)
    return make_error(ErrorCode::kConflict, "that removal has left nothing to restore");
  if (report.failed_count == 0) return {};
  return make_error(ErrorCode::kIo, "{} entries could not be restored", report.failed_count);
}

Status purge_entries(const TrashOptions& options) {
  MountPath path = TRY(MountPath::resolve(options.path));
  TRY(path.client.resolve_writable_inode(path.existing_directory));
  std::optional<uint32_t> owner = TRY(resolve_user(options, path));
  const TrashListing listing = TRY(fetch_trash(path, owner));
  if (listing.entries.empty()) {
    return make_error(ErrorCode::kNotFound, "your trash has nothing at or below {}",
                      escape_text(path.get_absolute_path().native()));
  }
  // A user's listing includes the files of others that this user has removed.
  if (!TRY(can_access_foreign_trash(path))) owner = geteuid();
  std::map<ShardId, std::vector<pb::PurgeTrashRequest>> requests;
  std::set<InodeId> kept_directories;  // The paths of entries that stay lead through these.
  uint64_t denied_count = 0;
  uint64_t kept_count = 0;
  for (const pb::TrashEntry& entry : std::views::reverse(listing.entries)) {
    const bool is_selected = options.filter.matches_age(entry);
    const bool is_denied = is_selected && owner && *owner != entry.owner();
    denied_count += is_denied ? 1 : 0;
    if (!is_selected || is_denied || entry.may_have_hidden_entries() ||
        kept_directories.contains(entry.inode())) {
      kept_count += is_selected && !is_denied ? 1 : 0;
      kept_directories.insert(entry.directory());
      continue;
    }
    auto& batches = requests[get_shard(entry.inode())];
    if (batches.empty() || batches.back().keys_size() == op::kMaxTrashBatch) batches.emplace_back();
    *batches.back().add_keys() = entry.key();
  }
  uint64_t purged_count = 0;
  for (const auto& [shard, batches] : requests) {
    for (const pb::PurgeTrashRequest& request : batches) {
      const auto reply = TRY(path.client.call(op::kPurgeTrash, shard, request));
      purged_count += reply.purged_count();
      denied_count += reply.denied_count();
    }
  }
  options.is_json ? print_json({{"purged", purged_count}, {"denied", denied_count}})
                  : fmt::print("Purged {} files and directories\n", purged_count);
  if (kept_count != 0) {
    fmt::print(stderr, "exnode: {} directories stay in the trash for the entries below them\n",
               kept_count);
  }
  if (denied_count == 0) return {};
  return make_error(ErrorCode::kPermissionDenied,
                    "permission denied: {} entries belong to other users, and stay in the trash",
                    denied_count);
}

}  // namespace

void add_trash_command(CLI::App& app) {
  auto options = std::make_shared<TrashOptions>();
  auto& command = *app.add_subcommand("trash", "Keep removed files for a period, and restore them");
  command.group("Files")->require_subcommand(1);
  command.footer(
      "PATH is where the file or tree was.\n"
      "Examples:\n  exnode trash enable /mnt/exnode/home --keep 7d\n"
      "  exnode trash list\n  exnode trash restore thesis --since 1h");
  const auto add_setting = [&](const char* name, const char* help) -> CLI::App& {
    auto& subcommand = *command.add_subcommand(name, help);
    subcommand.add_option("DIR", options->path, "A directory on a mount")->required();
    add_json_flag(subcommand, options->is_json);
    return subcommand;
  };
  const auto add_selection = [&](const char* name, const char* help) -> CLI::App& {
    auto& subcommand = *command.add_subcommand(name, help);
    subcommand.add_option("PATH", options->path, "Where the file or tree was")
        ->required(subcommand.get_name() != "list");
    add_duration_option(subcommand, "--since", options->filter.max_age,
                        "Select only what was removed within this time, such as 2h")
        ->default_str("");
    subcommand.add_option("--user", options->subject.user, "Select this user's trash (root only)");
    add_json_flag(subcommand, options->is_json);
    return subcommand;
  };

  auto& enable = add_setting("enable", "Keep the files that are removed or replaced below DIR");
  add_duration_option(enable, "--keep", options->period, "How long to keep them");
  set_action(enable, [options] { return enable_trash(*options); });
  set_action(add_setting("disable", "Keep no further files below DIR; existing entries stay"),
             [options] { return configure_trash(*options, 0); });
  set_action(
      add_setting("reset", "Undo `enable` or `disable`, so that the parent's period applies"),
      [options] { return configure_trash(*options, op::kInheritedTrashPeriodMs); });
  set_action(add_setting("show", "Show how long removed files are kept in DIR"),
             [options] { return configure_trash(*options, std::nullopt); });

  set_action(add_selection("list", "List what you own or have removed; root sees all entries"),
             [options] { return list_trash(*options); });
  auto& restore =
      add_selection("restore", "Undo the last removal of PATH, or the only one below it");
  restore.add_option("--to", options->target_path, "Restore to this path instead")
      ->type_name("TARGET");
  restore.add_option("--id", options->filter.id, "The version of PATH, as `trash list` shows it");
  restore
      .add_option("--removal", options->filter.removals,
                  "Undo this removal, as `trash list` shows it; may be repeated. `all` takes the "
                  "newest version of every name")
      ->type_name("ID")
      ->allow_extra_args(false);
  set_action(restore, [options] { return restore_entries(*options); });
  set_action(add_selection("purge", "Delete all versions at or below PATH for good"),
             [options] { return purge_entries(*options); });
}

}  // namespace exnode::cli
