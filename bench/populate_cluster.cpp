// Adds files to a stopped local cluster by running create, reserve, commit and close commands
// through the real state machine and store, without Raft or RPC. Each replica's log then restarts
// from the new state, as after a snapshot.
#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <CLI/CLI.hpp>
#include <future>

#include "common/random.h"
#include "depot/allocation_file.h"
#include "depot/index_log.h"
#include "exnode/checksums.h"
#include "exnode/placement.h"
#include "exnode/segment_geometry.h"
#include "meta/changes/module.h"
#include "meta/layout/internal_operations.h"
#include "meta/layout/lineage.h"
#include "meta/layout/module.h"
#include "meta/namespace/directory_table.h"
#include "meta/namespace/inode_table.h"
#include "meta/namespace/module.h"
#include "meta/shard.h"
#include "meta/store/rocks_store.h"
#include "meta/store/system_keys.h"
#include "meta/work/module.h"
#include "population.h"
#include "protocol/operations/namespace.h"
#include "protocol/operations/session.h"
#include "raft/log/shared_log.h"
#include "raft/options.h"

namespace exnode::meta {
namespace {

using std::filesystem::path;

constexpr uint64_t kMaxFileSize = 64 * kMiB;

struct Options {
  path directory;
  uint64_t file_count = 0;
  /// That of 1.5 billion files in 40 PB of 6+3 segments with 64 MiB fragments.
  size_t files_per_segment = 14;
  bool stores_allocations = false;
  bool records_changes = false;
  std::string common_depot;      ///< If not empty, it has a fragment of every new segment.
  uint64_t fragment_length = 0;  ///< If not 0, that of every fragment.
  CopysetOptions copysets;
};

/// Creates allocations of zeros, as sparse files. Thread-safe.
class DepotDirectories {
 public:
  DepotDirectories(const path& cluster_directory, const pb::ClusterMap& map) {
    for (const pb::DepotInfo& depot : map.depots()) {
      depots_.emplace_back(cluster_directory / "data" / depot.name());
    }
  }

  /// Returns the fragment's checksum.
  uint32_t create_allocation(const pb::Fragment& fragment, uint64_t length) {
    FragmentChecksummer checksummer;
    checksummer.add_bytes(std::string(length, '\0'));
    if (length == 0) return checksummer.get_fragment_checksum();
    Depot& depot = depots_[fragment.depot() - 1];
    const path file_path =
        depot.directory / "allocations" / fmt::format("{:016x}", fragment.allocation());
    const FileDescriptor file = open_file(file_path, O_WRONLY | O_CREAT | O_EXCL).value();
    CHECK(ftruncate(file.get(), static_cast<off_t>(depot::get_min_file_size(length))) == 0);
    const std::vector<uint32_t> checksums = checksummer.take_block_checksums();
    for (uint64_t offset = 0; offset + kChecksumBlockSize <= length; offset += kChecksumGroupSize) {
      const size_t count = std::min(length - offset, kChecksumGroupSize) / kChecksumBlockSize;
      CHECK(write_at(file.get(),
                     {reinterpret_cast<const char*>(checksums.data()), count * sizeof(uint32_t)},
                     offset + offset / kChecksumGroupSize * kChecksumBlockSize));
    }
    const std::lock_guard lock(depot.mutex);
    depot.records.push_back(
        {.id = fragment.allocation(),
         .length = length,
         .tail_checksum = length % kChecksumBlockSize == 0 ? 0 : checksums.back()});
    return checksummer.get_fragment_checksum();
  }

  Status write_indexes() {
    for (Depot& depot : depots_) {
      depot::IndexLog index(depot.directory / "index");
      TRY(index.load());
      TRY(index.append(depot.records));
    }
    return {};
  }

