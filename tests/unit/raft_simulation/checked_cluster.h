#pragma once

#include <gtest/gtest.h>

#include "common/crc32c.h"
#include "support/raft_simulator.h"
#include "support/raft_test_machine.h"

namespace exnode::raft {

/// A simulated cluster whose state machines hash their commands, with every safety property of
/// Raft checked at each step.
class CheckedCluster final : public SimulatedStores {
 public:
  struct State {
    Index index = 0;
    uint32_t hash = 0;
  };
  using Stores = std::map<GroupId, State>;

  struct History {
    std::map<Term, NodeId> leaders;
    std::map<std::pair<Index, Term>, std::pair<Term, uint32_t>> entries;  ///< Previous term, CRC.
    std::vector<Term> committed_terms{0};                                 ///< By index.
    std::vector<uint32_t> hashes{0};                                      ///< By index.
    Term last_commit_term = 0;  ///< The term in which the last committed index was first seen.
    Index acknowledged_index = 0;
    Index read_index = 0;
  };

  CheckedCluster(uint64_t seed, const Options& options) : simulator(seed, options, *this) {
    simulator.observe_node = [this](NodeId node) { check_node(node); };
    simulator.filter_envelope = [this](const pb::RaftEnvelope& envelope) {
      ++envelope_count;
      for (const pb::RaftMessage& message : envelope.messages()) check_log_matching(message);
      return true;
    };
  }

  std::unique_ptr<StateMachine> open_store(NodeId node, GroupId group) override {
    return std::make_unique<HashingMachine>(*this, group, durable_stores[node][group]);
  }
  void destroy_store(NodeId node, GroupId group) override { durable_stores[node][group] = {}; }

  void propose_command(NodeId node, GroupId group, size_t padding_size = 0) {
    const std::string command = std::to_string(++command_count_) + std::string(padding_size, '.');
    std::unique_ptr<Proposal> proposal = std::make_unique<CommandProposal>(command);
    simulator.call_engine(node, [&](Engine& engine) {
      std::ignore = engine.find_driver(group)->propose(Buffer::copy_from(command), proposal, 0);
    });
  }

  /// Reads under the lease or by ReadIndex, and checks the result against all that has completed.
  void read_state(NodeId node, GroupId group, bool may_use_lease) {
    History& history = histories[group];
    const Index oldest_index = std::max(history.acknowledged_index, history.read_index);
    Completion read = [=, this, &history](Status status) {
      if (!status) return;
      const Index index = get_state(node, group).index;
      EXPECT_GE(index, oldest_index) << "stale read on node " << node;
      history.read_index = std::max(history.read_index, index);
      ++read_count;
    };
    ReplicaDriver& driver = *simulator.find_driver(node, group);
    if (may_use_lease && driver.get_lease_expiry() > simulator.get_node_time(node)) return read({});
    simulator.call_engine(node, [&](Engine&) { std::ignore = driver.confirm_leadership(read); });
  }

  State get_state(NodeId node, GroupId group) {
    return static_cast<HashingMachine&>(*simulator.get_nodes().at(node).machines.at(group)).state;
  }

  std::map<NodeId, Stores> durable_stores;
  std::map<GroupId, History> histories;
  uint64_t envelope_count = 0;
  uint64_t read_count = 0;
  uint64_t install_count = 0;
  Simulator simulator;

 private:
  struct CommandProposal final : Proposal {
    explicit CommandProposal(std::string proposed) : command(std::move(proposed)) {}
    void fail(const Error&) override {}
    std::string command;
  };

  struct HashingMachine final : StateMachine {
    HashingMachine(CheckedCluster& owner, GroupId group, State& durable)
        : cluster(owner), history(owner.histories[group]), durable_state(durable), state(durable) {}

    void apply_entries(std::span<CommittedEntry> entries) override {
      for (const CommittedEntry& entry : entries) {
        ASSERT_EQ(entry.index, state.index + 1);
        state = {entry.index, compute_crc32c(entry.data.get_view(), state.hash + entry.term)};
        if (entry.index == history.hashes.size()) history.hashes.push_back(state.hash);
        ASSERT_EQ(history.hashes.at(entry.index), state.hash) << "diverged at " << entry.index;
        if (!entry.proposal) continue;
        ASSERT_TRUE(is_leading);
        ASSERT_EQ(static_cast<CommandProposal&>(*entry.proposal).command, entry.data.get_view());
        history.acknowledged_index = std::max(history.acknowledged_index, entry.index);
      }
      if (cluster.simulator.draw_percent(2)) durable_state = state;
    }
    Index get_durable_index() override { return durable_state.index; }
    void request_flush() override { durable_state = state; }
    Status create_checkpoint(const std::filesystem::path& directory) override {
      cluster.checkpoints_[directory] = state;
      return {};
    }
    Status install_checkpoint(const std::filesystem::path& directory, Index index) override {
      EXPECT_GT(index, state.index);
      state = durable_state = cluster.checkpoints_.at(directory);
      EXPECT_EQ(state.index, index);
      ++cluster.install_count;
      return {};
    }
    void handle_leadership_gain(Term) override { EXPECT_FALSE(std::exchange(is_leading, true)); }
    void handle_leadership_loss() override { EXPECT_TRUE(std::exchange(is_leading, false)); }

    CheckedCluster& cluster;
    History& history;
    State& durable_state;
    State state;
    bool is_leading = false;
  };

  /// Two entries with the same index and term are equal and have equal predecessors.
  void check_log_matching(const pb::RaftMessage& message) {
    Index index = message.index();
    Term previous_term = message.log_term();
    for (const pb::RaftEntry& entry : message.entries()) {
      const std::pair value(previous_term, compute_crc32c(entry.SerializeAsString()));
      auto& entries = histories[message.group()].entries;
      ASSERT_EQ(entries.try_emplace({++index, entry.term()}, value).first->second, value);
      previous_term = entry.term();
    }
  }

  void check_node(NodeId node) {
    for (const auto& [group, machine] : simulator.get_nodes().at(node).machines) {
      const Replica& replica = simulator.find_driver(node, group)->get_replica();
      check_commit(replica, histories[group]);
      if (replica.is_leader()) check_leader(node, group, replica);
    }
  }

  void check_commit(const Replica& replica, History& history) {
    const Index commit_index = replica.get_commit_index();
    while (history.committed_terms.size() <= commit_index) {
      history.committed_terms.push_back(replica.get_log().get_term(history.committed_terms.size()));
      history.last_commit_term = replica.get_term();
    }
    ASSERT_EQ(replica.get_log().get_term(commit_index), history.committed_terms[commit_index]);
  }

  void check_leader(NodeId node, GroupId group, const Replica& replica) {
    History& history = histories[group];
    ASSERT_EQ(history.leaders.try_emplace(replica.get_term(), node).first->second, node)
        << "two leaders in term " << replica.get_term();
    if (replica.get_term() >= history.last_commit_term) {
      ASSERT_TRUE(replica.get_log().contains(history.committed_terms.size() - 1,
                                             history.committed_terms.back()))
          << "the leader of term " << replica.get_term() << " lacks a committed entry";
    }
    if (const NodeId holder = simulator.find_lease_holder(group)) {
      ASSERT_EQ(history.leaders.rbegin()->second, holder) << "a lease outlasts its term";
    }
  }

  std::map<std::filesystem::path, State> checkpoints_;
  uint64_t command_count_ = 0;
};

}  // namespace exnode::raft
