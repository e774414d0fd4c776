#include "archiver/restore.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <sys/file.h>

#include "archiver/parallel_shards.h"
#include "archiver/restore_point.h"
#include "archiver/shard_checkpoint.h"
#include "archiver/shard_files.h"
#include "client/meta/remote_meta_client.h"
#include "common/data_directory.h"
#include "meta/backup/restored_shard.h"
#include "meta/cluster/map_table.h"
#include "meta/server/file_system_modules.h"
#include "meta/server/map_file.h"
#include "raft/host/restored_log.h"

namespace exnode::archiver {
namespace {

constexpr size_t kThreadCount = 8;
constexpr Duration kPeerStatusTimeout = 2s;
constexpr const char* kStagingDirectoryName = "restoring";

/// Builds the contents of a metadata node's data_dir in `output_directory`.
class NodeRestorer {
 public:
  NodeRestorer(const LockedArchive& archive, const MetaConfig& config,
               const std::set<ShardId>& shards, ShardCheck check_shard,
               std::filesystem::path output_directory)
      : archive_(archive),
        config_(config),
        shards_(shards),
        check_shard_(check_shard),
        output_directory_(std::move(output_directory)),
        last_entries_(archive.point.shards_size()) {}

  Result<std::vector<ShardId>> restore_node() {
    TRY(restore_shard(kRootShard));  // Its map says which shards the node holds.
    if (!is_voter(kRootShard)) TRY(remove_tree(get_store_directory(kRootShard)));
    TaskPool pool(kThreadCount, "restore");
    TRY(run_on_shards(pool, map_.shards_size(), [&](ShardId shard) {
      return shard != kRootShard && is_voter(shard) ? restore_shard(shard) : Status();
    }));

    raft::AddressBook peers;
    for (const pb::MetaNodeInfo& node : map_.meta_nodes()) peers[node.id()] = node.address();
    std::map<raft::GroupId, raft::RestoredGroup> groups;
    std::vector<ShardId> shards;
    for (const pb::ShardInfo& shard : map_.shards()) {
      if (!is_voter(shard.id())) continue;
      groups[shard.id()] = {last_entries_[shard.id()],
                            {shard.nodes().begin(), shard.nodes().end()}};
      shards.push_back(shard.id());
    }
    TRY(raft::create_restored_log(output_directory_ / meta::kRaftDirectory, config_.node_id, peers,
                                  groups, meta::get_restore_id(archive_.point)));
    TRY(meta::save_map_file(output_directory_ / meta::kMapFileName, config_.node_id, map_));
    return shards;
  }

 private:
  std::filesystem::path get_store_directory(ShardId shard) const {
    return output_directory_ / meta::kShardsDirectory / std::to_string(shard);
  }

  bool is_voter(ShardId shard) const {
    return shards_.contains(shard) &&
           std::ranges::count(map_.shards(static_cast<int>(shard)).nodes(), config_.node_id) != 0;
  }

  Status check_map() const {
    if (map_.shards_size() > archive_.point.shards_size()) {
      return make_error(ErrorCode::kCorrupt, "the backup has {} shards, but its cluster map has {}",
                        archive_.point.shards_size(), map_.shards_size());
    }
    for (const pb::MetaNodeInfo& node : map_.meta_nodes()) {
      if (node.id() == config_.node_id && node.name() == config_.name) return {};
    }
    std::vector<std::string> nodes;
    for (const pb::MetaNodeInfo& node : map_.meta_nodes())
      nodes.push_back(fmt::format("'{}' with node_id={}", node.name(), node.id()));
    return make_error(ErrorCode::kInvalidArgument,
                      "the backup has no metadata node '{}' with node_id={}; it has {}",
                      config_.name, config_.node_id, fmt::join(nodes, ", "));
  }

  Status restore_shard(ShardId shard) {
    const pb::ArchivedShard& files = archive_.point.shards(static_cast<int>(shard));
    const auto store = TRY(restore_store(get_shard_directory(archive_.directory, shard), files,
                                         get_store_directory(shard)));
    const auto snapshot = store->get_snapshot();
    if (const uint32_t version = meta::get_format_version(*snapshot);
        version > op::kFormatVersion) {
      return make_error(ErrorCode::kUnsupportedVersion,
                        "the backup has metadata version {}; this program supports {}", version,
                        op::kFormatVersion);
    }
    meta::Overlay overlay(*snapshot);
    last_entries_[shard] =
        TRY(meta::prepare_restored_shard(registry_, archive_.point, files, overlay));
    if (shard == kRootShard) {
      map_ = TRY(meta::load_map(overlay));
      TRY(check_map());
    }
    if (is_voter(shard)) TRY(check_shard_(shard, *snapshot, map_));
    store->write_changes(overlay, last_entries_[shard].index);
    store->flush();
    return {};
  }

