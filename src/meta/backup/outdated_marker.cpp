#include "meta/backup/outdated_marker.h"

#include <sstream>

#include "common/file.h"
#include "meta/backup/backup_state.h"

namespace exnode::meta {
namespace {

constexpr std::string_view kReleaseMarkerName = "outdated_backup";
constexpr std::string_view kLossMarkerName = "unreadable_backup";
/// Stands for the empty cause of a withdrawn mark.
constexpr std::string_view kNoCause = "-";

std::filesystem::path get_marker_path(const MetaConfig& config, std::string_view name,
                                      ShardId shard) {
  return config.credentials_dir / fmt::format("{}.{}.{}", name, config.node_id, shard);
}

/// Returns an empty mark unless `path` has one of `cluster_id`. A file of version 4 lacks the
/// second line.
Result<pb::OutdatedMark> load_marker(const std::filesystem::path& path, uint64_t cluster_id) {
  const Result<std::string> contents = read_file(path);
  if (!contents && contents.error().code == ErrorCode::kNotFound) return pb::OutdatedMark();
  std::istringstream stream(TRY(contents));
  uint64_t stored_cluster_id = 0;
  uint64_t last_index = 0;
  uint64_t intact_index = 0;
  int64_t time_ns = 0;
  uint64_t epoch_nonce = 0;
  std::string cause;
  if (!std::getline(stream >> stored_cluster_id >> last_index >> std::ws, cause) ||
      (stream.peek() != EOF && !(stream >> intact_index >> time_ns >> epoch_nonce))) {
    return make_error(ErrorCode::kCorrupt,
                      "{} is corrupt, so the backup may be outdated; delete it to restore anyway",
                      path.native());
  }
  pb::OutdatedMark mark;
  if (stored_cluster_id != cluster_id) return mark;
  mark.set_last_index(last_index);
  mark.set_intact_index(intact_index);
  mark.set_time_ns(time_ns);
  mark.set_epoch_nonce(epoch_nonce);
  if (cause != kNoCause) mark.set_cause(cause);
  return mark;
}

/// Indexes order the cuts of one history. A release also concerns the earlier restore points of
/// other histories, whose indexes may be higher, and only the clocks can tell those.
bool covers_restore_point(const pb::OutdatedMark& mark, bool is_release_mark,
                          const pb::RestorePoint& point, const pb::ArchivedShard& shard) {
  if (mark.cause().empty() || shard.cut_command_index() == mark.intact_index()) return false;
  const bool has_lower_index = shard.cut_command_index() <= mark.last_index();
  if (mark.time_ns() == 0 || shard.cut_position().epoch_nonce() == mark.epoch_nonce() ||
      std::ranges::count(shard.mark_times_ns(), mark.time_ns()) != 0)
    return has_lower_index;
  return point.time_ns() <= mark.time_ns() && (is_release_mark || has_lower_index);
}

/// A node that runs on older metadata keeps the later mark in its file.
Status save_marker(const std::filesystem::path& path, uint64_t cluster_id, pb::OutdatedMark mark) {
  if (mark.last_index() == 0) return {};
  const auto stored = load_marker(path, cluster_id).value_or(pb::OutdatedMark());
  if (std::pair(mark.time_ns(), mark.last_index()) <=
      std::pair(stored.time_ns(), stored.last_index()))
    return {};
  if (mark.intact_index() <= stored.last_index() && mark.intact_index() != stored.intact_index())
    mark.clear_intact_index();
  return replace_file(path, fmt::format("{} {} {}\n{} {} {}\n", cluster_id, mark.last_index(),
                                        mark.cause().empty() ? kNoCause : mark.cause(),
                                        mark.intact_index(), mark.time_ns(), mark.epoch_nonce()));
}

}  // namespace

Status save_outdated_marker(const MetaConfig& config, uint64_t cluster_id, ShardId shard,
                            uint64_t command_index, const Reader& store) {
  const pb::BackupState state = load_backup_state(store);
  pb::OutdatedMark release_mark = state.release_mark();
  if (state.attach_time_ns() != 0 && state.hold_start_index() == 0 &&
      get_format_version(store) < op::kBackupMarkFormatVersion) {
    release_mark.set_last_index(command_index);
    release_mark.set_cause(state.has_settings() ? state.outdated_cause() : kDetachedCause);
  }
  TRY(save_marker(get_marker_path(config, kReleaseMarkerName, shard), cluster_id, release_mark));
  return save_marker(get_marker_path(config, kLossMarkerName, shard), cluster_id,
                     state.loss_mark());
}

Result<std::string> find_outdated_cause(const MetaConfig& config, const pb::RestorePoint& point,
                                        ShardId shard) {
  for (const std::string_view name : {kReleaseMarkerName, kLossMarkerName}) {
    const pb::OutdatedMark mark =
        TRY(load_marker(get_marker_path(config, name, shard), point.cluster_id()));
    if (covers_restore_point(mark, name == kReleaseMarkerName, point,
                             point.shards(static_cast<int>(shard))))
      return mark.cause();
  }
  return std::string();
}

}  // namespace exnode::meta
