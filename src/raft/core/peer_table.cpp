#include "raft/core/peer_table.h"

#include <spdlog/spdlog.h>

namespace exnode::raft {
namespace {

/// After a rollback the count resumes above any that an unreachable peer may have observed.
constexpr uint64_t kSyncCountJump = uint64_t{1} << 40;

constexpr int kMaxDiskCount = 16;

bool has_entries(const pb::RaftEnvelope& envelope) {
  return std::ranges::any_of(envelope.messages(), [](const pb::RaftMessage& message) {
    return !message.entries().empty();
  });
}

}  // namespace

PeerTable::PeerTable(Context& context, const StoredNode& stored, const std::string& own_address)
    : context_(context),
      own_address_(own_address),
      probe_nonce_(context.draw_identity()),
      start_count_(stored.disk ? stored.disk->sync_count() : stored.sync_count),
      sync_count_(start_count_),
      writing_count_(start_count_),
      durable_count_(start_count_),
      count_offset_(stored.sync_count - start_count_) {
  if (stored.disk) disk_id_ = stored.disk->disk_id();
  // All bootstrapped logs have the same incarnations, so they must count as one disk.
  if (stored.node == 0) disk_id_ = probe_nonce_;
  for (const auto& [node, disks] : stored.observed_disks) peers_[node].observed_disks = disks;
  update_addresses(stored.addresses);
  for (const auto& [node, count] : stored.observed_counts) peers_[node].observed_count = count;
  are_addresses_dirty_ = false;
}

void PeerTable::update_addresses(const AddressBook& addresses) {
  for (const auto& [node, address] : addresses) set_address(node, address);
}

void PeerTable::set_address(NodeId node, const std::string& address) {
  if (node == context_.node || address.empty() || peers_[node].address == address) return;
  peers_[node].address = address;
  are_addresses_dirty_ = true;
}

bool PeerTable::has_answered(NodeId node) const {
  auto found = peers_.find(node);
  return found != peers_.end() && found->second.has_answered;
}

size_t PeerTable::count_answers() const {
  return std::ranges::count_if(peers_, [](const auto& item) { return item.second.has_answered; });
}

void PeerTable::record_counts(Peer& peer, const pb::RaftEnvelope& envelope) {
  auto& disks = *peer.observed_disks.mutable_disks();
  if (envelope.has_disk() && disks.empty()) disks.Add()->set_sync_count(peer.observed_count);
  if (const pb::RaftDiskCount& announced = envelope.disk(); announced.sync_count() != 0) {
    const auto disk = std::ranges::find(disks, announced.disk_id(), &pb::RaftDiskCount::disk_id);
    if (disk == disks.end() || disk->sync_count() < announced.sync_count()) {
      if (disk != disks.end()) disks.erase(disk);
      *disks.Add() = announced;
      if (disks.size() > kMaxDiskCount) disks.erase(disks.begin());
      are_counts_dirty_ = true;
    }
  }
  if (envelope.sync_count() <= peer.observed_count) return;
  if (!envelope.has_disk()) disks.Clear();
  peer.observed_count = envelope.sync_count();
  are_counts_dirty_ = true;
}

uint64_t PeerTable::get_observed_count(const pb::RaftEnvelope& envelope) const {
  const auto& disks = envelope.observed_disks().disks();
  if (disks.empty()) return std::max(envelope.observed_count(), count_offset_) - count_offset_;
  const auto disk = std::ranges::find(disks, disk_id_, &pb::RaftDiskCount::disk_id);
  return disk == disks.end() ? 0 : disk->sync_count();
}

pb::RaftDiskCount PeerTable::make_disk_count(uint64_t sync_count) const {
  pb::RaftDiskCount disk;
  disk.set_disk_id(disk_id_);
  disk.set_sync_count(sync_count);
  return disk;
}

bool PeerTable::handle_envelope(const pb::RaftEnvelope& envelope) {
  set_address(envelope.sender(), envelope.sender_address());
  for (const auto& [node, address] : envelope.addresses()) {
    if (!peers_.contains(node)) set_address(node, address);
  }
  Peer& peer = peers_[envelope.sender()];
  peer.leader_count = envelope.leader_count();
  peer.stall_percent = envelope.stall_percent();
  peer.round_trip_time = envelope.round_trip_us() * 1us;
  peer.link.record_envelope(envelope, context_.now);
  peer.is_stopping = envelope.is_stopping();
  record_counts(peer, envelope);
  if (envelope.probe_nonce() != 0) {
    peer.unanswered_nonce = envelope.probe_nonce();
    peer.announced_count = 0;
    peer.is_envelope_due = true;
  }
  const uint64_t own_count = peer.has_answered ? sync_count_ : start_count_;
  peer.has_answered |= envelope.answered_nonce() == probe_nonce_;
  const uint64_t observed_count = get_observed_count(envelope);
  if (observed_count <= own_count) {
    if (envelope.observed_count() > own_count + count_offset_) {
      count_offset_ = envelope.observed_count() + kSyncCountJump;
      are_counts_dirty_ = true;
    }
    return false;
  }
  spdlog::warn(
      "raft: node {} has observed sync count {} of node {}, whose disk has only {}; rejoining "
      "every group as a learner",
      envelope.sender(), observed_count, context_.node, own_count);
  start_count_ = sync_count_ = std::max(sync_count_, observed_count) + kSyncCountJump;
  return true;
}

void PeerTable::handle_heartbeat() {
  for (auto& [node, peer] : peers_) {
    peer.is_envelope_due |= !peer.has_answered || peer.announced_count < durable_count_;
  }
}

void PeerTable::request_announcement() {
  for (auto& [node, peer] : peers_) peer.is_envelope_due = true;
}

void PeerTable::request_envelope(NodeId peer) {
  if (const auto entry = peers_.find(peer); entry != peers_.end())
    entry->second.is_envelope_due = true;
}

void PeerTable::update_round_trip_times() {
  Duration mean_time{}, recurring_time{};
  const auto keep_minimum = [](Duration& minimum, std::optional<Duration> time) {
    if (time && (minimum == 0s || *time < minimum)) minimum = std::max<Duration>(*time, 1us);
  };
  for (const auto& [node, peer] : peers_) {
    keep_minimum(mean_time, peer.link.find_mean_time(context_.now));
    keep_minimum(recurring_time, peer.link.find_recurring_time(context_.now));
  }
  // A very lossy link yields too few samples, and must not then pass for a healthy one.
  if (mean_time == 0s) return;
  round_trip_time_ = mean_time;
  recurring_round_trip_time_ = recurring_time;
}

std::vector<pb::RaftEnvelope> PeerTable::take_envelopes(uint32_t leader_count,
                                                        uint32_t stall_percent) {
  std::vector<pb::RaftEnvelope> output;
  for (auto& [node, peer] : peers_) {
    std::vector<pb::RaftEnvelope> envelopes = context_.outbox.take_envelopes(node);
    if (!peer.has_answered) envelopes.clear();
    if (std::exchange(peer.is_envelope_due, false) && envelopes.empty()) envelopes.emplace_back();
    for (pb::RaftEnvelope& envelope : envelopes) {
      envelope.set_leader_count(leader_count);
      envelope.set_stall_percent(stall_percent);
      fill_header(node, peer, envelope);
      output.push_back(std::move(envelope));
    }
  }
  context_.outbox.clear();  // Drops messages to nodes without a known address.
  return output;
}

void PeerTable::fill_header(NodeId node, Peer& peer, pb::RaftEnvelope& envelope) {
  envelope.set_sender(context_.node);
  envelope.set_sender_address(own_address_);
  envelope.set_recipient(node);
  envelope.set_observed_count(peer.observed_count);
  *envelope.mutable_observed_disks() = peer.observed_disks;
  envelope.set_is_stopping(context_.is_stopping);
  envelope.set_round_trip_us(static_cast<uint32_t>(round_trip_time_ / 1us));
  peer.link.fill_envelope(envelope, context_.now);
  if (peer.has_answered) {
    *envelope.mutable_disk() = make_disk_count(peer.announced_count = durable_count_);
    envelope.set_sync_count(get_durable_count());
    peer.was_sent_entries |= has_entries(envelope);
  } else {
    envelope.set_probe_nonce(probe_nonce_);
  }
  if (peer.unanswered_nonce != 0) {
    envelope.set_answered_nonce(std::exchange(peer.unanswered_nonce, 0));
    copy_addresses(*envelope.mutable_addresses());
  }
}

void PeerTable::copy_addresses(google::protobuf::Map<NodeId, std::string>& output) const {
  for (const auto& [node, peer] : peers_) output[node] = peer.address;
}

void PeerTable::start_write(pb::RaftLogBatch& batch, bool is_counted, bool include_addresses) {
  if (is_counted) ++sync_count_;
  batch.set_node(context_.node);
  *batch.mutable_disk() = make_disk_count(writing_count_ = sync_count_);
  batch.set_sync_count(sync_count_ + count_offset_);
  for (const auto& [node, peer] : peers_) {
    (*batch.mutable_observed_counts())[node] = peer.observed_count;
    (*batch.mutable_observed_disks())[node] = peer.observed_disks;
  }
  if (include_addresses || are_addresses_dirty_) copy_addresses(*batch.mutable_addresses());
  are_addresses_dirty_ = are_counts_dirty_ = false;
}

void PeerTable::finish_write(bool is_idle) {
  durable_count_ = writing_count_;
  if (!is_idle) return;
  for (auto& [node, peer] : peers_) {
    peer.is_envelope_due |= std::exchange(peer.was_sent_entries, false);
  }
}

}  // namespace exnode::raft
