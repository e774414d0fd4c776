#include "cli/restore_check.h"

#include <fcntl.h>
#include <fmt/ranges.h>

#include <future>

#include "archiver/restore_point.h"
#include "common/data_directory.h"
#include "common/units.h"
#include "depot/disk_store.h"
#include "depot/identity.h"
#include "meta/backup/backup_state.h"
#include "meta/backup/outdated_marker.h"

namespace exnode::cli {
namespace {

using LocalAllocations = std::map<std::pair<DepotId, ShardId>, archiver::IntactLengths>;

Status read_local_depot(const std::filesystem::path& config_path, uint64_t cluster_id,
                        LocalAllocations& allocations) {
  const DepotConfig config = TRY(load_depot_config(config_path));
  TRY(open_file(config.data_dir / depot::kIdentityFileName, O_RDONLY));  // Creates no new depot.
  const FileDescriptor lock = TRY(lock_data_directory(config.data_dir));
  const depot::DiskIdentity identity = TRY(depot::load_or_create_identity(config.data_dir));
  if (identity.cluster_id != cluster_id) return {};
  const auto store = TRY(depot::DiskStore::open(config.data_dir, {}));
  for (const ShardId shard : store->list_shards()) {
    for (const auto& info : store->list_allocations(shard, make_id(shard, 0), SIZE_MAX)) {
      if (!store->detect_damage(info))
        allocations[{identity.depot_id, shard}][info.id] = info.length;
    }
  }
  return {};
}

LocalAllocations read_local_depots(const Manifest& manifest, uint64_t cluster_id) {
  LocalAllocations allocations;
  for (const Process& process : manifest.select_processes({"depot"})) {
    const Status status =
        read_local_depot(manifest.get_config_path(process), cluster_id, allocations);
    if (!status)
      fmt::print(stderr, "WARNING: {} counts as lost: {}\n", process.name, status.error());
  }
  return allocations;
}

}  // namespace

archiver::AllocationLister create_local_lister(const Manifest& manifest, uint64_t cluster_id) {
  return [allocations =
              std::async(std::launch::deferred, read_local_depots, manifest, cluster_id).share()](
             const pb::DepotInfo& depot, ShardId shard) {
    // Each thread needs its own copy of a shared_future.
    const LocalAllocations& lengths = std::shared_future(allocations).get();
    const auto entry = lengths.find({depot.id(), shard});
    return entry == lengths.end() ? archiver::IntactLengths() : entry->second;
  };
}

Status RestoreCheck::check_marks(const std::set<ShardId>& shards,
                                 std::span<const MetaConfig> nodes) {
  std::string cause = point_.outdated_cause();
  for (const MetaConfig& node : nodes) {
    for (const ShardId shard : shards) {
      if (!cause.empty()) break;
      cause = TRY(meta::find_outdated_cause(node, point_, shard));
      if (meta::is_refutable_cause(cause)) refutable_causes_[shard] = std::exchange(cause, {});
    }
  }
  if (!cause.empty() && !may_use_outdated_) return make_refusal(cause);
  const bool is_marked = !cause.empty() || (may_use_outdated_ && !refutable_causes_.empty());
  const Duration hold_limit = std::chrono::milliseconds(point_.hold_limit_ms());
  if (is_marked || Duration(get_wall_time_ns() - point_.time_ns()) > hold_limit) {
    fmt::print(
        stderr,
        "WARNING: the backup is {}, so depots may have deleted data that it references; "
        "`exnode fsck` will list those files\n",
        is_marked ? "outdated" : "older than its hold_limit of " + format_duration(hold_limit));
  }
  return {};
}

Status RestoreCheck::check_shard(ShardId shard, const meta::Reader& store,
                                 const pb::ClusterMap& map) {
  if (const std::lock_guard lock(mutex_);
      may_use_outdated_ || !checked_shards_.insert(shard).second)
    return {};
  const archiver::FragmentReport report = archiver::check_fragments(
      store, shard, map, std::bind_front(&RestoreCheck::list_allocations, this));
  if (report.unreadable_segment_count == 0) return {};
  if (report.has_answer) {
    return make_refusal(
        fmt::format("lost or damaged disks had too many fragments of {} of its segments",
                    report.unreadable_segment_count),
        report.silent_depots.empty()
            ? ""
            : fmt::format(" Start the depots that did not answer ({}), and try again.",
                          fmt::join(report.silent_depots, ", ")));
  }
  if (const auto cause = refutable_causes_.find(shard); cause != refutable_causes_.end()) {
    return make_refusal(cause->second,
                        " Start the depots, so that the restore can check them, and try again.");
  }
  std::call_once(warning_flag_, [] {
    fmt::print(stderr, "No depot answers, so the backup's fragments are not checked.\n");
  });
  return {};
}

Result<archiver::IntactLengths> RestoreCheck::list_allocations(const pb::DepotInfo& depot,
                                                               ShardId shard) {
  std::unique_lock lock(mutex_);
  if (const auto error = depot_errors_.find(depot.id()); error != depot_errors_.end())
    return std::unexpected(error->second);
  lock.unlock();
  auto lengths = lister_(depot, shard);
  lock.lock();
  if (!lengths) depot_errors_.emplace(depot.id(), lengths.error());
  return lengths;
}

std::unexpected<Error> RestoreCheck::make_refusal(std::string_view cause,
                                                  std::string_view remedy) const {
  return make_error(ErrorCode::kConflict,
                    "the backup of {} is outdated, because {}; files that were migrated, repaired "
                    "or rewritten since would be unreadable.{} Pass --use-outdated if no metadata "
                    "node can be recovered",
                    archiver::format_restore_time(point_), cause, remedy);
}

}  // namespace exnode::cli