 private:
  struct Depot {
    path directory;
    std::mutex mutex;
    std::vector<depot::IndexRecord> records;
  };
  std::deque<Depot> depots_;
};

/// Fills one shard. Without `depots`, the segments' bytes exist nowhere.
class ShardWriter {
 public:
  ShardWriter(RocksStore& store, InodeId top_directory, const Placer& placer,
              DepotDirectories* depots, const Options& options)
      : options_(options),
        store_(store),
        top_directory_(top_directory),
        placer_(placer),
        depots_(depots),
        snapshot_(store.get_snapshot()),
        overlay_(std::in_place, *snapshot_),
        index_(snapshot_->get_index()),
        random_(top_directory + index_) {
    register_sessions(registry_);
    register_namespace(registry_);
    register_layout(registry_);
    register_work(registry_);
    if (options.records_changes) register_change_feed(registry_);
  }

  /// Adds directories until the top directory has `directory_count`.
  void write_directories(uint64_t directory_count, size_t files_per_segment) {
    pb::Session session;
    session.set_nonce(generate_random_id());
    session_ = run_command(op::kOpenSession, session).session();
    const uint64_t existing_count = find_inode(*snapshot_, top_directory_)->entry_count();
    spdlog::info("shard {} has {} files", get_shard(top_directory_),
                 existing_count * population::kFilesPerDirectory);
    std::vector<pb::Inode> files;
    for (uint64_t count = existing_count; count < directory_count; ++count) {
      const InodeId directory =
          create_inode(top_directory_, fmt::format("run{}", index_), S_IFDIR | 0755).id();
      for (uint32_t index = 0; index < population::kFilesPerDirectory; ++index) {
        files.push_back(
            create_inode(directory, population::get_file_name(directory, index), S_IFREG | 0644));
        if (files.size() == files_per_segment) write_segment(std::exchange(files, {}));
      }
      write_batch();
    }
    if (!files.empty()) write_segment(files);
    run_command(op::kCloseSession, pb::Empty());
    write_batch();
  }

