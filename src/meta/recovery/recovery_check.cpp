#include "meta/recovery/recovery_check.h"

#include <set>

#include "raft/core/configuration.h"
#include "raft/witness_record.h"

namespace exnode::meta {
namespace {

using Replica = pb::NodeStatus::Replica;

std::string get_node_name(const RecoverySurvey& survey, NodeId id) {
  const auto node = std::ranges::find(survey.map.meta_nodes(), id, &pb::MetaNodeInfo::id);
  return node == survey.map.meta_nodes().end() ? fmt::format("#{}", id) : node->name();
}

std::string format_nodes(const RecoverySurvey& survey, const std::set<NodeId>& ids) {
  std::vector<std::string> names;
  names.reserve(ids.size());
  for (const NodeId id : ids) names.push_back(get_node_name(survey, id));
  return fmt::format("{}", fmt::join(names, ", "));
}

std::set<NodeId> list_voters(const raft::GroupStatus& status) {
  std::set<NodeId> voters;
  for (const raft::MemberStatus& member : status.members) {
    if (member.is_voter) voters.insert(member.node);
  }
  return voters;
}

/// Returns the peers among `voters` that have a log of `shard` but no vote, as after a start on an
/// old copy, if they are a majority. They may have elected a leader before the rollback was
/// detected, so their terms and indexes do not show that they have this node's entries.
std::set<NodeId> find_restored_majority(const RecoverySurvey& survey, ShardId shard,
                                        const std::set<NodeId>& voters) {
  std::set<NodeId> nodes;
  for (const auto& [id, peer] : survey.peers) {
    const auto replica = std::ranges::find(peer.replicas(), shard, &Replica::shard);
    if (replica != peer.replicas().end() && voters.contains(id) && !replica->is_voter() &&
        !replica->is_superseded() && replica->last_index() > 0) {
      nodes.insert(id);
    }
  }
  if (2 * nodes.size() <= voters.size()) nodes.clear();
  return nodes;
}

Status check_peer_replica(const RecoverySurvey& survey, const Replica& own, NodeId peer_id,
                          const Replica& peer, bool is_peer_outdated) {
  const std::string name = get_node_name(survey, peer_id);
  if (raft::get_recovery_rank(peer.term()) > raft::get_recovery_rank(own.term())) {
    return make_error(ErrorCode::kConflict,
                      "shard {} was already recovered, and node {} has the result; to rejoin, "
                      "run `exnode meta discard-fenced`",
                      own.shard(), name);
  }
  if (peer.is_leader()) {
    return make_error(ErrorCode::kConflict, "shard {} has not lost its majority: node {} leads it",
                      own.shard(), name);
  }
  if (is_peer_outdated && !peer.is_recovery_pending()) return {};
  const auto order = std::pair(peer.last_term(), peer.last_index()) <=>
                     std::pair(own.last_term(), own.last_index());
  if (std::is_gt(order)) {
    if (!peer.is_voter()) {
      return make_error(
          ErrorCode::kConflict,
          "node {} has a later log of shard {} but no vote, so it may run on an old copy, and "
          "each replica may have changes that the other lacks; to discard its changes, stop it "
          "first",
          name, own.shard());
    }
    return make_error(ErrorCode::kConflict,
                      "node {} has a newer replica of shard {} (index {}, against {} here); "
                      "recover the shard there",
                      name, own.shard(), peer.last_index(), own.last_index());
  }
  if (std::is_eq(order) && peer.is_recovery_pending() && peer_id < survey.node) {
    return make_error(ErrorCode::kConflict, "node {} is recovering shard {} too", name,
                      own.shard());
  }
  return {};
}

/// Returns whether `voter` refuses its vote to all `candidates` while another voter is absent.
bool refuses_all_candidates(const Replica& voter, const std::vector<Replica>& candidates) {
  return std::ranges::none_of(candidates, [&](const Replica& candidate) {
    return raft::reaches_seen_entry({candidate.last_term(), candidate.last_index()},
                                    {voter.seen_term(), voter.seen_index()});
  });
}

/// Returns whether a running replica reports that `candidates` cannot win with the witnesses' help.
bool lacks_witness_approval(const std::vector<Replica>& candidates) {
  raft::EntryId last_entry;
  for (const Replica& candidate : candidates)
    last_entry = std::max(last_entry, {candidate.last_term(), candidate.last_index()});
  return std::ranges::any_of(candidates, [&](const Replica& candidate) {
    const pb::WitnessStatus& witnesses = candidate.witnesses();
    return witnesses.lacks_quorum() || !raft::covers_record(last_entry, witnesses.record());
  });
}

}  // namespace

Replica describe_replica(NodeId node, ShardId shard, const raft::GroupStatus& status) {
  Replica replica;
  replica.set_shard(shard);
  replica.set_is_voter(!status.is_superseded && list_voters(status).contains(node));
  replica.set_is_superseded(status.is_superseded);
  replica.set_term(status.term);
  replica.set_applied_index(status.applied_index);
  replica.set_last_index(status.last_index);
  replica.set_last_term(status.last_term);
  replica.set_bootstrap_id(status.bootstrap_id);
  *replica.mutable_witnesses() = status.witnesses;
  for (const raft::MemberStatus& member : status.members) replica.add_members(member.node);
  return replica;
}

Result<std::vector<ShardId>> select_default_shards(const RecoverySurvey& survey) {
  std::map<std::set<NodeId>, std::vector<ShardId>> shards_by_voters;
  for (const auto& [shard, status] : survey.replicas) {
    shards_by_voters[list_voters(status)].push_back(shard);
  }
  if (shards_by_voters.size() == 1) return shards_by_voters.begin()->second;
  std::string listing;
  for (const auto& [voters, shards] : shards_by_voters) {
    listing +=
        fmt::format("\n  --shards {}: {}", fmt::join(shards, ","), format_nodes(survey, voters));
  }
  return make_error(ErrorCode::kConflict,
                    "the shards of this node have different voters; list with --shards only those "
                    "whose majority is lost for good:{}",
                    listing);
}

Status check_own_vote(const RecoverySurvey& survey, ShardId shard) {
  const auto status = survey.replicas.find(shard);
  if (status == survey.replicas.end() || status->second.last_index == 0) return {};
  const Replica own = describe_replica(survey.node, shard, status->second);
  if (own.is_voter() || own.is_superseded()) return {};
  return make_error(
      ErrorCode::kConflict,
      "this replica of shard {} has no vote: it was restored from an old copy or has not "
      "caught up; recover the shard on a node that kept its disk, or pass --use-outdated if all "
      "those are lost",
      shard);
}

Status check_recovery(const RecoverySurvey& survey, ShardId shard) {
  const auto status = survey.replicas.find(shard);
  if (status == survey.replicas.end() || status->second.last_index == 0) {
    return make_error(ErrorCode::kNotFound, "node {} holds no replica of shard {}",
                      get_node_name(survey, survey.node), shard);
  }
  if (!survey.refusals.empty()) {
    const auto& [address, error] = *survey.refusals.begin();
    return make_error(ErrorCode::kConflict,
                      "the process at {} runs and may serve shard {}, but gives no status: {}; "
                      "correct this node's credentials, or stop that process",
                      address, shard, error);
  }
  const Replica own = describe_replica(survey.node, shard, status->second);
  const std::set<NodeId> voters = list_voters(status->second);
  std::set<NodeId> living_voters;
  if (own.is_voter()) living_voters.insert(survey.node);
  const std::set<NodeId> restored_nodes = find_restored_majority(survey, shard, voters);
  std::vector<Replica> candidates{own};
  Status result;
  for (const auto& [id, peer] : survey.peers) {
    const auto replica = std::ranges::find(peer.replicas(), shard, &Replica::shard);
    if (replica == peer.replicas().end() || replica->is_superseded()) continue;
    const bool is_outdated = own.is_voter() && restored_nodes.contains(id);
    if (result) result = check_peer_replica(survey, own, id, *replica, is_outdated);
    if (replica->is_voter() && voters.contains(id) &&
        raft::get_recovery_rank(replica->term()) == raft::get_recovery_rank(own.term())) {
      living_voters.insert(id);
      candidates.push_back(*replica);
    }
  }
  size_t vote_count = living_voters.size();
  const auto is_absent = [&](NodeId id) { return id != survey.node && !survey.peers.contains(id); };
  if (std::ranges::any_of(voters, is_absent)) {
    vote_count -= std::ranges::count_if(candidates, [&](const Replica& voter) {
      return refuses_all_candidates(voter, candidates);
    });
  }
  if (2 * vote_count <= voters.size()) return result;
  // So few voters elect a leader without their witnesses only if every node answers.
  const bool awaits_node =
      voters.size() <= raft::kMaxBypassableVoterCount &&
      std::ranges::any_of(survey.map.meta_nodes(), is_absent, &pb::MetaNodeInfo::id);
  if (awaits_node && voters.size() == 1) return result;  // No running voter can report on them.
  if ((awaits_node || living_voters.size() < voters.size()) && lacks_witness_approval(candidates))
    return result;
  return make_error(ErrorCode::kConflict,
                    "shard {} has not lost its majority: {} of its {} voters have their replicas "
                    "({}), and elect a leader once they all run",
                    shard, living_voters.size(), voters.size(),
                    format_nodes(survey, living_voters));
}

std::vector<ShardId> list_replaced_shards(const RecoverySurvey& survey) {
  std::set<ShardId> shards;
  for (const auto& [id, peer] : survey.peers) {
    for (const Replica& replica : peer.replicas()) {
      const auto own = survey.replicas.find(replica.shard());
      if (own != survey.replicas.end() && replica.is_leader() &&
          raft::get_recovery_rank(replica.term()) > raft::get_recovery_rank(own->second.term))
        shards.insert(replica.shard());
    }
  }
  return {shards.begin(), shards.end()};
}

}  // namespace exnode::meta
