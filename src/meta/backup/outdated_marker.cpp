#include "meta/backup/outdated_marker.h"

#include <sstream>

#include "common/file.h"
#include "meta/backup/backup_state.h"
#include "meta/layout/lineage.h"

namespace exnode::meta {
namespace {

constexpr const char* kReleaseMarkerName = "outdated_backup";
constexpr const char* kLossMarkerName = "unreadable_backup";
/// Stands for the empty cause of a withdrawn mark.
constexpr std::string_view kNoCause = "-";

std::filesystem::path get_marker_path(const MetaConfig& config, const char* name, ShardId shard) {
  return config.credentials_dir / fmt::format("{}.{}.{}", name, config.node_id, shard);
}

/// Returns an empty mark unless `path` has one of `cluster_id`. A file of version 4 lacks the
/// second line, and gets `default_generation`.
Result<pb::OutdatedMark> load_marker(const std::filesystem::path& path, uint64_t cluster_id,
                                     uint64_t default_generation) {
  const Result<std::string> contents = read_file(path);
  if (!contents && contents.error().code == ErrorCode::kNotFound) return pb::OutdatedMark();
  std::istringstream stream(TRY(contents));
  uint64_t stored_cluster_id = 0;
  uint64_t last_index = 0;
  uint64_t generation = default_generation;
  uint64_t intact_index = 0;
  std::string cause;
  if (!std::getline(stream >> stored_cluster_id >> last_index >> std::ws, cause) ||
      (stream.peek() != EOF && !(stream >> generation >> intact_index))) {
    return make_error(ErrorCode::kCorrupt,
                      "{} is corrupt, so the backup may be outdated; delete it to restore anyway",
                      path.native());
  }
  pb::OutdatedMark mark;
  if (stored_cluster_id != cluster_id) return mark;
  mark.set_generation(generation);
  mark.set_last_index(last_index);
  mark.set_intact_index(intact_index);
  if (cause != kNoCause) mark.set_cause(cause);
  return mark;
}

bool covers_restore_point(const pb::OutdatedMark& mark, uint64_t generation, uint64_t cut_index) {
  return !mark.cause().empty() && cut_index != mark.intact_index() &&
         std::pair(generation, cut_index) <= get_mark_position(mark);
}

/// A node that runs on older metadata keeps the later mark in its file.
Status save_marker(const std::filesystem::path& path, uint64_t cluster_id, pb::OutdatedMark mark) {
  if (mark.last_index() == 0) return {};
  const auto stored = load_marker(path, cluster_id, 0).value_or(pb::OutdatedMark());
  if (get_mark_position(mark) <= get_mark_position(stored)) return {};
  if (covers_restore_point(stored, stored.generation(), mark.intact_index()))
    mark.clear_intact_index();
  return replace_file(path, fmt::format("{} {} {}\n{} {}\n", cluster_id, mark.last_index(),
                                        mark.cause().empty() ? kNoCause : mark.cause(),
                                        mark.generation(), mark.intact_index()));
}

}  // namespace

Status save_outdated_marker(const MetaConfig& config, uint64_t cluster_id, ShardId shard,
                            uint64_t command_index, const Reader& store) {
  const pb::BackupState state = load_backup_state(store);
  pb::OutdatedMark release_mark = state.release_mark();
  if (state.attach_time_ns() != 0 && state.hold_start_index() == 0 &&
      get_format_version(store) < op::kBackupMarkFormatVersion) {
    release_mark.set_generation(load_lineage(store).generation());
    release_mark.set_last_index(command_index);
    release_mark.set_cause(state.has_settings() ? state.outdated_cause() : kDetachedCause);
  }
  TRY(save_marker(get_marker_path(config, kReleaseMarkerName, shard), cluster_id, release_mark));
  return save_marker(get_marker_path(config, kLossMarkerName, shard), cluster_id,
                     state.loss_mark());
}

Result<std::string> find_outdated_cause(const MetaConfig& config, const pb::RestorePoint& point,
                                        const std::set<ShardId>& shards) {
  for (const pb::ArchivedShard& shard : point.shards()) {
    if (!shards.contains(shard.shard())) continue;
    const uint64_t generation = shard.cut_position().generation();
    for (const char* name : {kReleaseMarkerName, kLossMarkerName}) {
      const pb::OutdatedMark mark = TRY(load_marker(get_marker_path(config, name, shard.shard()),
                                                    point.cluster_id(), generation));
      if (covers_restore_point(mark, generation, shard.cut_command_index())) return mark.cause();
    }
  }
  return std::string();
}

}  // namespace exnode::meta