 private:
  template <typename Request, typename Reply>
  Reply run_command(const op::Operation<Request, Reply>& operation, const Request& request) {
    entry_.set_operation(operation.id);
    request.SerializeToString(entry_.mutable_body());
    entry_.set_session(session_);
    // Up to a second between commands, so that timestamps compress no better than real ones.
    entry_.set_time_ns(time_ns_ += static_cast<int64_t>(random_() % 1'000'000'000));
    const auto body = apply_command(registry_, get_shard(top_directory_), *overlay_,
                                    ++index_ + index_offset_, entry_)
                          .reply.body;
    if (!body) spdlog::critical("{} failed: {}", operation.name, body.error());
    return parse_record<Reply>(body.value());
  }

  void write_batch() {
    store_.write_changes(*overlay_, index_);
    snapshot_ = store_.get_snapshot();
    overlay_.emplace(*snapshot_);
  }

  pb::Inode create_inode(InodeId directory, const std::string& name, uint32_t mode) {
    pb::CreateRequest request;
    request.set_directory(directory);
    request.set_name(name);
    request.set_mode(mode);
    request.set_uid(population::get_owner(directory));
    request.set_gid(request.uid() / 10);
    request.set_target_shard(get_shard(directory));
    return run_command(op::kCreate, request).inode();
  }

  pb::Segment open_segment(PolicyId policy_id) {
    const pb::Policy& policy = *placer_.get_cluster().find_policy(policy_id);
    pb::OpenSegmentsRequest request;
    request.set_session(session_);
    pb::Segment& segment = *request.add_segments();
    segment.set_policy(policy_id);
    segment.set_data_count(policy.data_count());
    segment.set_parity_count(policy.parity_count());
    segment.set_cell_size(policy.cell_size());
    const auto is_common = [&](DepotId depot) {
      return placer_.get_cluster().find_depot(depot)->name() == options_.common_depot;
    };
    std::vector<DepotId> depots;
    do {
      depots = placer_.place_segment(policy, {}, random_).value();
    } while (!options_.common_depot.empty() && std::ranges::none_of(depots, is_common));
    for (const DepotId depot : depots) segment.add_fragments()->set_depot(depot);
    return run_command(op::kOpenSegments, request).segments(0);
  }

  /// Returns a log-uniform size.
  uint64_t draw_file_size(const pb::Segment& segment) {
    if (options_.fragment_length != 0) return options_.fragment_length * segment.data_count();
    const double limit = depots_ != nullptr ? kChecksumBlockSize - 1 : kMaxFileSize;
    return std::llround(std::pow(limit, std::uniform_real_distribution(0.3, 1.0)(random_)));
  }

  void write_segment(const std::vector<pb::Inode>& files) {
    pb::Segment segment = open_segment(files.front().policy());
    std::vector<pb::CommitWriteRequest> commits(files.size());
    for (size_t index = 0; index < files.size(); ++index) {
      commits[index].set_inode(files[index].id());
      pb::Extent& extent = *commits[index].add_extents();
      extent.set_length(draw_file_size(segment));
      extent.set_segment(segment.id());
      extent.set_segment_offset(segment.length());
      segment.set_length(segment.length() + extent.length());
    }
    pb::SegmentProgress progress;
    progress.set_segment(segment.id());
    progress.set_length(segment.length());
    for (int index = 0; index < segment.fragments_size(); ++index) {
      progress.add_checksums(depots_ == nullptr
                                 ? random_()
                                 : depots_->create_allocation(segment.fragments(index),
                                                              get_fragment_length(segment, index)));
    }
    for (pb::CommitWriteRequest& commit : commits) {
      *commit.add_progress() = progress;
      commit.set_mtime_ns(time_ns_ - static_cast<int64_t>(random_() % 1'000'000'000));
      run_command(op::kCommitWrite, commit);
    }
    pb::CloseReservationsRequest closing;
    closing.add_reservations(segment.id());
    run_command(op::kCloseReservations, closing);
  }

  const Options& options_;
  RocksStore& store_;
  InodeId top_directory_;
  const Placer& placer_;
  DepotDirectories* depots_;
  Registry registry_;
  std::shared_ptr<const StoreSnapshot> snapshot_;
  std::optional<Overlay> overlay_;
  uint64_t index_;
  const uint64_t index_offset_ = load_lineage(*snapshot_).index_offset();
  std::mt19937_64 random_;
  pb::LogEntry entry_;
  SessionId session_ = 0;
  int64_t time_ns_ = 1'600'000'000'000'000'000;
};

/// Makes each shard's log start after `indexes[shard]`, in a term that every node has reached.
Status restart_log(const path& node_directory, const std::map<ShardId, uint64_t>& indexes) {
  const size_t file_bytes = raft::Options().log_file_bytes;
  const auto device = TRY(raft::open_log_directory(node_directory / "raft/log", file_bytes));
  raft::SharedLog log(*device, file_bytes, generate_random_id());
  const raft::StoredNode stored = TRY(log.recover());
  pb::RaftLogBatch batch;
  batch.set_node(stored.node);
  batch.set_sync_count(stored.sync_count + 1);
  for (const auto& [shard, replica] : stored.replicas) {
    pb::RaftReplicaUpdate& update = *batch.add_updates();
    update.set_group(shard);
    update.set_discards_entries(true);
    update.set_first_index(indexes.at(shard) + 1);
    *update.mutable_state() = replica.state;
    pb::RaftSnapshot& base = *update.mutable_state()->mutable_base();
    base.set_index(indexes.at(shard));
    base.set_term(1);
    *base.mutable_configuration() = replica.get_configuration();
  }
  TRY(log.append_batch(batch));
  return {};
}

Result<std::map<ShardId, InodeId>> find_top_directories(const Reader& root_store,
                                                        uint32_t shard_count) {
  std::map<ShardId, InodeId> directories;
  scan_entries(root_store, kRootInode, 0, [&](const pb::DirectoryEntry& entry) {
    if (entry.name().starts_with(population::kTopDirectoryPrefix)) {
      directories[get_shard(entry.inode())] = entry.inode();
    }
    return true;
  });
  if (directories.size() == shard_count) return directories;
  return make_error(ErrorCode::kNotFound, "only {} of {} shards have a directory /{}*",
                    directories.size(), shard_count, population::kTopDirectoryPrefix);
}

Status populate_cluster(const Options& options) {
  const auto memory = create_store_memory(2 * kGiB);
  const auto get_node_directory = [&](int index) {
    return options.directory / "data" / fmt::format("meta{}", index);
  };
  const auto open_store = [&](int node_index, ShardId shard) {
    return RocksStore::open(get_node_directory(node_index) / "shards" / std::to_string(shard),
                            memory);
  };
  std::map<ShardId, std::unique_ptr<RocksStore>> stores;
  const auto root = (stores[kRootShard] = TRY(open_store(0, kRootShard)))->get_snapshot();
  pb::ClusterMap map = root->load<pb::ClusterMap>(system_keys::make_cluster_map_key()).value();
  if (map.meta_nodes_size() != map.shards(0).nodes_size()) {
    return make_error(ErrorCode::kInvalidArgument, "every metadata node must hold every shard");
  }
  if (!options.common_depot.empty() &&
      std::ranges::count(map.depots(), options.common_depot, &pb::DepotInfo::name) == 0) {
    return make_error(ErrorCode::kNotFound, "depot '{}' does not exist", options.common_depot);
  }
  for (pb::DepotInfo& depot : *map.mutable_depots()) depot.set_state(pb::DEPOT_STATE_UP);
  const Placer placer(std::make_shared<ClusterView>(map), options.copysets);
  DepotDirectories depots(options.directory, map);

  std::vector<std::future<void>> writers;
  for (const auto& [shard, directory] : TRY(find_top_directories(*root, map.shards_size()))) {
    if (!stores[shard]) stores[shard] = TRY(open_store(0, shard));
    writers.push_back(std::async(std::launch::async, [&, &store = *stores[shard], directory] {
      ShardWriter(store, directory, placer, options.stores_allocations ? &depots : nullptr, options)
          .write_directories(
              options.file_count / population::kFilesPerDirectory / map.shards_size(),
              options.stores_allocations ? 1 : options.files_per_segment);
    }));
  }
  for (auto& writer : writers) writer.get();
  if (options.stores_allocations) TRY(depots.write_indexes());

  std::map<ShardId, uint64_t> indexes;
  for (const auto& [shard, store] : stores) {
    indexes[shard] = store->get_snapshot()->get_index();
    for (int node_index = 1; node_index < map.meta_nodes_size(); ++node_index) {
      const path checkpoint = get_node_directory(node_index) / "checkpoint";
      TRY(store->create_checkpoint(checkpoint));
      TRY(TRY(open_store(node_index, shard))->install_checkpoint(checkpoint));
    }
  }
  for (int node_index = 0; node_index < map.meta_nodes_size(); ++node_index) {
    TRY(restart_log(get_node_directory(node_index), indexes));
  }
  return {};
}

}  // namespace
}  // namespace exnode::meta

int main(int argc, char** argv) {
  exnode::meta::Options options;
  CLI::App app("Adds files to a stopped local cluster that has /population-N on each shard");
  app.add_option("DIR", options.directory)->required()->check(CLI::ExistingDirectory);
  app.add_option("--files", options.file_count,
                 "The total to reach, rounded down to whole directories")
      ->required();
  app.add_option("--files-per-segment", options.files_per_segment)->check(CLI::Range(1, 100000));
  const auto stores = app.add_flag(
      "--store-allocations", options.stores_allocations,
      "Give each file one small segment of zeros, stored on the depots as sparse files");
  app.add_flag("--record-changes", options.records_changes, "Also fill the change feed");
  app.add_option("--fragment-length", options.fragment_length, "In bytes")->needs(stores);
  app.add_option("--common-depot", options.common_depot,
                 "Keep only the placements that include this depot of the files' tier");
  app.add_option("--partitions", options.copysets.partition_count, "See CopysetOptions");
  app.add_option("--rings", options.copysets.ring_count)->check(CLI::Range(1, 64));
  CLI11_PARSE(app, argc, argv);
  const exnode::Status status = exnode::meta::populate_cluster(options);
  if (!status) spdlog::error("{}", status.error());
  return status ? 0 : 1;
}
