#include "raft/core/stored_node.h"

namespace exnode::raft {

void LogReplayer::replay_batch(const pb::RaftLogBatch& batch, LogPosition position) {
  stored_.node = batch.node();
  stored_.sync_count = batch.sync_count();
  stored_.disk = batch.has_disk() ? std::optional(batch.disk()) : std::nullopt;
  stored_.observed_disks = {batch.observed_disks().begin(), batch.observed_disks().end()};
  for (const auto& [node, count] : batch.observed_counts()) stored_.observed_counts[node] = count;
  for (const auto& [node, address] : batch.addresses()) stored_.addresses[node] = address;
  for (const pb::RaftReplicaUpdate& update : batch.updates()) replay_update(update, position);
}

void LogReplayer::replay_update(const pb::RaftReplicaUpdate& update, LogPosition position) {
  if (update.is_removed()) {
    stored_.replicas.erase(update.group());
    return;
  }
  StoredReplica& replica = stored_.replicas[update.group()];
  Index& first_index = first_indexes_[update.group()];
  if (update.has_state()) replica.state = update.state();
  if (update.commit_index() >= replica.commit_index || update.discards_entries()) {
    replica.commit_index = update.commit_index();
    replica.unconfirmed_count = update.unconfirmed_count();
  }
  if (update.entries().empty() && !update.discards_entries()) return;
  Index index = update.first_index();
  // The oldest files are gone, so entries may start anywhere; finish() checks the outcome.
  if (update.discards_entries() || index < first_index ||
      index > first_index + replica.entries.size()) {
    first_index = index;
    replica.configurations.clear();
    replica.term_nonces.clear();
  }
  replica.entries.resize(index - first_index);
  replica.configurations.erase(replica.configurations.lower_bound(index),
                               replica.configurations.end());
  replica.term_nonces.erase(replica.term_nonces.lower_bound(index), replica.term_nonces.end());
  for (const pb::RaftEntry& entry : update.entries()) {
    replica.entries.push_back(
        {entry.term(), static_cast<uint32_t>(entry.command().size()), position});
    if (entry.has_configuration()) replica.configurations[index] = entry.configuration();
    if (entry.term_nonce() != 0) replica.term_nonces[index] = entry.term_nonce();
    ++index;
  }
}

Result<StoredNode> LogReplayer::finish() {
  for (auto& [group, replica] : stored_.replicas) {
    const Index base_index = replica.state.base().index();
    Index first_index = first_indexes_[group];
    for (; first_index <= base_index && !replica.entries.empty(); ++first_index) {
      replica.entries.pop_front();
    }
    if (!replica.entries.empty() && first_index != base_index + 1) {
      return make_error(ErrorCode::kCorrupt, "the Raft log lacks entries {} to {} of group {}",
                        base_index + 1, first_index - 1, group);
    }
    replica.configurations.erase(replica.configurations.begin(),
                                 replica.configurations.upper_bound(base_index));
    replica.term_nonces.erase(replica.term_nonces.begin(),
                              replica.term_nonces.upper_bound(base_index));
  }
  return std::move(stored_);
}

GroupStatus get_stored_status(NodeId node, const StoredReplica& replica) {
  const pb::RaftReplicaState& state = replica.state;
  GroupStatus status{.term = state.term(), .is_superseded = state.superseding_term() != 0};
  if (state.has_pending_snapshot()) return status;  // The store may not match the log.
  status.last_index = replica.get_last_index();
  status.bootstrap_id = replica.get_configuration().bootstrap_id();
  status.last_term = replica.entries.empty() ? state.base().term() : replica.entries.back().term;
  for (const pb::RaftMember& member : replica.get_configuration().members()) {
    const bool is_replaced = member.node() == node && member.incarnation() != state.incarnation();
    status.members.push_back({member.node(), is_voter(member) && !is_replaced});
  }
  return status;
}

pb::RaftLogBatch make_bootstrap_batch(NodeId node, const AddressBook& peers,
                                      const std::map<GroupId, std::vector<NodeId>>& groups) {
  pb::RaftLogBatch batch;
  batch.set_node(node);
  batch.set_sync_count(1);
  batch.mutable_addresses()->insert(peers.begin(), peers.end());
  std::map<NodeId, size_t> leader_counts;
  for (auto [group, voters] : groups) {
    // The first member campaigns first.
    std::ranges::sort(voters, {},
                      [&](NodeId voter) { return std::pair(leader_counts[voter], voter); });
    ++leader_counts[voters.front()];
    if (std::ranges::find(voters, node) == voters.end()) continue;
    pb::RaftReplicaUpdate& update = *batch.add_updates();
    update.set_group(group);
    update.mutable_state()->set_incarnation(kInitialIncarnation);
    update.mutable_state()->set_term(1);
    update.set_first_index(1);
    pb::RaftEntry& entry = *update.add_entries();
    entry.set_term(1);
    for (const NodeId voter : voters) {
      set_member(*entry.mutable_configuration(), voter, pb::RaftMember::VOTER, kInitialIncarnation);
    }
  }
  return batch;
}

namespace {

/// Returns a batch with the durable state of `stored` that belongs to no replica.
pb::RaftLogBatch make_next_batch(const StoredNode& stored) {
  pb::RaftLogBatch batch;
  batch.set_node(stored.node);
  batch.set_sync_count(stored.sync_count + 1);
  if (stored.disk) {
    *batch.mutable_disk() = *stored.disk;
    batch.mutable_disk()->set_sync_count(stored.disk->sync_count() + 1);
  }
  batch.mutable_observed_disks()->insert(stored.observed_disks.begin(),
                                         stored.observed_disks.end());
  batch.mutable_addresses()->insert(stored.addresses.begin(), stored.addresses.end());
  batch.mutable_observed_counts()->insert(stored.observed_counts.begin(),
                                          stored.observed_counts.end());
  return batch;
}

Status add_forced_configuration(NodeId node, const StoredReplica& replica,
                                pb::RaftReplicaUpdate& update) {
  if (replica.state.has_pending_snapshot() || replica.get_last_index() == 0) {
    return make_error(ErrorCode::kConflict, "the replica of group {} has not received its data",
                      update.group());
  }
  Configuration configuration = replica.get_configuration();
  for (pb::RaftMember& member : *configuration.mutable_members()) {
    if (is_voter(member)) set_member(configuration, member.node(), pb::RaftMember::JOINING);
  }
  set_member(configuration, node, pb::RaftMember::VOTER, replica.state.incarnation());
  const Term latest_term = std::max(replica.state.term(), replica.state.superseding_term());
  const Term term = ((latest_term >> kRecoveryEpochShift) + 1) << kRecoveryEpochShift |
                    Term{static_cast<uint16_t>(node)} << kRecoveryNodeShift;
  update.mutable_state()->clear_superseding_term();
  update.mutable_state()->set_term(term);
  update.set_first_index(replica.get_last_index() + 1);
  pb::RaftEntry& entry = *update.add_entries();
  entry.set_term(term);
  *entry.mutable_configuration() = configuration;
  return {};
}

}  // namespace

Result<pb::RaftLogBatch> make_recovery_batch(const StoredNode& stored,
                                             const std::vector<GroupId>& groups) {
  for (const GroupId group : groups) {
    if (!stored.replicas.contains(group)) {
      return make_error(ErrorCode::kNotFound, "node {} has no replica of group {}", stored.node,
                        group);
    }
  }
  pb::RaftLogBatch batch = make_next_batch(stored);
  for (const auto& [group, replica] : stored.replicas) {
    pb::RaftReplicaUpdate& update = *batch.add_updates();
    update.set_group(group);
    *update.mutable_state() = replica.state;
    if (groups.empty() || std::ranges::find(groups, group) != groups.end()) {
      TRY(add_forced_configuration(stored.node, replica, update));
    }
  }
  return batch;
}

pb::RaftLogBatch make_removal_batch(const StoredNode& stored, const std::vector<GroupId>& groups) {
  pb::RaftLogBatch batch = make_next_batch(stored);
  for (const auto& [group, replica] : stored.replicas) {
    pb::RaftReplicaUpdate& update = *batch.add_updates();
    update.set_group(group);
    update.set_is_removed(std::ranges::count(groups, group) != 0);
    if (!update.is_removed()) *update.mutable_state() = replica.state;
  }
  return batch;
}

pb::RaftLogBatch make_replacement_batch(const StoredNode& stored,
                                        const pb::RaftReplicaUpdate& saved_log) {
  pb::RaftLogBatch batch = make_removal_batch(stored, {saved_log.group()});
  pb::RaftReplicaUpdate& update = *batch.add_updates() = saved_log;
  *update.mutable_state() = stored.replicas.at(saved_log.group()).state;
  update.mutable_state()->set_incarnation(saved_log.state().incarnation());
  update.mutable_state()->clear_pending_snapshot();
  *update.mutable_state()->mutable_base() = saved_log.state().base();
  return batch;
}

}  // namespace exnode::raft
