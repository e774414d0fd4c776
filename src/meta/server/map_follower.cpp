#include "meta/server/map_follower.h"

#include <spdlog/spdlog.h>

#include <condition_variable>
#include <future>

#include "client/meta/remote_meta_client.h"
#include "meta/cluster/map_table.h"
#include "meta/cluster/shard_placement.h"
#include "meta/server/map_file.h"
#include "protocol/operations/cluster.h"
#include "protocol/operations/lineage.h"
#include "protocol/operations/security.h"

namespace exnode::meta {
namespace {

constexpr Duration kPassInterval = 100ms;
constexpr Duration kSaveInterval = 1s;
constexpr Duration kRootShardTimeout = 1s;
constexpr Duration kPeerTimeout = 500ms;
/// A new shard without a leader for this long is discarded and founded again.
constexpr Duration kNewShardLeaderTimeout = 5s;

}  // namespace

MapFollower::MapFollower(NodeId node_id, std::filesystem::path data_directory, NodeContext& node,
                         raft::Host& host, const ReplicaSet& replicas, SettingsWitness& witness,
                         const SeenPositionTable& seen_position_table,
                         AddressChanges& address_changes, rpc::Credentials credentials)
    : node_id_(node_id),
      data_directory_(std::move(data_directory)),
      node_(node),
      host_(host),
      replicas_(replicas),
      witness_(witness),
      seen_position_table_(seen_position_table),
      address_changes_(address_changes),
      credentials_(std::move(credentials)),
      thread_([this](const std::stop_token& stop_token) { run(stop_token); }) {}

void MapFollower::run(const std::stop_token& stop_token) {
  const auto log_failure = [](const Status& status) {
    if (!status) spdlog::warn("cannot follow the cluster map yet: {}", status.error());
  };
  std::mutex mutex;
  std::condition_variable_any stopped;
  for (std::unique_lock lock(mutex); !stopped.wait_for(
           lock, stop_token, kPassInterval, [&] { return stop_token.stop_requested(); });) {
    const auto view = node_.maps->get_view();
    if (!view) continue;
    const pb::ClusterMap& map = view->get_map();
    log_failure(save_map(map));
    log_failure(commit_address_changes(map));
    log_failure(witness_.follow_map(map, *node_.client));
    log_failure(raise_map_version());
    log_failure(found_new_shard(map));
    log_failure(check_new_shard_leader(map));
    log_failure(discard_new_replica(map));
    for (const ShardId id : host_.list_groups()) {
      const auto group = host_.find_group(id);
      const pb::ShardInfo* shard = find_shard(map, id);
      if (!group || shard == nullptr || stop_token.stop_requested()) continue;
      log_failure(is_assigned(*shard, node_id_) ? update_members(map, *shard, *group)
                                                : handle_unassigned_replica(id, *group));
    }
  }
}

Status MapFollower::save_map(const pb::ClusterMap& map) {
  raft::AddressBook addresses;
  for (const pb::MetaNodeInfo& node : map.meta_nodes())
    addresses[node.id()] = address_changes_.get_address(node);
  if (addresses != addresses_) {
    host_.update_peers(addresses);
    addresses_ = std::move(addresses);
  }
  if (map.version() == saved_version_ || Clock::now() < next_save_time_) return {};
  next_save_time_ = Clock::now() + kSaveInterval;
  TRY(save_map_file(data_directory_ / kMapFileName, node_id_, map));
  saved_version_ = map.version();
  return {};
}

Status MapFollower::commit_address_changes(const pb::ClusterMap& map) {
  if (map.version() == saved_version_) TRY(address_changes_.remove_obsolete_changes(map));
  if (!replicas_.find_leader(kRootShard)) return {};
  for (const pb::MetaNodeInfo& node : map.meta_nodes()) {
    const std::string address = address_changes_.get_address(node);
    // It has not moved, or another node must leave that address first.
    if (std::ranges::count(map.meta_nodes(), address, &pb::MetaNodeInfo::address) != 0) continue;
    pb::MetaNodeInfo request;
    request.set_id(node.id());
    request.set_address(address);
    TRY(node_.client->call(op::kMoveMetaNode, kRootShard, request, {.timeout = kRootShardTimeout}));
  }
  return {};
}

Status MapFollower::raise_map_version() {
  const auto snapshot =
      replicas_.find_leader(kRootShard) ? replicas_.find_snapshot(kRootShard) : nullptr;
  const uint64_t version = seen_position_table_.get_highest_map_version();
  if (!snapshot || version == reached_version_ || get_format_version(*snapshot) < 3) return {};
  if (TRY(load_map(*snapshot)).version() < version) {
    pb::ClusterMap request;
    request.set_version(version);
    TRY(node_.client->call(op::kRestoreSettings, kRootShard, request,
                           {.timeout = kRootShardTimeout}));
  }
  reached_version_ = version;
  return {};
}

Status MapFollower::found_new_shard(const pb::ClusterMap& map) {
  const auto is_founder = [&](const pb::ClusterMap& candidate) {
    return candidate.has_new_shard() && !candidate.is_new_shard_bootstrapped() &&
           is_assigned(candidate.new_shard(), node_id_);
  };
  if (!is_founder(map)) return {};
  // An old map could name a shard that has other replicas by now.
  const auto current = TRY(node_.client->refresh_cluster(kRootShardTimeout));
  if (!is_founder(current->get_map())) return {};
  const pb::ShardInfo& shard = current->get_map().new_shard();
  // The leader of a shard in use adds the nodes that the map assigns.
  if (!TRY(is_shard_in_use(current->get_map(), shard.id()))) TRY(host_.create_group(shard.id()));
  return confirm_members(shard);
}

Result<bool> MapFollower::is_shard_in_use(const pb::ClusterMap& map, ShardId shard) const {
  int voter_count = 0;
  int member_count = 0;
  for (const pb::MetaNodeInfo& node : map.meta_nodes()) {
    const auto replica = fetch_replica(node, shard);
    if (!replica) continue;
    if (replica->has_inodes()) return true;
    if (replica->is_voter()) ++voter_count;
    member_count = std::max(member_count, replica->members_size());
  }
  // A map that was rolled back may lack every node of the shard.
  const Status status = check_not_rolled_back(kRootShard);
  if (!status && status.error().code == ErrorCode::kConflict && 2 * voter_count > member_count)
    return true;
  TRY(status);
  return false;
}

Status MapFollower::check_new_shard_leader(const pb::ClusterMap& map) {
  const pb::ShardInfo& shard = map.new_shard();
  const bool is_founder =
      map.is_new_shard_bootstrapped() && shard.leaving_node() == 0 && shard.nodes(0) == node_id_;
  const auto group = is_founder ? host_.find_group(shard.id()) : nullptr;
  if (!is_founder || (group && group->get_leader_hint() != 0)) {
    new_shard_deadline_.reset();
    return {};
  }
  if (!new_shard_deadline_) new_shard_deadline_ = Clock::now() + kNewShardLeaderTimeout;
  if (Clock::now() < *new_shard_deadline_) return {};
  new_shard_deadline_.reset();
  spdlog::warn("new shard {} has no leader; it will be founded again", shard.id());
  TRY(node_.client->call(op::kDiscardNewShard, kRootShard, shard, {.timeout = kRootShardTimeout}));
  return {};
}

Status MapFollower::discard_new_replica(const pb::ClusterMap& map) {
  if (map.new_shard().leaving_node() != node_id_) return {};
  // An old map could name a shard that is in use by now.
  const auto current = TRY(node_.client->refresh_cluster(kRootShardTimeout));
  const pb::ShardInfo& shard = current->get_map().new_shard();
  if (shard.leaving_node() != node_id_) return {};
  if (!replicas_.has_inodes(shard.id())) TRY(host_.remove_group(shard.id()));
  return confirm_members(shard);
}

Status MapFollower::update_members(const pb::ClusterMap& map, const pb::ShardInfo& shard,
                                   raft::Group& group) {
  if (&shard == &map.new_shard() && shard.leaving_node() != 0) return {};  // Being discarded.
  if (group.get_leader_hint() != node_id_) return {};
  const raft::GroupStatus status = group.get_status();
  if (status.role != raft::Role::kLeader) return {};
  const auto change_membership = [&](raft::MembershipChange change, NodeId node) {
    // A refused change is repeated in the next pass.
    group.change_membership(change, node, [](auto) {});
    return Status();
  };

  const std::vector<NodeId> targets = list_target_nodes(shard);
  bool are_targets_voters = true;
  for (const NodeId node : targets) {
    const auto member = std::ranges::find(status.members, node, &raft::MemberStatus::node);
    const bool is_member = member != status.members.end();
    if ((is_member && member->is_voter) || is_draining(map, node)) continue;
    if (!is_member || !member->awaits_promotion) {
      return change_membership(raft::MembershipChange::kAddVoter, node);
    }
    are_targets_voters = false;
  }
  // Members leave only now, so that even an old map never lowers the number of voters.
  if (!are_targets_voters) return {};
  for (const raft::MemberStatus& member : status.members) {
    if (std::ranges::count(targets, member.node) == 0) {
      return change_membership(raft::MembershipChange::kRemove, member.node);
    }
  }
  const bool is_new = &shard == &map.new_shard() && map.is_new_shard_bootstrapped();
  if (!is_new && shard.joining_node() == 0 && shard.leaving_node() == 0) return {};
  // The map had lost this shard, so its links may disagree with those of the others.
  if (is_new && replicas_.has_inodes(shard.id()) && !replicas_.try_freeze_links(shard.id()))
    return {};
  // The status shows changes that are not yet committed; a repeated change succeeds once they are.
  auto committed = std::make_shared<std::promise<Status>>();
  auto result = committed->get_future();
  const bool is_removal = shard.leaving_node() != 0;
  group.change_membership(
      is_removal ? raft::MembershipChange::kRemove : raft::MembershipChange::kAddVoter,
      is_removal ? shard.leaving_node() : node_id_,
      [committed](Status change_status) { committed->set_value(std::move(change_status)); });
  if (result.wait_for(kRootShardTimeout) != std::future_status::ready || !result.get()) return {};
  return confirm_members(shard);
}

Status MapFollower::confirm_members(const pb::ShardInfo& shard) {
  TRY(node_.client->call(op::kConfirmShardMembers, kRootShard, shard,
                         {.timeout = kRootShardTimeout}));
  return {};
}

Status MapFollower::handle_unassigned_replica(ShardId id, raft::Group& group) {
  // The cached map may predate the move that brought the replica here.
  const auto current = TRY(node_.client->refresh_cluster(kRootShardTimeout));
  const pb::ClusterMap& map = current->get_map();
  const pb::ShardInfo* shard = find_shard(map, id);
  if (shard == nullptr || is_assigned(*shard, node_id_)) return {};
  if (group.get_leader_hint() == node_id_) return update_members(map, *shard, group);
  if (const Status status = check_replica_is_obsolete(map, *shard, group.get_status()); !status) {
    const std::string& cause = status.error().message;
    if (std::exchange(logged_retention_causes_[id], cause) != cause) {
      spdlog::warn("keeping the replica of shard {}, which the map assigns to other nodes: {}", id,
                   cause);
    }
    return {};
  }
  spdlog::info("deleting the replica of shard {}, which has moved to other nodes", id);
  logged_retention_causes_.erase(id);
  return host_.remove_group(id);
}

Status MapFollower::check_replica_is_obsolete(const pb::ClusterMap& map, const pb::ShardInfo& shard,
                                              const raft::GroupStatus& own_status) {
  if (own_status.last_index == 0) return {};
  for (const pb::MetaNodeInfo& node : map.meta_nodes()) {
    if (!is_assigned(shard, node.id()) || node.is_down()) continue;
    const auto replica = fetch_replica(node, shard.id());
    if (!replica || !replica->is_leader()) continue;
    if (std::ranges::count(replica->members(), node_id_) != 0) {
      return make_error(ErrorCode::kBusy, "this node is still a member of its group");
    }
    if (replica->has_bootstrap_id() && replica->bootstrap_id() != own_status.bootstrap_id &&
        replicas_.has_inodes(shard.id())) {
      return make_error(ErrorCode::kConflict, "the group of its leader {} was founded separately",
                        node.name());
    }
    if (replica->applied_index() < own_status.commit_index) {
      return make_error(ErrorCode::kConflict, "its leader {} has not reached index {}", node.name(),
                        own_status.commit_index);
    }
    TRY(check_map_is_confirmed(map));
    TRY(check_not_rolled_back(kRootShard));
    return check_not_rolled_back(shard.id());
  }
  return make_error(ErrorCode::kUnavailable, "none of those nodes leads it");
}

Status MapFollower::check_map_is_confirmed(const pb::ClusterMap& map) const {
  for (const pb::MetaNodeInfo& node : map.meta_nodes()) {
    if (!is_assigned(map.shards(kRootShard), node.id()) || node.is_down()) continue;
    const auto status = fetch_status(node);
    const auto is_root_leader = [](const pb::NodeStatus::Replica& replica) {
      return replica.shard() == kRootShard && replica.is_leader();
    };
    if (status && !status->is_map_unconfirmed() &&
        std::ranges::any_of(status->replicas(), is_root_leader))
      return {};
  }
  return make_error(ErrorCode::kUnavailable, "no depot has renewed with the leader of shard 0");
}

Status MapFollower::check_not_rolled_back(ShardId shard) const {
  if (!node_.registry.handlers.contains(op::kGetRollbackState.id)) return {};
  const auto state =
      node_.client->call(op::kGetRollbackState, shard, {}, {.timeout = kRootShardTimeout});
  if (!TRY(state).is_rolled_back()) return {};
  return make_error(ErrorCode::kConflict, "the metadata of shard {} was rolled back", shard);
}

Result<pb::NodeStatus> MapFollower::fetch_status(const pb::MetaNodeInfo& node) const {
  return client::fetch_node_status(*node_.runtime, credentials_, node.address(), kPeerTimeout);
}

Result<pb::NodeStatus::Replica> MapFollower::fetch_replica(const pb::MetaNodeInfo& node,
                                                           ShardId shard) const {
  const pb::NodeStatus status = TRY(fetch_status(node));
  const auto replica = std::ranges::find(status.replicas(), shard, &pb::NodeStatus::Replica::shard);
  return replica == status.replicas().end() ? pb::NodeStatus::Replica() : *replica;
}

}  // namespace exnode::meta
