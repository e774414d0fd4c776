#include "meta/snapshots/snapshot_catalog.h"

#include <absl/strings/ascii.h>

#include "common/text.h"
#include "common/units.h"
#include "meta/backup/change_log.h"
#include "meta/namespace/keys.h"
#include "meta/shard_clock.h"
#include "meta/store/system_keys.h"
#include "protocol/operations/backup.h"
#include "protocol/operations/snapshots.h"

namespace exnode::meta {
namespace {

constexpr size_t kMaxNameLength = 64;
/// Leaves room for the time in the names of its snapshots.
constexpr size_t kMaxScheduleNameLength = 32;

Key make_catalog_key() { return make_key(NamespaceTable::kSnapshotCatalog); }

void store_catalog(CommandContext& context, const pb::SnapshotCatalog& catalog) {
  context.store.store(make_catalog_key(), catalog);
  context.events.emplace_back(SnapshotCatalogChanged{});
}

Status validate_name(std::string_view name, size_t max_length) {
  const auto is_valid = [](char character) {
    return absl::ascii_isalnum(character) || std::string_view("._-").contains(character);
  };
  if (!name.empty() && name.size() <= max_length && absl::ascii_isalnum(name[0]) &&
      std::ranges::all_of(name, is_valid))
    return {};
  return make_error(
      ErrorCode::kInvalidArgument,
      "the name '{}' must be 1 to {} letters, digits, '.', '_' or '-', and begin with "
      "a letter or digit",
      escape_text(name), max_length);
}

Status check_root_shard(const CommandContext& context) {
  if (context.shard == kRootShard) return {};
  return make_error(ErrorCode::kInvalidArgument, "shard {} has no snapshot catalog", context.shard);
}

/// Schedules reserve all the snapshots that they keep, so that none of them ever fails on the
/// limit.
Status check_snapshot_count(const pb::SnapshotCatalog& catalog, uint64_t added_count) {
  uint64_t count = added_count + std::ranges::count(catalog.snapshots(), std::string(),
                                                    &pb::SnapshotInfo::schedule);
  for (const pb::SnapshotSchedule& schedule : catalog.schedules()) count += schedule.keep_count();
  if (count <= op::kMaxSnapshotCount) return {};
  return make_error(ErrorCode::kConflict,
                    "that would make {} snapshots, with those that schedules keep; the limit is {}",
                    count, op::kMaxSnapshotCount);
}

/// Deletes the oldest snapshots of `schedule` beyond its `keep_count`.
void apply_retention(pb::SnapshotCatalog& catalog, const pb::SnapshotSchedule& schedule) {
  auto& snapshots = *catalog.mutable_snapshots();
  while (std::ranges::count(snapshots, schedule.name(), &pb::SnapshotInfo::schedule) >
         schedule.keep_count())
    snapshots.erase(std::ranges::find(snapshots, schedule.name(), &pb::SnapshotInfo::schedule));
}

Result<pb::Empty> set_pending_snapshot(CommandContext& context, const pb::SnapshotId& request) {
  pb::SnapshotCatalog catalog = load_snapshot_catalog(context.store);
  if (catalog.pending_id() != 0) context.events.emplace_back(SnapshotCatalogChanged{});
  catalog.set_last_id(std::max(catalog.last_id(), catalog.pending_id()));
  catalog.set_pending_id(request.id());
  context.store.store(make_catalog_key(), catalog);
  return pb::Empty();
}

Result<pb::SnapshotInfo> finish_snapshot(CommandContext& context,
                                         const pb::FinishSnapshotRequest& request) {
  pb::SnapshotCatalog catalog = load_snapshot_catalog(context.store);
  const pb::SnapshotInfo& snapshot = request.snapshot();
  if (snapshot.id() != catalog.pending_id() || snapshot.id() <= catalog.last_id())
    return make_error(ErrorCode::kConflict, "the creation was aborted");
  TRY(check_new_snapshot(catalog, snapshot));
  const auto map = context.store.load<pb::ClusterMap>(system_keys::make_cluster_map_key());
  if (!map || std::cmp_not_equal(map->shards_size(), request.shard_count()))
    return make_error(ErrorCode::kConflict, "a shard has joined the cluster meanwhile");
  if (context.format_version >= op::kBackupMarkFormatVersion)
    merge_cut_number(context, request.backup_cut_number());
  pb::SnapshotInfo& listed = *catalog.add_snapshots() = snapshot;
  if (context.format_version >= kSnapshotRepairFormatVersion)
    listed.set_shard_count(request.shard_count());
  catalog.set_last_id(snapshot.id());
  catalog.clear_pending_id();
  for (pb::SnapshotSchedule& schedule : *catalog.mutable_schedules()) {
    if (schedule.name() != snapshot.schedule()) continue;
    schedule.set_last_time_ns(snapshot.time_ns());
    if (context.format_version >= kShardClockFormatVersion)
      schedule.set_last_shard_time_ns(use_shard_time(context));
    apply_retention(catalog, schedule);
  }
  store_catalog(context, catalog);
  return snapshot;
}

Result<pb::Empty> delete_snapshot(CommandContext& context, const pb::SnapshotInfo& request) {
  TRY(check_root_shard(context));
  pb::SnapshotCatalog catalog = load_snapshot_catalog(context.store);
  const auto found =
      std::ranges::find(catalog.snapshots(), request.name(), &pb::SnapshotInfo::name);
  if (found == catalog.snapshots().end()) {
    return make_error(ErrorCode::kNotFound, "no snapshot is named '{}'",
                      escape_text(request.name()));
  }
  catalog.mutable_snapshots()->erase(found);
  store_catalog(context, catalog);
  return pb::Empty();
}

Status validate_schedule(const pb::SnapshotSchedule& schedule) {
  TRY(validate_name(schedule.name(), kMaxScheduleNameLength));
  if (std::cmp_less(schedule.interval_ms(), op::kMinSnapshotInterval / 1ms) ||
      std::cmp_greater(schedule.interval_ms(), op::kMaxSnapshotInterval / 1ms)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the interval is {} ms, but must be from {} to {}", schedule.interval_ms(),
                      format_duration(op::kMinSnapshotInterval),
                      format_duration(op::kMaxSnapshotInterval));
  }
  if (schedule.keep_count() > 0) return {};
  return make_error(ErrorCode::kInvalidArgument, "a schedule must keep at least 1 snapshot");
}

/// The snapshots of a removed schedule stay, as if they had been created on demand.
Status remove_schedule(pb::SnapshotCatalog& catalog, const std::string& name) {
  const auto found = std::ranges::find(catalog.schedules(), name, &pb::SnapshotSchedule::name);
  if (found == catalog.schedules().end())
    return make_error(ErrorCode::kNotFound, "no schedule is named '{}'", escape_text(name));
  catalog.mutable_schedules()->erase(found);
  for (pb::SnapshotInfo& snapshot : *catalog.mutable_snapshots()) {
    if (snapshot.schedule() == name) snapshot.clear_schedule();
  }
  return {};
}

Status assign_schedule(pb::SnapshotCatalog& catalog, const pb::SnapshotSchedule& request) {
  TRY(validate_schedule(request));
  auto& schedules = *catalog.mutable_schedules();
  const auto found = std::ranges::find(schedules, request.name(), &pb::SnapshotSchedule::name);
  pb::SnapshotSchedule& schedule = found != schedules.end() ? *found : *schedules.Add();
  if (schedules.size() > op::kMaxScheduleCount)
    return make_error(ErrorCode::kConflict, "there are {} schedules already",
                      op::kMaxScheduleCount);
  schedule.set_name(request.name());
  schedule.set_interval_ms(request.interval_ms());
  schedule.set_keep_count(request.keep_count());
  apply_retention(catalog, schedule);
  return check_snapshot_count(catalog, 0);
}

Result<pb::Empty> set_schedule(CommandContext& context, const pb::SnapshotSchedule& request) {
  TRY(check_root_shard(context));
  pb::SnapshotCatalog catalog = load_snapshot_catalog(context.store);
  const bool is_removal = request.interval_ms() == 0 && request.keep_count() == 0;
  TRY(is_removal ? remove_schedule(catalog, request.name()) : assign_schedule(catalog, request));
  store_catalog(context, catalog);
  return pb::Empty();
}

/// Continues the schedules' intervals on the shard's clock.
void convert_schedule_times(CommandContext& context, uint32_t previous_version) {
  if (previous_version >= kShardClockFormatVersion ||
      context.format_version < kShardClockFormatVersion)
    return;
  pb::SnapshotCatalog catalog = load_snapshot_catalog(context.store);
  if (catalog.schedules().empty()) return;
  for (pb::SnapshotSchedule& schedule : *catalog.mutable_schedules()) {
    const int64_t age_ns = std::abs(context.time_ns - schedule.last_time_ns());
    if (schedule.last_time_ns() != 0)
      schedule.set_last_shard_time_ns(use_shard_time(context) - age_ns);
  }
  store_catalog(context, catalog);
}

Result<pb::SnapshotCatalog> list_snapshots(QueryContext& context, const pb::Empty& /*request*/) {
  return load_snapshot_catalog(context.store);
}

}  // namespace

