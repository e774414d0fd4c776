// Single-server membership changes and leadership transfer, on the leader.
#include <spdlog/spdlog.h>

#include "raft/core/replica.h"

namespace exnode::raft {

void Replica::update_progress_members() {
  const Configuration& configuration = log_.get_configuration();
  std::erase_if(progress_,
                [&](const auto& item) { return !find_member(configuration, item.first); });
  for (const pb::RaftMember& member : configuration.members()) {
    if (member.node() == context_.node) continue;
    progress_.try_emplace(member.node(), Progress{.next_index = log_.get_last_index() + 1});
  }
}

bool Replica::can_change_configuration() const {
  // Without a committed entry of this term, two leaders' uncommitted changes could yield
  // configurations whose majorities do not overlap.
  return commit_index_ >= std::max(term_start_index_, log_.get_configuration_index()) &&
         transfer_target_ == 0 && is_own_voter();
}

bool Replica::has_reachable_majority(const Configuration& configuration) const {
  return get_quorum_value(configuration, [&](const pb::RaftMember& voter) {
    if (voter.node() == context_.node) return true;
    const Progress& progress = progress_.at(voter.node());
    return is_reachable(progress) && progress.incarnation == voter.incarnation();
  });
}

Index Replica::append_configuration(const Configuration& configuration) {
  log_.append_configuration(term_, configuration);
  update_progress_members();
  return log_.get_last_index();
}

Result<Index> Replica::change_membership(MembershipChange change, NodeId node) {
  Configuration configuration = log_.get_configuration();
  const pb::RaftMember* member = find_member(configuration, node);
  const bool is_in_effect = change == MembershipChange::kRemove
                                ? member == nullptr
                                : member != nullptr && (change == MembershipChange::kAddLearner ||
                                                        member->state() != pb::RaftMember::LEARNER);
  if (is_in_effect) return log_.get_configuration_index();
  if (!can_change_configuration()) {
    return make_error(ErrorCode::kBusy, "raft group {} is changing its leader or members", group_);
  }
  if (change == MembershipChange::kRemove) {
    CHECK(node != context_.node);
    auto& members = *configuration.mutable_members();
    members.erase(std::ranges::find(members, node, &pb::RaftMember::node));
    if (!has_reachable_majority(configuration)) {
      return make_error(ErrorCode::kBusy,
                        "without node {}, raft group {} would have no reachable majority", node,
                        group_);
    }
  } else {
    set_member(
        configuration, node,
        change == MembershipChange::kAddVoter ? pb::RaftMember::JOINING : pb::RaftMember::LEARNER);
  }
  return append_configuration(configuration);
}

/// Demotes a voter whose replica was replaced, or promotes a joining member that has caught up.
void Replica::repair_membership() {
  if (!can_change_configuration()) return;
  for (const pb::RaftMember& member : log_.get_configuration().members()) {
    if (member.node() == context_.node) continue;
    const Progress& progress = progress_.at(member.node());
    if (!is_reachable(progress)) continue;
    const bool is_replaced = is_voter(member) && progress.incarnation != member.incarnation();
    const bool has_caught_up =
        member.state() == pb::RaftMember::JOINING &&
        progress.match_index >= log_.get_configuration_index() &&
        log_.count_bytes(progress.match_index, commit_index_) <= context_.options.max_append_bytes;
    if (!is_replaced && !has_caught_up) continue;
    Configuration configuration = log_.get_configuration();
    if (is_replaced) {
      set_member(configuration, member.node(), pb::RaftMember::JOINING);
    } else {
      set_member(configuration, member.node(), pb::RaftMember::VOTER, progress.incarnation);
    }
    // A demotion that cannot commit would only take the vote of the node's own disk, should it
    // return.
    if (is_replaced && !has_reachable_majority(configuration)) continue;
    spdlog::info("raft group {}: node {} {}", group_, member.node(),
                 is_replaced ? "has a new identity and becomes a learner" : "becomes a voter");
    append_configuration(configuration);
    return;
  }
}

std::vector<NodeId> Replica::list_transfer_candidates() const {
  std::vector<NodeId> candidates;
  for (const auto& [follower, progress] : progress_) {
    if (is_reachable(progress) && progress.mode == Progress::Mode::kReplicate &&
        has_voter(log_.get_configuration(), follower, progress.incarnation) &&
        log_.count_bytes(progress.match_index, commit_index_) <=
            context_.options.max_inflight_bytes) {
      candidates.push_back(follower);
    }
  }
  return candidates;
}

void Replica::complete_transfer() {
  const NodeId target = transfer_target_;
  auto found = progress_.find(target);
  // Waiting for the local apply lets every open proposal succeed.
  if (found == progress_.end() || found->second.match_index < log_.get_last_index() ||
      applied_index_ < log_.get_last_index()) {
    return;
  }
  resign_leadership(target);
}

void Replica::resign_leadership(NodeId successor) {
  for (const NodeId candidate : list_transfer_candidates()) {
    if (progress_.at(candidate).match_index > progress_.at(successor).match_index)
      successor = candidate;
  }
  send_message(successor, Message::TIMEOUT_NOW);
  // The message may arrive at any later time, so no lease is safe in this term any more.
  become_follower(term_, successor);
  is_awaiting_successor_ = true;
}

}  // namespace exnode::raft
