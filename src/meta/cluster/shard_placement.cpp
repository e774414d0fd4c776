#include "meta/cluster/shard_placement.h"

#include <algorithm>
#include <map>
#include <optional>
#include <set>

namespace exnode::meta {
namespace {

/// From this version on, the map names each new shard's group, and remembers cancelled moves.
constexpr uint32_t kGroupTrackingFormatVersion = 5;

bool tracks_groups(const pb::ClusterMap& map) {
  return map.format_version() >= kGroupTrackingFormatVersion;
}

template <typename Predicate>
void erase_nodes_if(google::protobuf::RepeatedField<NodeId>& nodes, Predicate predicate) {
  nodes.erase(std::remove_if(nodes.begin(), nodes.end(), predicate), nodes.end());
}

class Planner {
 public:
  explicit Planner(pb::ClusterMap& map) : map_(map) {
    for (const pb::MetaNodeInfo& node : map.meta_nodes()) {
      rooms_[node.id()] = node.room();
      if (node.is_down()) down_nodes_.insert(node.id());
      if (!node.is_draining()) replica_counts_[node.id()] = 0;
    }
    for (pb::ShardInfo& shard : *map.mutable_shards()) {
      if (is_draining(map, shard.joining_node()) || down_nodes_.contains(shard.joining_node())) {
        if (tracks_groups(map)) shard.add_cancelled_nodes(shard.joining_node());
        shard.clear_joining_node();
        shard.clear_leaving_node();
      }
      receiving_nodes_.insert(shard.joining_node());
      for (const NodeId node : list_target_nodes(shard)) add_replicas(node, 1);
    }
  }

  void plan_moves() {
    // Draining, missing replicas and rooms go before balance.
    for (const bool is_balancing : {false, true}) {
      for (pb::ShardInfo& shard : *map_.mutable_shards()) {
        if (shard.joining_node() != 0 || shard.leaving_node() != 0) continue;
        is_balancing ? plan_balancing_move(shard) : plan_required_move(shard);
      }
    }
  }

  /// Gives the new shard its founder, or all its nodes once it is founded.
  void plan_new_shard() {
    if (!map_.has_new_shard() && map_.target_shard_count() <= uint32_t(map_.shards_size())) return;
    pb::ShardInfo& shard = *map_.mutable_new_shard();
    shard.set_id(map_.shards_size());
    const auto is_removed = [&](NodeId node) {
      return is_draining(map_, node) && (tracks_groups(map_) || node == shard.nodes(0));
    };
    if (shard.leaving_node() != 0 || std::ranges::any_of(shard.nodes(), is_removed)) {
      plan_discarding_step(shard);
      if (shard.leaving_node() != 0) return;
    }
    const uint32_t node_count = map_.is_new_shard_bootstrapped() ? map_.replica_count() : 1;
    while (uint32_t(shard.nodes_size()) < node_count) {
      const auto node = select_node(shard, 0);
      if (!node) return;
      shard.add_nodes(*node);
    }
  }

 private:
  /// Names the next node that must delete its replica; after the last, the shard is founded again.
  void plan_discarding_step(pb::ShardInfo& shard) {
    auto& nodes = *shard.mutable_nodes();
    erase_nodes_if(nodes, [&](NodeId node) { return is_draining(map_, node); });
    shard.set_leaving_node(nodes.empty() ? 0 : nodes[0]);
    if (!nodes.empty()) return;
    map_.set_is_new_shard_bootstrapped(false);
    shard.clear_bootstrap_id();
  }

  void add_replicas(NodeId node, int count) {
    if (replica_counts_.contains(node)) replica_counts_[node] += count;
  }

  /// Counts the replicas of `shard`, but for that of `leaving`, in the room of `node`.
  int count_room_replicas(const pb::ShardInfo& shard, NodeId node, NodeId leaving) {
    return std::ranges::count_if(shard.nodes(), [&](NodeId member) {
      return member != leaving && rooms_[member] == rooms_[node];
    });
  }

