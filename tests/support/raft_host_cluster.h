#pragma once

#include <future>
#include <thread>

#include "common/random.h"
#include "support/raft_test_machine.h"

namespace exnode::raft {

/// Polls `condition` until it holds; returns false after `timeout`.
inline bool poll_until(const std::function<bool()>& condition, Duration timeout = 30s) {
  for (const TimePoint deadline = Clock::now() + timeout; !condition();) {
    if (Clock::now() > deadline) return false;
    std::this_thread::sleep_for(2ms);
  }
  return true;
}

/// A Host with its own directory, server and I/O thread, and ConcatenatingMachines.
class HostNode final : public StateMachineFactory {
 public:
  HostNode(std::filesystem::path directory, rpc::Credentials credentials)
      : directory_(std::move(directory)),
        credentials_(std::move(credentials)),
        server_(runtime_, credentials_) {}

  Status start(NodeId id, const std::string& address, const Options& tuning) {
    host = TRY(Host::open({id, address, directory_ / "raft", tuning}, *this, server_, runtime_,
                          credentials_));
    return server_.listen(address);
  }

  /// Cuts the node off without a handover, as a crash would appear to its peers.
  void disconnect() {
    server_.stop();
    runtime_.stop();
  }

  Result<std::shared_ptr<StateMachine>> open_state_machine(GroupId id,
                                                           std::shared_ptr<Group>) override {
    const std::lock_guard lock(mutex_);
    return machines_[id] = std::make_shared<ConcatenatingMachine>(get_store_path(id));
  }

  Status destroy_state_machine(GroupId id) override {
    const std::lock_guard lock(mutex_);
    machines_.erase(id);
    std::filesystem::remove(get_store_path(id));
    return {};
  }

  std::shared_ptr<ConcatenatingMachine> find_machine(GroupId id) {
    const std::lock_guard lock(mutex_);
    auto found = machines_.find(id);
    return found == machines_.end() ? nullptr : found->second;
  }

  std::filesystem::path get_store_path(GroupId id) const {
    return directory_ / fmt::format("store-{}", id);
  }

 private:
  std::filesystem::path directory_;
  rpc::Credentials credentials_;
  rpc::Runtime runtime_;
  rpc::Server server_;
  std::mutex mutex_;
  std::map<GroupId, std::shared_ptr<ConcatenatingMachine>> machines_;

 public:
  std::unique_ptr<Host> host;  ///< Last, so that it stops first.
};

/// Hosts in one process that talk over loopback sockets.
class HostCluster {
 public:
  explicit HostCluster(const std::filesystem::path& parent = std::filesystem::temp_directory_path())
      : root_(parent / fmt::format("exnode-raft-{:x}", generate_random_id())),
        credentials_(*rpc::Credentials::issue(*rpc::create_authority(), "meta", rpc::Role::kMeta)) {
  }
  ~HostCluster() {
    nodes_.clear();
    std::filesystem::remove_all(root_);
  }

  /// Bootstraps nodes 1 to `node_count` as the voters of groups 0 to `group_count` - 1.
  void bootstrap(NodeId node_count, GroupId group_count) {
    std::map<GroupId, std::vector<NodeId>> groups;
    for (NodeId node = 1; node <= node_count; ++node) {
      get_address(node);
      for (GroupId group = 0; group < group_count; ++group) groups[group].push_back(node);
    }
    for (NodeId node = 1; node <= node_count; ++node) {
      CHECK(Host::bootstrap(get_directory(node) / "raft", node, addresses_, groups));
    }
  }

  Status start_node(NodeId id) {
    auto node = std::make_unique<HostNode>(get_directory(id), credentials_);
    TRY(node->start(id, get_address(id), tuning));
    nodes_[id] = std::move(node);
    return {};
  }
  void stop_node(NodeId id) { nodes_.erase(id); }
  HostNode& get_node(NodeId id) { return *nodes_.at(id); }
  std::filesystem::path get_directory(NodeId id) const { return root_ / std::to_string(id); }

  /// Reserves an address on first use. A loopback IP of its own keeps the port free for restarts.
  const std::string& get_address(NodeId id) {
    if (!addresses_.contains(id)) {
      rpc::Runtime runtime;
      rpc::Server server(runtime, credentials_);
      const uint64_t random = generate_random_id();
      CHECK(server.listen(fmt::format("127.77.{}.{}:0", random % 256, 1 + (random >> 8) % 250)));
      addresses_[id] = server.get_address();
    }
    return addresses_.at(id);
  }

  /// Returns the node that holds the leader lease of `group`, or 0.
  NodeId find_leader(GroupId group) {
    for (const auto& [id, node] : nodes_) {
      const std::shared_ptr<Group> replica = node->host->find_group(group);
      if (replica && replica->get_lease_expiry()) return id;
    }
    return 0;
  }

  NodeId wait_for_leader(GroupId group) {
    NodeId leader = 0;
    CHECK(poll_until([&] { return (leader = find_leader(group)) != 0; }));
    return leader;
  }

  std::shared_ptr<Group> get_leader_group(GroupId group) {
    return get_node(wait_for_leader(group)).host->find_group(group);
  }

  static Result<Index> propose(Group& group, std::string_view command, Term expected_term = 0) {
    std::promise<Result<Index>> promise;
    auto future = promise.get_future();
    group.propose(Buffer::copy_from(command),
                  std::make_unique<CallbackProposal>(
                      [promise = std::move(promise)](Result<Index> result) mutable {
                        promise.set_value(std::move(result));
                      }),
                  expected_term);
    return future.get();
  }

  /// Runs `request` and waits for the Completion that it is given.
  static Status wait_for_completion(const std::function<void(Completion)>& request) {
    std::promise<Status> promise;
    auto future = promise.get_future();
    request([promise = std::move(promise)](Status status) mutable {
      promise.set_value(std::move(status));
    });
    return future.get();
  }

  Options tuning;

 private:
  std::filesystem::path root_;
  rpc::Credentials credentials_;
  AddressBook addresses_;
  std::map<NodeId, std::unique_ptr<HostNode>> nodes_;
};

}  // namespace exnode::raft
