#include "meta/recovery/shard_recovery.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <future>
#include <set>
#include <sstream>
#include <thread>

#include "client/meta/remote_meta_client.h"
#include "common/data_directory.h"
#include "meta/recovery/recovery_check.h"
#include "meta/recovery/saved_nodes.h"
#include "meta/server/map_file.h"
#include "meta/store/rocks_store.h"
#include "protocol/meta_protocol.h"
#include "raft/host.h"
#include "raft/host/saved_replicas.h"

namespace exnode::meta {
namespace {

/// Holds the requested shards, as decimal numbers on one line each.
constexpr const char* kRequestFileName = "recovery_request";
constexpr Duration kPeerStatusTimeout = 2s;
/// How long a starting node waits for peers that start with it.
constexpr Duration kPeerStartTimeout = 3s;
constexpr Duration kPollInterval = 100ms;

/// This empty file says that the last request was carried out, so that a copy of the data_dir with
/// that request does not repeat it.
std::filesystem::path make_completion_path(const MetaConfig& config) {
  return config.credentials_dir / fmt::format("completed_recovery.{}", config.node_id);
}

Status remove_durably(const std::filesystem::path& path) {
  if (unlink(path.c_str()) == 0) return sync_directory(path.parent_path());
  return errno == ENOENT ? Status() : make_system_error("unlink", path.native());
}

/// Deletes a request that was already carried out.
Status remove_completed_request(const MetaConfig& config) {
  const std::filesystem::path path = config.data_dir / kRequestFileName;
  std::error_code error;
  if (!std::filesystem::exists(make_completion_path(config), error) ||
      !std::filesystem::exists(path, error))
    return {};
  spdlog::warn("ignoring {}, as this node has already completed its last recovery", path.native());
  return remove_durably(path);
}

/// Returns a survey without peers. Changes no file.
Result<RecoverySurvey> load_survey(const MetaConfig& config) {
  auto map = TRY(load_map_file(config.data_dir / kMapFileName, config.node_id));
  RecoverySurvey survey{config.node_id};
  if (map) {
    survey.map = std::move(*map);
    for (const auto& node : load_saved_nodes(config.credentials_dir, config.node_id, survey.map))
      *survey.map.add_meta_nodes() = node;
    survey.replicas = TRY(raft::Host::read_groups(config.data_dir / kRaftDirectory));
  }
  if (!survey.replicas.empty()) return survey;
  return make_error(ErrorCode::kNotFound, "data_dir {} holds no replica", config.data_dir.native());
}

/// Asks all other nodes at once. `meta_addresses` may name some that the stored map lacks.
void poll_peers(const MetaConfig& config, rpc::Runtime& runtime,
                const rpc::Credentials& credentials, RecoverySurvey& survey) {
  std::set addresses(config.meta_addresses.begin(), config.meta_addresses.end());
  for (const pb::MetaNodeInfo& node : survey.map.meta_nodes()) addresses.insert(node.address());
  std::vector<std::future<Result<pb::NodeStatus>>> replies;
  replies.reserve(addresses.size());
  for (const std::string& address : addresses) {
    replies.push_back(std::async(std::launch::async, [&] {
      return client::fetch_node_status(runtime, credentials, address, kPeerStatusTimeout);
    }));
  }
  auto reply = replies.begin();
  for (const std::string& address : addresses) {
    const auto status = (reply++)->get();
    if (!status && status.error().code != ErrorCode::kUnavailable &&
        status.error().code != ErrorCode::kTimeout) {
      survey.refusals[address] = status.error();
    }
    if (status && status->node() != survey.node) survey.peers[status->node()] = *status;
  }
}

/// Returns a survey with the peers that answer at once.
Result<RecoverySurvey> take_survey(const MetaConfig& config) {
  RecoverySurvey survey = TRY(load_survey(config));
  const rpc::Credentials credentials = TRY(rpc::Credentials::load(config.credentials_dir));
  rpc::Runtime runtime;
  poll_peers(config, runtime, credentials, survey);
  return survey;
}

/// Polls the peers for kPeerStartTimeout, and meanwhile answers those that do the same.
Status exchange_status(const MetaConfig& config, const rpc::Credentials& credentials,
                       const std::vector<ShardId>& requested_shards, RecoverySurvey& survey) {
  pb::NodeStatus own_status;
  own_status.set_node(survey.node);
  for (const auto& [shard, status] : survey.replicas) {
    auto& replica = *own_status.add_replicas() = describe_replica(survey.node, shard, status);
    replica.set_is_recovery_pending(std::ranges::count(requested_shards, shard) > 0);
  }
  rpc::Runtime runtime;
  rpc::Server server(runtime, credentials);
  server.add_handler(meta_protocol::kGetNodeStatus, [&](const auto&, auto, auto, auto responder) {
    responder.respond(own_status);
  });
  TRY(server.listen(config.listen_address));
  for (const TimePoint deadline = Clock::now() + kPeerStartTimeout; Clock::now() < deadline;) {
    std::this_thread::sleep_for(kPollInterval);
    poll_peers(config, runtime, credentials, survey);
  }
  return {};
}

Result<std::vector<ShardId>> load_request(const std::filesystem::path& path) {
  const Result<std::string> contents = read_file(path);
  if (!contents && contents.error().code == ErrorCode::kNotFound) return std::vector<ShardId>();
  std::istringstream stream(TRY(contents));
  std::vector<ShardId> shards(std::istream_iterator<ShardId>(stream), {});
  if (stream.eof()) return shards;
  return make_error(ErrorCode::kCorrupt,
                    "{} is corrupt; delete it and run `exnode meta recover` again", path.native());
}

/// Changes nothing unless each of `directories` is a saved replica of a different one of `shards`.
/// They stay intact, so an interrupted call can be repeated.
Status restore_saved_replicas(const MetaConfig& config, const std::vector<std::string>& directories,
                              std::vector<ShardId> shards) {
  std::vector<std::pair<pb::RaftReplicaUpdate, std::filesystem::path>> replicas;
  for (const std::filesystem::path directory : directories) {
    pb::RaftReplicaUpdate log = TRY(raft::load_saved_log(directory));
    if (std::error_code error; !std::filesystem::equivalent(
            directory / "../..", config.data_dir / kRaftDirectory, error)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "--saved-replica {} does not belong to data_dir {}", directory.native(),
                        config.data_dir.native());
    }
    if (std::erase(shards, log.group()) == 0) {
      return make_error(ErrorCode::kInvalidArgument,
                        "--saved-replica {} is of shard {}, which is not being recovered or has "
                        "another --saved-replica",
                        directory.native(), log.group());
    }
    std::filesystem::path checkpoint = TRY(raft::copy_saved_checkpoint(directory));
    replicas.emplace_back(std::move(log), std::move(checkpoint));
  }
  for (const auto& [log, checkpoint] : replicas) {
    const auto store =
        TRY(RocksStore::open(config.data_dir / kShardsDirectory / std::to_string(log.group()),
                             create_store_memory(config.cache_bytes)));
    TRY(store->verify_checkpoint(checkpoint));
    TRY(store->install_checkpoint(checkpoint));
    TRY(raft::Host::restore_saved_log(config.data_dir / kRaftDirectory, log));
  }
  return {};
}

}  // namespace

