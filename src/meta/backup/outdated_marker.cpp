#include "meta/backup/outdated_marker.h"

#include <sstream>

#include "common/file.h"
#include "meta/backup/backup_state.h"

namespace exnode::meta {
namespace {

std::filesystem::path get_marker_path(const MetaConfig& config, ShardId shard) {
  return config.credentials_dir / fmt::format("outdated_backup.{}.{}", config.node_id, shard);
}

}  // namespace

Status save_outdated_marker(const MetaConfig& config, uint64_t cluster_id, ShardId shard,
                            uint64_t command_index, const Reader& store) {
  const pb::BackupState state = load_backup_state(store);
  return replace_file(
      get_marker_path(config, shard),
      fmt::format("{} {} {}\n", cluster_id, command_index,
                  state.has_settings() ? state.outdated_cause() : "its archiver was detached"));
}

Result<std::string> find_outdated_cause(const MetaConfig& config, const pb::RestorePoint& point) {
  for (const pb::ArchivedShard& shard : point.shards()) {
    const std::filesystem::path path = get_marker_path(config, shard.shard());
    const Result<std::string> contents = read_file(path);
    if (!contents && contents.error().code == ErrorCode::kNotFound) continue;
    std::istringstream stream(TRY(contents));
    uint64_t cluster_id = 0;
    uint64_t command_index = 0;
    std::string cause;
    if (!std::getline(stream >> cluster_id >> command_index >> std::ws, cause)) {
      return make_error(ErrorCode::kCorrupt,
                        "{} is corrupt, so the backup may be outdated; delete it to restore anyway",
                        path.native());
    }
    if (cluster_id == point.cluster_id() && shard.cut_command_index() <= command_index)
      return cause;
  }
  return std::string();
}

}  // namespace exnode::meta