  const LockedArchive& archive_;
  const MetaConfig& config_;
  const std::set<ShardId>& shards_;
  const ShardCheck check_shard_;
  const std::filesystem::path output_directory_;
  const meta::Registry registry_ = meta::make_file_system_modules();
  pb::ClusterMap map_;
  std::vector<raft::EntryId> last_entries_;  ///< By shard.
};

}  // namespace

Result<LockedArchive> LockedArchive::open(const std::filesystem::path& directory) {
  FileDescriptor lock = TRY(open_file(directory, O_RDONLY | O_DIRECTORY));
  if (flock(lock.get(), LOCK_SH | LOCK_NB) != 0) {
    if (errno != EWOULDBLOCK) return make_system_error("lock", directory.native());
    return make_error(ErrorCode::kBusy, "a daemon is running on {}; stop the archiver first",
                      directory.native());
  }
  pb::RestorePoint point = TRY(load_restore_point(directory));
  return LockedArchive{directory, std::move(lock), std::move(point)};
}

Status LockedArchive::verify_files() const {
  TaskPool pool(kThreadCount, "verify");
  return run_on_shards(pool, point.shards_size(), [&](ShardId shard) {
    return verify_shard_files(get_shard_directory(directory, shard),
                              point.shards(static_cast<int>(shard)));
  });
}

Result<std::set<ShardId>> LockedArchive::select_shards(const std::vector<ShardId>& shards) const {
  std::set selected(shards.begin(), shards.end());
  if (shards.empty()) {
    for (const pb::ArchivedShard& shard : point.shards()) selected.insert(shard.shard());
  }
  if (std::cmp_less(*selected.rbegin(), point.shards_size())) return selected;
  return make_error(ErrorCode::kInvalidArgument,
                    "the backup has no shard {}; it has shards 0 to {}", *selected.rbegin(),
                    point.shards_size() - 1);
}

Status check_no_running_metadata(const LockedArchive& archive, const MetaConfig& config,
                                 const std::set<ShardId>& shards) {
  const rpc::Credentials credentials = TRY(rpc::Credentials::load(config.credentials_dir));
  rpc::Runtime runtime(1);
  for (const std::string& address : config.meta_addresses) {
    const pb::NodeStatus status =
        client::fetch_node_status(runtime, credentials, address, kPeerStatusTimeout)
            .value_or(pb::NodeStatus());
    for (const auto& replica : status.replicas()) {
      if (!shards.contains(replica.shard()) ||
          replica.bootstrap_id() == meta::get_restore_id(archive.point))
        continue;
      return make_error(ErrorCode::kConflict,
                        "the metadata node at {} is running with a replica of shard {} that is not "
                        "from this restore point; stop all metadata nodes before a restore",
                        address, replica.shard());
    }
  }
  return {};
}

Result<std::vector<ShardId>> restore_meta_node(const LockedArchive& archive,
                                               const MetaConfig& config,
                                               const std::set<ShardId>& shards,
                                               ShardCheck check_shard) {
  const FileDescriptor directory_lock = TRY(lock_data_directory(config.data_dir));
  for (const std::filesystem::path& path : TRY(list_directory(config.data_dir))) {
    if (path.filename() == kStagingDirectoryName || path.filename() == "lost+found") continue;
    return make_error(ErrorCode::kConflict,
                      "data_dir {} is not empty: it has '{}'; move its contents away first",
                      config.data_dir.native(), path.filename().native());
  }
  const std::filesystem::path staging_directory = config.data_dir / kStagingDirectoryName;
  TRY(remove_tree(staging_directory));
  const absl::Cleanup remove_staging = [&] { std::ignore = remove_tree(staging_directory); };
  auto restored_shards =
      TRY(NodeRestorer(archive, config, shards, check_shard, staging_directory).restore_node());
  // Without the Raft log, a node has no replica and no vote.
  for (const char* name : {meta::kMapFileName, meta::kShardsDirectory, meta::kRaftDirectory})
    TRY(rename_path(staging_directory / name, config.data_dir / name));
  return restored_shards;
}

}  // namespace exnode::archiver
