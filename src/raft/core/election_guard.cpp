#include "raft/core/election_guard.h"

#include <spdlog/spdlog.h>

namespace exnode::raft {
namespace {

constexpr Duration kWarningInterval = 10s;

}  // namespace

void ElectionGuard::record_answer(const pb::RaftEnvelope& envelope) {
  for (const auto& [group, entry] : envelope.last_entries()) {
    GroupState& state = groups_[group];
    const EntryId last_entry{entry.term(), entry.index()};
    if (last_entry < state.latest_peer_entry && context_.now < state.peer_entry_expiry) continue;
    state.latest_peer_entry = last_entry;
    // The entry may be uncommitted and its holder may fail, so it only gets the time to campaign.
    state.peer_entry_expiry = context_.now + 2 * context_.options.disk_verification_timeout;
  }
}

bool ElectionGuard::has_silent_voter(const Replica& replica) const {
  return std::ranges::any_of(replica.get_log().get_configuration().members(),
                             [&](const pb::RaftMember& member) {
                               return is_voter(member) && member.node() != context_.node &&
                                      !peers_.has_answered(member.node());
                             });
}

Status ElectionGuard::check_seen_entry(GroupId group, EntryId last_entry) const {
  const std::optional<EntryId> seen = find_seen_entry_(group);
  if (!seen)
    return make_error(ErrorCode::kUnavailable, "the depots have not reported what they have seen");
  if (reaches_seen_entry(last_entry, *seen)) return {};
  return make_error(
      ErrorCode::kConflict,
      "a client has seen index {} of term {}, but the candidate's log ends at index {} of term {}",
      seen->index, seen->term, last_entry.index, last_entry.term);
}

bool ElectionGuard::is_electable(GroupId group, const Replica& replica, EntryId last_entry) {
  GroupState& state = groups_[group];
  if (context_.now < state.peer_entry_expiry && last_entry < state.latest_peer_entry) return false;
  if (!find_seen_entry_ || !has_silent_voter(replica)) return true;
  const Status status = check_seen_entry(group, last_entry);
  if (!status && context_.now >= state.next_warning_time) {
    state.next_warning_time = context_.now + kWarningInterval;
    spdlog::warn(
        "raft group {}: not voting while a voter is absent, because {}; start that node, on an "
        "empty data_dir only if its disk is lost",
        group, status.error());
  }
  return status.has_value();
}

}  // namespace exnode::raft
