#include "archiver/archiver.h"

#include "archiver/restore.h"
#include "archiver/restore_point.h"
#include "archiver/shard_files.h"
#include "cli/daemon_runner.h"
#include "common/text.h"
#include "common/units.h"
#include "mount/control/control_client.h"
#include "protocol/operations/backup.h"

namespace exnode::cli {
namespace {

Status verify_archive(const std::string& directory) {
  const auto archive = TRY(archiver::LockedArchive::open(directory));
  TRY(archive.verify_files());
  uint64_t byte_count = 0;
  for (const auto& shard : archive.point.shards()) byte_count += archiver::get_archived_size(shard);
  fmt::print("The backup of {} is intact: {} shards, {}.\n",
             archiver::format_restore_time(archive.point), archive.point.shards_size(),
             format_byte_count(byte_count));
  return {};
}

Status detach_archiver(const std::string& mount_path) {
  auto client = TRY(mount::ControlClient::connect(mount_path));
  const uint32_t shard_count = TRY(client.fetch_cluster())->get_shard_count();
  pb::BackupSettings settings;
  for (ShardId shard = 0; shard < shard_count; ++shard)
    settings.MergeFrom(TRY(client.call(op::kDetachArchiver, shard, {})));
  if (settings.archiver_name().empty()) {
    if (!TRY(client.call(op::kGetBackupStatus, kRootShard, {})).is_declined()) {
      return make_error(ErrorCode::kUnsupportedVersion,
                        "the cluster has no archiver, and declining one needs metadata version {}; "
                        "upgrade every metadata node",
                        op::kBackupMarkFormatVersion);
    }
    fmt::print("The cluster has no archiver, and `exnode status` does not warn of that.\n");
  } else {
    fmt::print("Detached archiver '{}'. The cluster has no backup until an archiver runs.\n",
               escape_text(settings.archiver_name()));
  }
  return {};
}

}  // namespace

void add_archiver_command(CLI::App& app) {
  struct Options : DaemonOptions {
    std::string archive_directory;
    std::string mount_path;
  };
  auto options = std::make_shared<Options>();
  auto& command =
      add_daemon_command(app, "archiver", "Keep a continuous backup of the metadata", *options);

  auto& verify = *command.add_subcommand("verify", "Check every byte of a backup");
  verify.add_option("DIR", options->archive_directory, "A stopped archiver's data_dir, or a copy")
      ->required();
  set_action(verify, [options] { return verify_archive(options->archive_directory); });

  auto& detach = *command.add_subcommand(
      "detach", "Do without a backup, and free the space held for a stopped archiver (root only)");
  add_mount_option(detach, options->mount_path);
  set_action(detach, [options] { return detach_archiver(options->mount_path); });

  set_action(command, [options, &command]() -> Status {
    if (!command.get_subcommands().empty()) return {};
    return run_daemon(*options, load_archiver_config, archiver::start_archiver);
  });
}

}  // namespace exnode::cli
