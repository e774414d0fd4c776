#include "raft/core/engine.h"

#include <spdlog/spdlog.h>

namespace exnode::raft {
namespace {

/// For a follower that catches up from a snapshot, the log may grow to this multiple of its limit.
constexpr size_t kCatchUpRetentionFactor = 8;
/// A node is slow if it stalls for this share of the time, and kSlowFactor times as much as a peer.
constexpr uint32_t kMinSlowPercent = 30;
constexpr uint32_t kSlowFactor = 4;
/// Among nodes that are all slow, one often seems fast, by chance or because it was idle.
constexpr int kMinFasterPeerCount = 2;
/// A peer that stalls for more gets a leadership only if no other can take it.
constexpr uint32_t kMaxHealthyPercent = kMinSlowPercent / kSlowFactor;
/// A link is slow from this round-trip time, and kSlowFactor times that of other nodes' links.
constexpr Duration kMinSlowRoundTripTime = 30ms;
/// A link that recovers once its node leads nothing may have been slow from a leader's load, which
/// would pass each leadership around for ever. It is then trusted for this long.
constexpr Duration kLinkCheckSuspension = 1min;

}  // namespace

Engine::Engine(Context context, const StoredNode& stored, const std::string& address,
               uint64_t last_file)
    : context_(std::move(context)), peers_(context_, stored, address), last_file_(last_file) {
  context_.is_electable = [this](GroupId group, EntryId last_entry) {
    return election_guard_.is_electable(group, find_driver(group)->get_replica(), last_entry);
  };
  context_.has_answered = [this](NodeId node) { return peers_.has_answered(node); };
}

void Engine::start() {
  start_time_ = last_tick_time_ = context_.now;
  next_rebalance_time_ = context_.now + context_.options.rebalance_interval;
}

void Engine::restore_replica(GroupId group, const StoredReplica& stored, Index applied_index) {
  CHECK(!slots_.contains(group));
  slots_[group].driver = std::make_unique<ReplicaDriver>(context_, group, stored, applied_index);
  has_unverified_replicas_ = true;
}

void Engine::create_replica(GroupId group, bool is_only_voter) {
  CHECK(!slots_.contains(group));
  removed_groups_.push_back(group);  // Discards whatever the log still holds of a predecessor.
  Slot& slot = slots_[group];
  slot.driver = std::make_unique<ReplicaDriver>(context_, group, StoredReplica{}, 0);
  slot.is_verified = true;  // No configuration counts on a new identity.
  if (is_only_voter) slot.driver->get_replica().start_new_group();
}

void Engine::remove_replica(GroupId group) {
  slots_.erase(group);
  removed_groups_.push_back(group);
}

ReplicaDriver* Engine::find_driver(GroupId group) {
  auto found = slots_.find(group);
  return found == slots_.end() ? nullptr : found->second.driver.get();
}

GroupStatus Engine::get_status(GroupId group) const {
  const Slot& slot = slots_.at(group);
  GroupStatus status = slot.driver->get_replica().get_status();
  status.is_verifying_disk = !slot.is_verified;
  status.is_node_slow = std::ranges::count_if(status.members, [&](const MemberStatus& member) {
                          return is_slower_than(member.node);
                        }) >= kMinFasterPeerCount;
  return status;
}

bool Engine::is_verification_over() const {
  return peers_.count_answers() == peers_.get_peers().size() ||
         context_.now >= start_time_ + context_.options.disk_verification_timeout;
}

/// Returns whether a majority of all nodes, or of the group's voters, has raised no objection.
bool Engine::has_majority_of_answers(const Slot& slot) const {
  const auto has_majority = [&](const Configuration& configuration) {
    return get_quorum_value(configuration, [&](const pb::RaftMember& member) {
      return member.node() == context_.node || peers_.has_answered(member.node());
    });
  };
  const Replica& replica = slot.driver->get_replica();
  return 2 * (peers_.count_answers() + 1) > peers_.get_peers().size() + 1 ||
         !replica.is_own_voter() || has_majority(replica.get_log().get_configuration()) ||
         std::ranges::any_of(slot.later_configurations, has_majority);
}

/// Voters may have been replaced while this node was down.
void Engine::record_later_configurations(const pb::RaftEnvelope& answer) {
  for (const auto& [group, entry] : answer.last_entries()) {
    const auto slot = slots_.find(group);
    if (slot == slots_.end() || !answer.configurations().contains(group)) continue;
    const ReplicaLog& log = slot->second.driver->get_replica().get_log();
    if (EntryId{entry.term(), entry.index()} > log.get_last_entry())
      slot->second.later_configurations.push_back(answer.configurations().at(group));
  }
}

void Engine::update_verification() {
  if (!has_unverified_replicas_ || !is_verification_over()) return;
  has_unverified_replicas_ = false;
  for (auto& [group, slot] : slots_) {
    if (slot.is_verified) continue;
    slot.is_verified = has_majority_of_answers(slot);
    has_unverified_replicas_ |= !slot.is_verified;
  }
}

void Engine::handle_envelope(const pb::RaftEnvelope& envelope) {
  if (envelope.recipient() != context_.node || envelope.sender() == context_.node) return;
  const bool had_answered = peers_.has_answered(envelope.sender());
  if (peers_.handle_envelope(envelope)) {
    is_renewal_unwritten_ = true;
    for (auto& [group, slot] : slots_) {
      slot.driver->get_replica().renew_incarnation();
      slot.driver->update();
      slot.is_verified = true;
    }
  }
  if (!had_answered && peers_.has_answered(envelope.sender())) {
    election_guard_.record_answer(envelope);
    record_later_configurations(envelope);
  }
  // A peer that has started, perhaps on an old disk, sends no message before its probe is answered.
  if (const uint64_t nonce = envelope.probe_nonce();
      nonce != 0 && std::exchange(probe_nonces_[envelope.sender()], nonce) != nonce) {
    for (auto& [group, slot] : slots_) slot.driver->get_replica().protect_entries();
  }
  // A stopping node does not campaign, so a transfer to it would end in an election timeout.
  if (envelope.is_stopping()) {
    for (auto& [group, slot] : slots_) slot.driver->cancel_transfer_to(envelope.sender());
  }
  // This precedes the verification, so a replica that returns after a recovery never campaigns.
  for (const auto& [group, term] : envelope.recovered_terms()) {
    ReplicaDriver* driver = find_driver(group);
    if (driver == nullptr) continue;
    driver->get_replica().check_recovery(envelope.sender(), term);
    driver->update();
  }
  update_verification();
  for (const pb::RaftMessage& message : envelope.messages()) {
    if (message.type() != pb::RaftMessage::SNAPSHOT) handle_message(envelope.sender(), message);
  }
}

void Engine::handle_message(NodeId sender, const pb::RaftMessage& message) {
  if (!peers_.has_answered(sender)) return;
  auto found = slots_.find(message.group());
  if (found == slots_.end()) {
    if (message.type() == pb::RaftMessage::APPEND && !has_unverified_replicas_) {
      missing_groups_.insert(message.group());
    }
  } else if (found->second.is_verified) {
    found->second.driver->get_replica().handle_message(sender, message);
    found->second.driver->update();
  }
}

bool Engine::handle_snapshot(NodeId sender, const pb::RaftMessage& message) {
  const ReplicaDriver* driver = find_driver(message.group());
  if (driver == nullptr || driver->get_replica().has_pending_snapshot()) return false;
  handle_message(sender, message);
  return driver->get_replica().has_pending_snapshot();
}

void Engine::handle_witness_reply(const pb::WitnessRequest& request,
                                  const Result<pb::WitnessRecord>& reply) {
  ReplicaDriver* driver = find_driver(request.group());
  if (driver == nullptr) return;
  driver->get_replica().handle_witness_reply(request, reply);
  driver->update();
}

void Engine::handle_tick() {
  const Options& options = context_.options;
  const Duration elapsed = context_.now - std::exchange(last_tick_time_, context_.now);
  const Duration stalled_time = std::max(elapsed - options.tick_interval * 3 / 2, Duration{});
  stalls_.record_stall(elapsed - options.tick_interval, context_.now);
  // All groups beat together, so that a pair of nodes exchanges one envelope for all of them.
  const bool is_heartbeat_due = context_.now >= next_heartbeat_time_;
  if (is_heartbeat_due) {
    next_heartbeat_time_ = context_.now + options.heartbeat_interval - options.tick_interval / 2;
    peers_.handle_heartbeat();
    check_links();
  }
  request_peer_write();
  update_verification();
  for (auto& [group, slot] : slots_) {
    if (!slot.is_verified) continue;
    slot.driver->get_replica().handle_tick(stalled_time, is_heartbeat_due);
    slot.driver->update();
    truncate_log(*slot.driver);
    is_peer_write_due_ |= slot.driver->get_replica().has_unwritten_commit_index();
  }
  leave_stalled_leaderships();
  start_handovers();
  rebalance_leaders();
}

std::vector<pb::RaftEnvelope> Engine::flush() {
  for (auto& [group, slot] : slots_) {
    slot.driver->get_replica().flush_appends();
    slot.driver->update();
  }
  constexpr uint32_t kOverloadedLeaderCount = 1 << 20;  // Above any real count.
  auto envelopes = peers_.take_envelopes(is_overloaded_ ? kOverloadedLeaderCount : count_leaders(),
                                         stalls_.get_stall_percent(get_write_duration()));
  for (pb::RaftEnvelope& envelope : envelopes) {
    if (envelope.answered_nonce() != 0 || envelope.probe_nonce() != 0)
      add_recovered_terms(envelope);
    if (envelope.answered_nonce() != 0) add_last_entries(envelope);
  }
  return envelopes;
}

void Engine::add_recovered_terms(pb::RaftEnvelope& envelope) const {
  for (const auto& [group, slot] : slots_) {
    const Term term = slot.driver->get_replica().get_latest_term();
    if (get_recovery_rank(term) != 0) (*envelope.mutable_recovered_terms())[group] = term;
  }
}

void Engine::add_last_entries(pb::RaftEnvelope& envelope) const {
  for (const auto& [group, slot] : slots_) {
    const Replica& replica = slot.driver->get_replica();
    if (!replica.is_own_voter() || replica.is_excluded()) continue;
    pb::RaftEntryId& entry = (*envelope.mutable_last_entries())[group];
    entry.set_term(replica.get_log().get_last_term());
    entry.set_index(replica.get_log().get_last_index());
    (*envelope.mutable_configurations())[group] = replica.get_log().get_configuration();
  }
}

uint32_t Engine::count_leaders() const {
  return std::ranges::count_if(slots_, [](const auto& item) {
    return item.second.driver->get_replica().is_leader() && !item.second.driver->is_transferring();
  });
}

/// Returns an eligible voter, or 0: one without an apply backlog, stalls or a slow link, on the
/// node that leads the fewest.
NodeId Engine::select_successor(const Replica& replica) const {
  NodeId successor = 0;
  std::tuple lowest_rank{true, true, UINT32_MAX};
  for (const NodeId candidate : replica.list_transfer_candidates()) {
    const PeerTable::Peer& peer = peers_.get_peers().at(candidate);
    const std::tuple rank{replica.has_apply_backlog(candidate), !is_healthy(peer),
                          peer.leader_count};
    if (peer.is_stopping || rank >= lowest_rank) continue;
    successor = candidate;
    lowest_rank = rank;
  }
  return successor;
}

Status Engine::transfer_leadership(GroupId group, NodeId target, Completion& done) {
  ReplicaDriver& driver = *slots_.at(group).driver;
  const Replica& replica = driver.get_replica();
  if (replica.is_leader()) {
    if (target == 0) target = select_successor(replica);
    const pb::RaftMember* member = find_member(replica.get_log().get_configuration(), target);
    if (target != 0 && (member == nullptr || !is_voter(*member) || target == context_.node)) {
      return make_error(ErrorCode::kInvalidArgument, "node {} is not another voter of group {}",
                        target, group);
    }
    if (std::ranges::count(replica.list_transfer_candidates(), target) == 0) {
      return make_error(ErrorCode::kBusy, "no requested voter of group {} is reachable and current",
                        group);
    }
  }
  TRY(driver.transfer_leadership(target, done));
  peers_.count_transferred_leader(target);
  return {};
}

Status Engine::change_membership(GroupId group, MembershipChange change, NodeId node,
                                 Completion& done) {
  ReplicaDriver& driver = *slots_.at(group).driver;
  const Replica& replica = driver.get_replica();
  if (node == 0) return make_error(ErrorCode::kInvalidArgument, "node ID 0 is not valid");
  if (change != MembershipChange::kRemove || node != context_.node || !replica.is_leader()) {
    return driver.change_membership(change, node, done);
  }
  if (std::ranges::count_if(replica.get_log().get_configuration().members(), is_voter) == 1) {
    return make_error(ErrorCode::kInvalidArgument, "node {} is the only voter of group {}", node,
                      group);
  }
  Completion none;
  TRY(transfer_leadership(group, 0, none));
  return make_error(ErrorCode::kNotLeader, "node {} hands over group {} before its removal", node,
                    group);
}

void Engine::end_term(GroupId group, Term term) {
  ReplicaDriver& driver = *slots_.at(group).driver;
  Replica& replica = driver.get_replica();
  if (!replica.is_leader() || replica.get_term() != term) return;
  if (select_successor(replica) != 0) {
    Completion none;
    std::ignore = transfer_leadership(group, 0, none);  // Fails only during another transfer.
    return;
  }
  replica.step_down();
  driver.update();
}

void Engine::start_stopping() {
  context_.is_stopping = true;
  peers_.request_announcement();
  start_handovers();
}

bool Engine::has_handover_in_progress() const {
  return std::ranges::any_of(slots_, [&](const auto& item) {
    const Replica& replica = item.second.driver->get_replica();
    if (replica.is_leader()) return select_successor(replica) != 0;
    auto successor = peers_.get_peers().find(replica.get_leader());
    return replica.is_awaiting_successor() &&
           (successor == peers_.get_peers().end() || !successor->second.is_stopping);
  });
}

bool Engine::is_slower_than(NodeId peer) const {
  const uint32_t own_percent = stalls_.get_recurring_percent();
  if (!peers_.has_answered(peer)) return false;
  const PeerTable::Peer& other = peers_.get_peers().at(peer);
  return own_percent >= std::max(kMinSlowPercent, kSlowFactor * other.stall_percent) ||
         (has_slow_link_ && is_link_slower_than(other) && is_healthy(other));
}

bool Engine::is_link_slower_than(const PeerTable::Peer& peer) const {
  return peer.round_trip_time != 0s &&
         peers_.get_recurring_round_trip_time() >=
             std::max(kMinSlowRoundTripTime, kSlowFactor * peer.round_trip_time);
}

bool Engine::is_healthy(const PeerTable::Peer& peer) const {
  // Half of what makes a link slow, so that a node near that limit gets no leadership back.
  const Duration max_round_trip_time =
      std::max(kMinSlowRoundTripTime, kSlowFactor * peers_.get_round_trip_time()) / 2;
  return peer.stall_percent <= kMaxHealthyPercent && peer.round_trip_time <= max_round_trip_time;
}

/// A node that is far from all its peers cannot tell whose links are slow. So followers exchange
/// envelopes too, and each node announces the round-trip time to its nearest peer.
void Engine::check_links() {
  for (const auto& [group, slot] : slots_) {
    const Configuration& configuration = slot.driver->get_replica().get_log().get_configuration();
    for (const pb::RaftMember& member : configuration.members())
      peers_.request_envelope(member.node());
  }
  peers_.update_round_trip_times();
  if (context_.now < next_link_check_time_) return;
  if (has_slow_link_) {
    has_slow_link_ = peers_.get_round_trip_time() > kMinSlowRoundTripTime / 2;
    if (!has_slow_link_) next_link_check_time_ = context_.now + kLinkCheckSuspension;
    return;
  }
  has_slow_link_ = std::ranges::count_if(peers_.get_peers(), [&](const auto& entry) {
                     return is_link_slower_than(entry.second);
                   }) >= kMinFasterPeerCount;
  if (has_slow_link_) {
    spdlog::warn("raft: the round-trip time to the nearest peer is {} ms",
                 peers_.get_recurring_round_trip_time() / 1ms);
  }
}

/// Heartbeats do not wait for the disk, so a leader whose disk hangs would otherwise lead forever.
/// It waits for disk_stall_timeout only while its peers' disks may be as slow.
void Engine::leave_stalled_leaderships() {
  if (get_write_duration() < context_.options.election_timeout) return;
  for (auto& [group, slot] : slots_) {
    Replica& replica = slot.driver->get_replica();
    if (select_successor(replica) == 0) continue;
    const auto faster_count =
        std::ranges::count_if(replica.list_transfer_candidates(), [&](NodeId peer) {
          return replica.is_ahead_on_disk(peer) &&
                 peers_.get_peers().at(peer).stall_percent <= kMaxHealthyPercent;
        });
    if (faster_count < kMinFasterPeerCount &&
        get_write_duration() < context_.options.disk_stall_timeout)
      continue;
    spdlog::error("raft group {}: the leader's log write has stalled", group);
    replica.resign_leadership(select_successor(replica));
    slot.driver->update();
  }
}

bool Engine::detect_lasting_slowness() {
  if (stalls_.get_recurring_percent() < kMinSlowPercent && !has_slow_link_) {
    slowness_start_time_.reset();
    return false;
  }
  const TimePoint start_time = slowness_start_time_.value_or(context_.now);
  slowness_start_time_ = start_time;
  return !get_handover_delay_ || context_.now - start_time >= get_handover_delay_();
}

void Engine::start_handovers() {
  const bool is_slow = detect_lasting_slowness();
  for (auto& [group, slot] : slots_) {
    const Replica& replica = slot.driver->get_replica();
    if (!replica.is_leader()) continue;
    if (!context_.is_stopping && replica.is_own_voter()) {
      if (!is_slow) continue;
      const auto faster_count = std::ranges::count_if(
          replica.list_transfer_candidates(),
          [&](NodeId peer) { return is_slower_than(peer) && !replica.has_apply_backlog(peer); });
      if (faster_count < kMinFasterPeerCount) continue;
    }
    Completion none;
    std::ignore = transfer_leadership(group, 0, none);  // The next tick tries again.
  }
}

void Engine::rebalance_leaders() {
  const Duration interval = context_.options.rebalance_interval;
  if (interval == Duration{} || context_.now < next_rebalance_time_) return;
  next_rebalance_time_ = context_.now + interval + context_.draw_duration(interval / 4);
  const uint32_t own_count = count_leaders();
  bool has_transferred = false;
  for (auto& [group, slot] : slots_) {
    const Replica& replica = slot.driver->get_replica();
    // A new leader may withhold replies for a while, and a transfer would restart that wait.
    const bool is_new_term =
        std::exchange(slot.term_at_last_rebalance, replica.get_term()) != replica.get_term();
    if (is_new_term || has_transferred) continue;
    const NodeId successor = select_successor(replica);
    if (successor == 0 || replica.has_apply_backlog(successor) ||
        !is_healthy(peers_.get_peers().at(successor)) ||
        peers_.get_peers().at(successor).leader_count + 2 > own_count) {
      continue;
    }
    Completion none;
    has_transferred = static_cast<bool>(transfer_leadership(group, successor, none));
  }
}

uint64_t Engine::get_first_retained_file(size_t file_count) const {
  return last_file_ > file_count ? last_file_ - file_count + 1 : 1;
}

/// Frees the files beyond the retention limit of this replica's entries.
void Engine::truncate_log(ReplicaDriver& driver) {
  Replica& replica = driver.get_replica();
  ReplicaLog& log = replica.get_log();
  const Options& options = context_.options;
  const size_t file_count = options.retained_log_file_count;
  const Index expired_index = log.find_last_before_file(get_first_retained_file(file_count));
  if (expired_index == log.get_base_index()) return;
  const Index forced_index =
      log.find_last_before_file(get_first_retained_file(file_count * kCatchUpRetentionFactor));
  const Index target = std::min({expired_index, replica.get_applied_index(),
                                 std::max(forced_index, replica.get_retention_limit())});
  if (driver.get_store_index() < target) driver.request_durability(target);
  const Index reached = std::min(target, driver.get_store_index());
  if (reached > log.get_base_index()) replica.truncate_prefix(reached);
  // Entries that cannot commit, in a group without a leader, move to the newest file. The size
  // limit keeps their rewrite from expiring them again at once.
  if (log.get_base_index() == replica.get_commit_index() && expired_index > log.get_base_index() &&
      log.count_bytes(log.get_base_index(), log.get_last_index()) <
          file_count * options.log_file_bytes / 4) {
    log.request_rewrite();
  }
}

bool Engine::has_log_write() const {
  return is_renewal_unwritten_ || is_peer_write_due_ || !removed_groups_.empty() ||
         std::ranges::any_of(slots_, [](const auto& item) {
           return item.second.is_verified &&
                  item.second.driver->get_replica().has_unwritten_changes();
         });
}

LogWrite Engine::start_log_write(bool starts_file) {
  write_start_time_ = context_.now;
  LogWrite write;
  write.first_needed_file = get_first_retained_file(context_.options.retained_log_file_count);
  bool is_counted = std::exchange(is_renewal_unwritten_, false);
  for (const GroupId group : std::exchange(removed_groups_, {})) {
    pb::RaftReplicaUpdate& update = *write.batch.add_updates();
    update.set_group(group);
    update.set_is_removed(true);
  }
  for (auto& [group, slot] : slots_) {
    Replica& replica = slot.driver->get_replica();
    write.first_needed_file = std::min(write.first_needed_file, replica.get_log().get_first_file());
    const bool has_changes = replica.has_unwritten_changes();
    // Writes before verification must not raise the count to what peers have observed.
    is_counted |= has_changes && slot.is_verified;
    slot.is_writing = has_changes || starts_file || replica.has_unwritten_commit_index();
    if (slot.is_writing) replica.start_write(*write.batch.add_updates(), starts_file);
  }
  peers_.start_write(write.batch, is_counted, starts_file);
  is_peer_write_due_ = false;
  return write;
}

void Engine::finish_log_write(LogPosition position) {
  stalls_.record_stall(get_write_duration(), context_.now);
  write_start_time_.reset();
  last_file_ = position.file;
  for (auto& [group, slot] : slots_) {
    if (!std::exchange(slot.is_writing, false)) continue;
    Replica& replica = slot.driver->get_replica();
    replica.finish_write(position);
    replica.get_log().evict_commands(context_.options.entry_cache_bytes / slots_.size(),
                                     replica.get_applied_index());
    slot.driver->update();
  }
  peers_.finish_write(!has_log_write());
}

}  // namespace exnode::raft