  /// Returns the best node for one more replica of `shard`.
  std::optional<NodeId> select_node(const pb::ShardInfo& shard, NodeId leaving) {
    std::set<std::tuple<bool, int, int, NodeId>> candidates;
    for (const auto& [node, replica_count] : replica_counts_) {
      if (is_assigned(shard, node)) continue;
      candidates.emplace(down_nodes_.contains(node), count_room_replicas(shard, node, leaving),
                         replica_count, node);
    }
    if (candidates.empty()) return std::nullopt;
    return std::get<NodeId>(*candidates.begin());
  }

  void start_move(pb::ShardInfo& shard, NodeId joining, NodeId leaving) {
    if (down_nodes_.contains(joining) || !receiving_nodes_.insert(joining).second) return;
    erase_nodes_if(*shard.mutable_cancelled_nodes(), [&](NodeId node) { return node == joining; });
    shard.set_joining_node(joining);
    shard.set_leaving_node(leaving);
    add_replicas(joining, 1);
    add_replicas(leaving, -1);
  }

  void plan_required_move(pb::ShardInfo& shard) {
    const auto draining =
        std::ranges::find_if(shard.nodes(), [&](NodeId node) { return is_draining(map_, node); });
    const NodeId leaving = draining == shard.nodes().end() ? 0 : *draining;
    if (leaving == 0 && uint32_t(shard.nodes_size()) >= map_.replica_count()) {
      return plan_room_move(shard);
    }
    if (const auto joining = select_node(shard, leaving)) start_move(shard, *joining, leaving);
  }

  /// Moves a replica out of the room that has the most, if another room would then have fewer.
  void plan_room_move(pb::ShardInfo& shard) {
    if (map_.format_version() < 3 || shard.nodes().empty()) return;
    const NodeId leaving = std::ranges::max(shard.nodes(), {}, [&](NodeId node) {
      return std::tuple(count_room_replicas(shard, node, node), down_nodes_.contains(node),
                        replica_counts_.contains(node) ? replica_counts_.at(node) : 0);
    });
    const auto joining = select_node(shard, leaving);
    if (joining && count_room_replicas(shard, *joining, leaving) <
                       count_room_replicas(shard, leaving, leaving)) {
      start_move(shard, *joining, leaving);
    }
  }

  void plan_balancing_move(pb::ShardInfo& shard) {
    std::set<std::tuple<int, NodeId, NodeId>> moves;
    for (const NodeId leaving : shard.nodes()) {
      if (!replica_counts_.contains(leaving)) return;
      for (const auto& [joining, replica_count] : replica_counts_) {
        const int difference = replica_counts_.at(leaving) - replica_count;
        if (difference >= 2 && !is_assigned(shard, joining) &&
            !receiving_nodes_.contains(joining) && !down_nodes_.contains(joining) &&
            count_room_replicas(shard, joining, leaving) <=
                count_room_replicas(shard, leaving, leaving)) {
          moves.emplace(-difference, joining, leaving);
        }
      }
    }
    if (moves.empty()) return;
    const auto [rank, joining, leaving] = *moves.begin();
    start_move(shard, joining, leaving);
  }

