#include "meta/server/membership_follower.h"

#include <spdlog/spdlog.h>

#include "meta/cluster/shard_placement.h"
#include "protocol/operations/cluster.h"
#include "protocol/operations/lineage.h"

namespace exnode::meta {
namespace {

constexpr Duration kRootShardTimeout = 1s;
/// A new shard without a leader for this long is discarded and founded again.
constexpr Duration kNewShardLeaderTimeout = 5s;

bool has_node(const pb::ClusterMap& map, NodeId node) {
  return std::ranges::count(map.meta_nodes(), node, &pb::MetaNodeInfo::id) != 0;
}

/// Clients reach only the nodes of the map, so a leader that it lacks can serve none of them.
void transfer_to_listed_node(const pb::ClusterMap& map, raft::Group& group) {
  for (const raft::MemberStatus& member : group.get_status().members) {
    if (member.is_voter && member.is_reachable && has_node(map, member.node))
      group.transfer_leadership(member.node, [](auto) {});
  }
}

}  // namespace

void log_map_failure(const Status& status) {
  if (!status) spdlog::warn("cannot follow the cluster map yet: {}", status.error());
}

void MembershipFollower::follow_map(const pb::ClusterMap& map, const std::stop_token& stop_token) {
  log_map_failure(found_new_shard(map));
  log_map_failure(check_new_shard_leader(map));
  log_map_failure(discard_new_replica(map));
  for (const ShardId id : host_.list_groups()) {
    const auto group = host_.find_group(id);
    const pb::ShardInfo* shard = find_shard(map, id);
    if (!group || shard == nullptr || stop_token.stop_requested()) continue;
    log_map_failure(follow_shard(map, *shard, *group));
  }
}

Status MembershipFollower::found_new_shard(const pb::ClusterMap& map) {
  const auto is_founder = [&](const pb::ClusterMap& candidate) {
    return candidate.has_new_shard() && !candidate.is_new_shard_bootstrapped() &&
           is_assigned(candidate.new_shard(), node_id_);
  };
  if (!is_founder(map)) return {};
  // An old map could name a shard that has other replicas by now.
  const auto current = TRY(client_.refresh_cluster(kRootShardTimeout));
  if (!is_founder(current->get_map())) return {};
  pb::ShardInfo shard = current->get_map().new_shard();
  // The leader of a shard in use adds the nodes that the map assigns.
  std::optional<uint64_t> bootstrap_id = TRY(find_group_in_use(current->get_map(), shard.id()));
  if (!bootstrap_id) bootstrap_id = TRY(create_group(shard.id()));
  set_bootstrap_id(current->get_map(), *bootstrap_id, shard);
  return confirm_members(shard);
}

Result<uint64_t> MembershipFollower::create_group(ShardId id) {
  // A discarded group may have given this node a replica.
  if (const auto group = host_.find_group(id)) {
    const std::vector<raft::MemberStatus> members = group->get_status().members;
    const bool is_own = members.size() == 1 && members[0].node == node_id_ && members[0].is_voter;
    if (replicas_.has_inodes(id))
      return make_error(ErrorCode::kConflict, "the replica of the new shard {} has inodes", id);
    if (!is_own) TRY(host_.remove_group(id));
  }
  TRY(host_.create_group(id));
  const auto group = host_.find_group(id);
  const raft::GroupStatus status = group ? group->get_status() : raft::GroupStatus();
  if (status.members.size() == 1 && status.members[0].node == node_id_) return status.bootstrap_id;
  return make_error(ErrorCode::kBusy, "this node has joined another group of shard {}", id);
}

Result<std::optional<uint64_t>> MembershipFollower::find_group_in_use(const pb::ClusterMap& map,
                                                                      ShardId shard) const {
  std::map<uint64_t, std::pair<int, int>> groups;  // Counts of voters and members, by bootstrap ID.
  for (const pb::MetaNodeInfo& node : map.meta_nodes()) {
    const auto replica = fetch_replica(node, shard);
    if (!replica) continue;
    if (replica->has_inodes()) return replica->bootstrap_id();
    auto& [voter_count, member_count] = groups[replica->bootstrap_id()];
    if (replica->is_voter()) ++voter_count;
    member_count = std::max(member_count, replica->members_size());
  }
  // A map that was rolled back may lack every node of the shard.
  const Status status = check_not_rolled_back(kRootShard);
  if (!status && status.error().code == ErrorCode::kConflict) {
    for (const auto& [bootstrap_id, counts] : groups) {
      if (2 * counts.first > counts.second) return bootstrap_id;
    }
  }
  TRY(status);
  return std::nullopt;
}

Status MembershipFollower::check_new_shard_leader(const pb::ClusterMap& map) {
  const pb::ShardInfo& shard = map.new_shard();
  const bool is_founder =
      map.is_new_shard_bootstrapped() && shard.leaving_node() == 0 && shard.nodes(0) == node_id_;
  const auto group = is_founder ? host_.find_group(shard.id()) : nullptr;
  if (!is_founder ||
      (group && group->get_leader_hint() != 0 && !is_other_founding(shard, group->get_status()))) {
    new_shard_deadline_.reset();
    return {};
  }
  if (!new_shard_deadline_) new_shard_deadline_ = Clock::now() + kNewShardLeaderTimeout;
  if (Clock::now() < *new_shard_deadline_) return {};
  new_shard_deadline_.reset();
  spdlog::warn("new shard {} has no leader; it will be founded again", shard.id());
  TRY(client_.call(op::kDiscardNewShard, kRootShard, shard, {.timeout = kRootShardTimeout}));
  return {};
}

Status MembershipFollower::discard_new_replica(const pb::ClusterMap& map) {
  if (map.new_shard().leaving_node() != node_id_) return {};
  // An old map could name a shard that is in use by now.
  const auto current = TRY(client_.refresh_cluster(kRootShardTimeout));
  const pb::ShardInfo& shard = current->get_map().new_shard();
  if (shard.leaving_node() != node_id_) return {};
  if (!replicas_.has_inodes(shard.id())) TRY(host_.remove_group(shard.id()));
  return confirm_members(shard);
}

Status MembershipFollower::follow_shard(const pb::ClusterMap& map, const pb::ShardInfo& shard,
                                        raft::Group& group) {
  if (shard.has_bootstrap_id() && is_other_founding(shard, group.get_status()) &&
      !replicas_.has_inodes(shard.id()))
    return delete_other_founding(shard.id(), group);
  if (is_assigned(shard, node_id_)) return update_members(map, shard, group);
  if (group.get_leader_hint() == node_id_ && !has_node(map, node_id_))
    transfer_to_listed_node(map, group);
  return handle_unassigned_replica(shard.id(), group);
}

Status MembershipFollower::delete_other_founding(ShardId id, raft::Group& group) {
  // An old map could name a founding that was discarded since.
  const auto current = TRY(client_.refresh_cluster(kRootShardTimeout));
  const pb::ShardInfo* shard = find_shard(current->get_map(), id);
  TRY(check_map_is_confirmed(current->get_map()));
  TRY(check_not_rolled_back(kRootShard));
  if (shard == nullptr || !is_other_founding(*shard, group.get_status()) ||
      replicas_.has_inodes(id))
    return {};
  spdlog::info("deleting the replica of shard {}, whose founding was discarded", id);
  return host_.remove_group(id);
}

Status MembershipFollower::update_members(const pb::ClusterMap& map, const pb::ShardInfo& shard,
                                          raft::Group& group) {
  if (&shard == &map.new_shard() && shard.leaving_node() != 0) return {};  // Being discarded.
  if (group.get_leader_hint() != node_id_) return {};
  // The founder finds a shard that the map has lost only on listed nodes, so that shard adds it.
  const bool awaits_founder = &shard == &map.new_shard() && !map.is_new_shard_bootstrapped();
  if (awaits_founder && !replicas_.has_inodes(shard.id()) && check_not_rolled_back(kRootShard))
    return {};
  const raft::GroupStatus status = group.get_status();
  if (status.role != raft::Role::kLeader || is_other_founding(shard, status)) return {};

  const std::vector<NodeId> targets = list_target_nodes(shard);
  bool are_targets_voters = true;
  for (const NodeId node : targets) {
    const auto member = std::ranges::find(status.members, node, &raft::MemberStatus::node);
    const bool is_member = member != status.members.end();
    if ((is_member && member->is_voter) || is_draining(map, node)) continue;
    if (!is_member || !member->awaits_promotion)
      return change_membership(shard, group, raft::MembershipChange::kAddVoter, node);
    are_targets_voters = false;
  }
  // Members leave only now, so that even an old map never lowers the number of voters.
  if (!are_targets_voters) return {};
  // The voter from a cancelled move stands in for a draining node without a vote.
  const bool has_spare_voter =
      std::ranges::count(status.members, true, &raft::MemberStatus::is_voter) > std::ssize(targets);
  for (const raft::MemberStatus& member : status.members) {
    if (std::ranges::count(targets, member.node) == 0 &&
        (has_spare_voter || !member.is_voter || member.node == shard.leaving_node()))
      return change_membership(shard, group, raft::MembershipChange::kRemove, member.node);
  }
  return awaits_founder ? Status() : confirm_step(map, shard, status);
}

Status MembershipFollower::change_membership(const pb::ShardInfo& shard, raft::Group& group,
                                             raft::MembershipChange change, NodeId node) {
  // An old map could undo a step that an earlier leader has confirmed.
  const auto current = TRY(client_.refresh_cluster(kRootShardTimeout));
  const pb::ShardInfo* current_shard = find_shard(current->get_map(), shard.id());
  if (current_shard != nullptr && current_shard->SerializeAsString() == shard.SerializeAsString())
    group.change_membership(change, node, [](auto) {});
  return {};
}

Status MembershipFollower::confirm_step(const pb::ClusterMap& map, const pb::ShardInfo& shard,
                                        const raft::GroupStatus& status) {
  pb::ShardInfo confirmed = shard;
  confirmed.clear_cancelled_nodes();
  for (const NodeId node : shard.cancelled_nodes()) {
    if (std::ranges::count(status.members, node, &raft::MemberStatus::node) == 0)
      confirmed.add_cancelled_nodes(node);
  }
  const bool is_new = &shard == &map.new_shard();
  if (!is_new && shard.joining_node() == 0 && shard.leaving_node() == 0 &&
      confirmed.cancelled_nodes().empty())
    return {};
  if (is_new) set_bootstrap_id(map, status.bootstrap_id, confirmed);
  // The map had lost this shard, so its links may disagree with those of the others.
  if (is_new && replicas_.has_inodes(shard.id()) && !replicas_.try_freeze_links(shard.id()))
    return {};
  if (!status.is_configuration_committed) return {};
  return confirm_members(confirmed);
}

Status MembershipFollower::confirm_members(const pb::ShardInfo& shard) {
  TRY(client_.call(op::kConfirmShardMembers, kRootShard, shard, {.timeout = kRootShardTimeout}));
  return {};
}

Status MembershipFollower::handle_unassigned_replica(ShardId id, raft::Group& group) {
  // The cached map may predate the move that brought the replica here.
  const auto current = TRY(client_.refresh_cluster(kRootShardTimeout));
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

Status MembershipFollower::check_replica_is_obsolete(const pb::ClusterMap& map,
                                                     const pb::ShardInfo& shard,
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

Status MembershipFollower::check_map_is_confirmed(const pb::ClusterMap& map) const {
  for (const pb::MetaNodeInfo& node : map.meta_nodes()) {
    if (!is_assigned(map.shards(kRootShard), node.id()) || node.is_down()) continue;
    const auto status = fetch_status_(node);
    const auto is_root_leader = [](const pb::NodeStatus::Replica& replica) {
      return replica.shard() == kRootShard && replica.is_leader();
    };
    if (status && !status->is_map_unconfirmed() &&
        std::ranges::any_of(status->replicas(), is_root_leader))
      return {};
  }
  return make_error(ErrorCode::kUnavailable, "no depot has renewed with the leader of shard 0");
}

Status MembershipFollower::check_not_rolled_back(ShardId shard) const {
  if (!registry_.handlers.contains(op::kGetRollbackState.id)) return {};
  const auto state = client_.call(op::kGetRollbackState, shard, {}, {.timeout = kRootShardTimeout});
  if (!TRY(state).is_rolled_back()) return {};
  return make_error(ErrorCode::kConflict, "the metadata of shard {} was rolled back", shard);
}

Result<pb::NodeStatus::Replica> MembershipFollower::fetch_replica(const pb::MetaNodeInfo& node,
                                                                  ShardId shard) const {
  const pb::NodeStatus status = TRY(fetch_status_(node));
  const auto replica = std::ranges::find(status.replicas(), shard, &pb::NodeStatus::Replica::shard);
  return replica == status.replicas().end() ? pb::NodeStatus::Replica() : *replica;
}

}  // namespace exnode::meta
