#pragma once

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <numeric>

#include "raft/core/replica.h"
#include "raft/core/stored_node.h"

namespace exnode::raft {

/// The replicas of one group, where no message, write or tick happens unless the test asks for it.
class ScriptedGroup : public testing::Test {
 protected:
  using Message = pb::RaftMessage;

  void create_group(NodeId voter_count) {
    spdlog::set_level(spdlog::level::off);
    std::vector<NodeId> voters(voter_count);
    std::iota(voters.begin(), voters.end(), 1);
    for (const NodeId id : voters) {
      Node& node = nodes_[id];
      node.batches.push_back(make_bootstrap_batch(id, {}, {{0, voters}}));
      node.context = {.node = id, .random = std::mt19937_64(id), .now = TimePoint(1h)};
      node.context.options.max_append_bytes = 1;  // One entry in each message.
      node.context.load_batch = [&node](LogPosition position) {
        return std::make_shared<pb::RaftLogBatch>(node.batches.at(position.offset));
      };
      restart_node(id);
    }
  }

  /// Loses the node's unfinished write and unsent messages.
  void restart_node(NodeId id, Index applied_index = 0) {
    Node& node = nodes_.at(id);
    LogReplayer replayer;
    for (size_t index = 0; index < node.batches.size(); ++index) {
      replayer.replay_batch(node.batches[index], {1, index});
    }
    node.context.outbox.clear();
    node.replica.emplace(node.context, 0, replayer.finish()->replicas.at(0), applied_index);
  }

  Replica& get_replica(NodeId id) { return *nodes_.at(id).replica; }
  const ReplicaLog& get_log(NodeId id) { return get_replica(id).get_log(); }
  TimePoint get_time() const { return nodes_.at(1).context.now; }

  void advance_time(Duration duration) {
    for (auto& [id, node] : nodes_) node.context.now += duration;
  }
  void tick_node(NodeId id) { get_replica(id).handle_tick({}, /*is_heartbeat_due=*/true); }
  Index append_command(NodeId id) { return get_replica(id).append_command(Buffer::copy_from("c")); }

  void start_write(NodeId id) {
    nodes_.at(id).write = {};
    get_replica(id).start_write(*nodes_.at(id).write.add_updates(), /*include_state=*/false);
  }
  void finish_write(NodeId id) {
    Node& node = nodes_.at(id);
    node.batches.push_back(node.write);
    get_replica(id).finish_write({1, node.batches.size() - 1});
  }
  void sync_node(NodeId id) {
    start_write(id);
    finish_write(id);
  }

  std::vector<Message> take_messages(NodeId sender, NodeId recipient) {
    get_replica(sender).flush_appends();
    std::vector<Message> messages;
    for (const auto& envelope : nodes_.at(sender).context.outbox.take_envelopes(recipient)) {
      messages.insert(messages.end(), envelope.messages().begin(), envelope.messages().end());
    }
    return messages;
  }

  size_t deliver_messages(NodeId sender, NodeId recipient) {
    const std::vector<Message> messages = take_messages(sender, recipient);
    for (const Message& message : messages) get_replica(recipient).handle_message(sender, message);
    return messages.size();
  }

  void drop_messages() {
    for (auto& [id, node] : nodes_) {
      node.replica->flush_appends();
      node.context.outbox.clear();
    }
  }

  /// Lets `leader` exchange messages with `peers`, all with prompt writes, until they fall silent
  /// or `is_done()`. Other messages are lost.
  void exchange_messages(
      NodeId leader, const std::vector<NodeId>& peers,
      const std::function<bool()>& is_done = [] { return false; }) {
    for (size_t count = 1; count > 0 && !is_done();) {
      count = 0;
      sync_node(leader);
      for (const NodeId peer : peers) {
        count += deliver_messages(leader, peer);
        sync_node(peer);
      }
      for (const NodeId peer : peers) count += deliver_messages(peer, leader);
    }
    drop_messages();
  }

  /// Stops as soon as `candidate` leads, so that no other node has its no-op.
  bool elect_leader(NodeId candidate, const std::vector<NodeId>& voters) {
    for (int attempt = 0; attempt < 4; ++attempt) {
      advance_time(10s);
      tick_node(candidate);
      sync_node(candidate);
      exchange_messages(candidate, voters, [&] { return get_replica(candidate).is_leader(); });
      if (!get_replica(candidate).is_leader()) continue;
      sync_node(candidate);
      return true;
    }
    return false;
  }

  void replicate_log(NodeId leader, const std::vector<NodeId>& peers) {
    for (int round = 0; round < 2; ++round) {  // The second round carries the commit index.
      advance_time(1ms);
      tick_node(leader);
      exchange_messages(leader, peers);
    }
  }

  /// Creates a group that node 1 leads in term 2, with entries 1 and 2 committed everywhere.
  void create_led_group(NodeId voter_count = 3) {
    create_group(voter_count);
    std::vector<NodeId> followers(voter_count - 1);
    std::iota(followers.begin(), followers.end(), 2);
    ASSERT_TRUE(elect_leader(1, followers));
    replicate_log(1, followers);
  }

  static Message make_append(Term term, Index previous_index, Term previous_term,
                             const std::vector<Term>& entry_terms, Index commit_index = 0) {
    Message message;
    message.set_term(term);
    message.set_index(previous_index);
    message.set_log_term(previous_term);
    message.set_commit_index(commit_index);
    for (const Term entry_term : entry_terms) message.add_entries()->set_term(entry_term);
    return message;
  }

  Message make_snapshot(Term term, Index index, Term index_term) {
    Message message;
    message.set_type(Message::SNAPSHOT);
    message.set_term(term);
    message.mutable_snapshot()->set_index(index);
    message.mutable_snapshot()->set_term(index_term);
    *message.mutable_snapshot()->mutable_configuration() = get_log(1).get_configuration();
    return message;
  }

  /// Returns the highest index that `sender` has reported as durable since the last call.
  Index take_acknowledged_index(NodeId sender, NodeId recipient) {
    Index index = 0;
    for (const Message& message : take_messages(sender, recipient)) {
      index = std::max(index, message.durable_index());
    }
    return index;
  }

 private:
  struct Node {
    Context context;
    std::vector<pb::RaftLogBatch> batches;
    pb::RaftLogBatch write;
    std::optional<Replica> replica;
  };
  std::map<NodeId, Node> nodes_;
};

}  // namespace exnode::raft