  pb::ClusterMap& map_;
  std::map<NodeId, std::string> rooms_;
  std::map<NodeId, int> replica_counts_;  // After all moves, for the nodes that are not draining.
  std::set<NodeId> receiving_nodes_;
  std::set<NodeId> down_nodes_;
};

void remove_drained_nodes(pb::ClusterMap& map) {
  auto& nodes = *map.mutable_meta_nodes();
  const auto is_drained = [&](const pb::MetaNodeInfo& node) {
    const auto has_replica = [&](const pb::ShardInfo& shard) {
      return is_assigned(shard, node.id()) ||
             std::ranges::count(shard.cancelled_nodes(), node.id()) != 0;
    };
    return node.is_draining() && !has_replica(map.new_shard()) &&
           std::ranges::none_of(map.shards(), has_replica);
  };
  nodes.erase(std::remove_if(nodes.begin(), nodes.end(), is_drained), nodes.end());
}

/// Returns whether `confirmed` describes the step that `current` is in.
bool is_current_step(const pb::ClusterMap& map, const pb::ShardInfo& current,
                     pb::ShardInfo confirmed) {
  if (tracks_groups(map)) {
    *confirmed.mutable_cancelled_nodes() = current.cancelled_nodes();
    if (!current.has_bootstrap_id()) confirmed.clear_bootstrap_id();
  }
  return current.SerializeAsString() == confirmed.SerializeAsString();
}

}  // namespace

const pb::ShardInfo* find_shard(const pb::ClusterMap& map, ShardId shard) {
  if (shard < uint32_t(map.shards_size())) return &map.shards(static_cast<int>(shard));
  return map.has_new_shard() && map.new_shard().id() == shard ? &map.new_shard() : nullptr;
}

bool is_assigned(const pb::ShardInfo& shard, NodeId node) {
  return shard.joining_node() == node || std::ranges::count(shard.nodes(), node) > 0;
}

std::vector<NodeId> list_target_nodes(const pb::ShardInfo& shard) {
  std::vector<NodeId> nodes(shard.nodes().begin(), shard.nodes().end());
  std::erase(nodes, shard.leaving_node());
  if (shard.joining_node() != 0) nodes.push_back(shard.joining_node());
  return nodes;
}

bool is_draining(const pb::ClusterMap& map, NodeId node) {
  return std::ranges::any_of(map.meta_nodes(), [&](const pb::MetaNodeInfo& info) {
    return info.id() == node && info.is_draining();
  });
}

bool is_other_founding(const pb::ShardInfo& shard, const raft::GroupStatus& status) {
  // An operator has chosen a recovered or restored group, and a restore gives it a new ID.
  return shard.has_bootstrap_id() && status.last_index != 0 &&
         status.bootstrap_id != shard.bootstrap_id() &&
         raft::get_recovery_rank(status.last_term) == 0;
}

void set_bootstrap_id(const pb::ClusterMap& map, uint64_t bootstrap_id, pb::ShardInfo& shard) {
  if (tracks_groups(map) && !shard.has_bootstrap_id()) shard.set_bootstrap_id(bootstrap_id);
}

void plan_shard_placement(pb::ClusterMap& map) {
  Planner planner(map);
  planner.plan_moves();
  planner.plan_new_shard();
  remove_drained_nodes(map);
}

bool start_discarding_new_shard(pb::ClusterMap& map, const pb::ShardInfo& shard) {
  if (!map.is_new_shard_bootstrapped() ||
      map.new_shard().SerializeAsString() != shard.SerializeAsString()) {
    return false;
  }
  map.mutable_new_shard()->set_leaving_node(shard.nodes(0));
  return true;
}

bool complete_placement_step(pb::ClusterMap& map, const pb::ShardInfo& confirmed) {
  const pb::ShardInfo* current = find_shard(map, confirmed.id());
  if (current == nullptr || !is_current_step(map, *current, confirmed)) return false;
  if (current != &map.new_shard()) {
    const std::vector<NodeId> nodes = list_target_nodes(confirmed);
    pb::ShardInfo& shard = *map.mutable_shards(static_cast<int>(confirmed.id()));
    shard.mutable_nodes()->Assign(nodes.begin(), nodes.end());
    shard.clear_joining_node();
    shard.clear_leaving_node();
    erase_nodes_if(*shard.mutable_cancelled_nodes(), [&](NodeId node) {
      return std::ranges::count(confirmed.cancelled_nodes(), node) != 0;
    });
  } else if (confirmed.leaving_node() != 0) {
    const std::vector<NodeId> nodes = list_target_nodes(confirmed);
    map.mutable_new_shard()->mutable_nodes()->Assign(nodes.begin(), nodes.end());
  } else if (map.is_new_shard_bootstrapped()) {
    *map.add_shards() = confirmed;
    map.clear_new_shard();
    map.set_is_new_shard_bootstrapped(false);
  } else {
    *map.mutable_new_shard() = confirmed;
    map.set_is_new_shard_bootstrapped(true);
  }
  return true;
}

}  // namespace exnode::meta