pb::SnapshotCatalog load_snapshot_catalog(const Reader& store) {
  return store.load<pb::SnapshotCatalog>(make_catalog_key()).value_or(pb::SnapshotCatalog());
}

void repair_snapshot_catalog(CommandContext& context,
                             const google::protobuf::RepeatedField<uint64_t>& damaged_ids,
                             uint64_t last_id) {
  pb::SnapshotCatalog catalog = load_snapshot_catalog(context.store);
  for (pb::SnapshotInfo& snapshot : *catalog.mutable_snapshots())
    snapshot.set_is_damaged(std::ranges::count(damaged_ids, snapshot.id()) != 0);
  // The end of a pending creation raises it further.
  if (catalog.pending_id() == 0) catalog.set_last_id(std::max(catalog.last_id(), last_id));
  store_catalog(context, catalog);
}

Status check_new_snapshot(const pb::SnapshotCatalog& catalog, const pb::SnapshotInfo& snapshot) {
  TRY(validate_name(snapshot.name(), kMaxNameLength));
  if (std::ranges::count(catalog.snapshots(), snapshot.name(), &pb::SnapshotInfo::name) != 0)
    return make_error(ErrorCode::kConflict, "snapshot '{}' exists already", snapshot.name());
  if (snapshot.schedule().empty()) return check_snapshot_count(catalog, 1);
  if (std::ranges::count(catalog.schedules(), snapshot.schedule(), &pb::SnapshotSchedule::name) !=
      0)
    return {};
  return make_error(ErrorCode::kConflict, "schedule '{}' was removed", snapshot.schedule());
}

void register_snapshot_catalog(Registry& registry) {
  registry.add_command(op::kSetPendingSnapshot, set_pending_snapshot);
  registry.add_command(op::kFinishSnapshot, finish_snapshot);
  registry.add_command(op::kDeleteSnapshot, delete_snapshot);
  registry.add_command(op::kSetSnapshotSchedule, set_schedule);
  registry.add_query(op::kListSnapshots, list_snapshots);
  registry.hooks.on_format_raised.emplace_back(convert_schedule_times);
}

}  // namespace exnode::meta