Result<std::vector<ShardId>> request_forced_recovery(const MetaConfig& config,
                                                     std::vector<ShardId> shards,
                                                     const RecoveryOverrides& overrides) {
  const FileDescriptor directory_lock = TRY(lock_data_directory(config.data_dir));
  const RecoverySurvey survey = TRY(take_survey(config));
  if (shards.empty()) shards = TRY(select_default_shards(survey));
  for (const ShardId shard : shards) {
    if (!overrides.may_use_outdated) TRY(check_own_vote(survey, shard));
    TRY(check_recovery(survey, shard));
    if (overrides.may_revive_fenced || !survey.replicas.at(shard).is_superseded) continue;
    return make_error(
        ErrorCode::kConflict,
        "shard {} was already recovered without this replica, which lacks all changes since; start "
        "the recovered nodes, or pass --revive-fenced if they are all lost",
        shard);
  }

  TRY(restore_saved_replicas(config, overrides.saved_replicas, shards));
  TRY(remove_completed_request(config));
  if (std::error_code error; std::filesystem::exists(make_completion_path(config), error))
    TRY(remove_durably(make_completion_path(config)));
  const std::filesystem::path path = config.data_dir / kRequestFileName;
  std::set<ShardId> requested_shards(shards.begin(), shards.end());
  for (const ShardId shard : TRY(load_request(path))) requested_shards.insert(shard);
  TRY(replace_file(path, fmt::format("{}\n", fmt::join(requested_shards, "\n"))));
  return std::vector(requested_shards.begin(), requested_shards.end());
}

Result<std::vector<ShardId>> complete_forced_recovery(const MetaConfig& config,
                                                      const rpc::Credentials& credentials) {
  TRY(remove_completed_request(config));
  const std::filesystem::path path = config.data_dir / kRequestFileName;
  std::vector<ShardId> shards = TRY(load_request(path));
  if (shards.empty()) return shards;
  RecoverySurvey survey = TRY(load_survey(config));
  TRY(exchange_status(config, credentials, shards, survey));
  std::erase_if(shards, [&](ShardId shard) {
    const Status status = check_recovery(survey, shard);
    if (!status) spdlog::error("cancelled the recovery of shard {}: {}", shard, status.error());
    return !status;
  });
  if (!shards.empty()) {
    TRY(raft::Host::force_single_voter(config.data_dir / kRaftDirectory, config.node_id, shards));
    spdlog::warn("recovered shards {} by force", fmt::join(shards, ","));
  }
  if (const Status status = replace_file(make_completion_path(config), ""); !status)
    spdlog::error("a copy of this data_dir would repeat the recovery: {}", status.error());
  TRY(remove_durably(path));
  return shards;
}

Result<std::vector<ShardId>> discard_fenced_replicas(const MetaConfig& config) {
  const FileDescriptor directory_lock = TRY(lock_data_directory(config.data_dir));
  const RecoverySurvey survey = TRY(take_survey(config));
  std::vector<ShardId> shards = list_replaced_shards(survey);
  if (shards.empty()) {
    return make_error(ErrorCode::kConflict,
                      "no running node leads a shard of node {} after a later recovery; start the "
                      "recovered nodes first",
                      config.name);
  }
  TRY(raft::Host::remove_stored_groups(config.data_dir / kRaftDirectory, shards));
  return shards;
}

}  // namespace exnode::meta
