#pragma once

#include "client/meta/remote_meta_client.h"
#include "meta/server/meta_node.h"
#include "rpc/channel.h"
#include "rpc/server.h"
#include "support/raft_host_cluster.h"
#include "support/temporary_directory.h"
#include "support/test_shards.h"

namespace exnode::meta {

/// Real metadata nodes in this process, at first 1 to 3, which run the modules of `registry`.
class MetaNodeCluster {
 public:
  MetaNodeCluster(Registry registry, uint32_t shard_count,
                  const std::filesystem::path& parent = std::filesystem::temp_directory_path())
      : registry_(std::move(registry)), directory_(parent) {
    pb::ClusterMap map = make_test_map(shard_count);
    map.clear_depots();
    for (const NodeId node : {1, 2, 3}) {
      *map.add_meta_nodes() = reserve_node(node);
      seeds_.meta_addresses.push_back(addresses_[node]);
      for (pb::ShardInfo& shard : *map.mutable_shards()) shard.add_nodes(node);
    }
    for (const NodeId node : {1, 2, 3}) CHECK(format_meta_node(make_config(node), map));
    for (const NodeId node : {1, 2, 3}) start_node(node);
  }

  /// A loopback IP of its own keeps the node's port free for restarts.
  pb::MetaNodeInfo reserve_node(NodeId id) {
    rpc::Server server(runtime_, issue_credentials(rpc::Role::kMeta));
    CHECK(server.listen(fmt::format("127.78.{}.{}:0", getpid() % 256, id)));
    pb::MetaNodeInfo node;
    node.set_id(id);
    node.set_name(fmt::format("meta{}", id));
    node.set_address(addresses_[id] = server.get_address());
    CHECK(rpc::save_credentials(
        make_config(id).credentials_dir, authority_,
        *rpc::issue_certificate(authority_, {node.name(), rpc::Role::kMeta})));
    return node;
  }

  MetaConfig make_config(NodeId node) const {
    MetaConfig config;
    config.node_id = node;
    config.credentials_dir = directory_.get_path() / fmt::format("credentials{}", node);
    config.data_dir = directory_.get_path() / std::to_string(node);
    config.listen_address = addresses_.at(node);
    config.meta_addresses = seeds_.meta_addresses;
    return config;
  }

  void start_node(NodeId node) {
    auto daemon = start_meta_node(make_config(node), registry_);
    if (!daemon) throw std::runtime_error(daemon.error().message);
    nodes_[node] = std::move(*daemon);
  }
  void stop_node(NodeId node) { nodes_.at(node).reset(); }

  std::unique_ptr<client::MetaClient> connect_client(rpc::Role role = rpc::Role::kMount) {
    return client::connect_meta_client(seeds_, runtime_, issue_credentials(role)).value();
  }

  /// Returns -1 if the node does not answer.
  int count_voting_replicas(NodeId node) {
    const auto status = client::fetch_node_status(runtime_, issue_credentials(rpc::Role::kAdmin),
                                                  addresses_.at(node), 5s);
    if (!status) return -1;
    return std::ranges::count(status->replicas(), true, &pb::NodeStatus::Replica::is_voter);
  }

  /// Counts the replicas that have applied their whole log, up to an entry of an elected leader.
  int count_following_replicas(NodeId node) {
    const auto status = client::fetch_node_status(runtime_, issue_credentials(rpc::Role::kAdmin),
                                                  addresses_.at(node), 5s);
    if (!status) return -1;
    return std::ranges::count_if(status->replicas(), [](const pb::NodeStatus::Replica& replica) {
      return replica.last_term() >= 2 && replica.applied_index() == replica.last_index();
    });
  }

  /// Without depots there is no witness, so a node that has never heard of a shard's leader waits
  /// for all of the shard's nodes.
  bool wait_for_followers(int shard_count) {
    return std::ranges::all_of(std::array{1, 2, 3}, [&](NodeId node) {
      return raft::poll_until([&] { return count_following_replicas(node) == shard_count; }, 60s);
    });
  }

  /// Unlike a MetaClient, a channel repeats no request.
  std::unique_ptr<rpc::Channel> open_channel(NodeId node) {
    return std::make_unique<rpc::Channel>(runtime_, issue_credentials(rpc::Role::kMount),
                                          addresses_.at(node));
  }

 private:
  rpc::Credentials issue_credentials(rpc::Role role) const {
    return *rpc::Credentials::issue(authority_, "client", role);
  }

  Registry registry_;
  TemporaryDirectory directory_;
  rpc::KeyPair authority_ = *rpc::create_authority();
  rpc::Runtime runtime_{4};
  DaemonConfig seeds_;
  std::map<NodeId, std::string> addresses_;
  std::map<NodeId, std::unique_ptr<Daemon>> nodes_;
};

}  // namespace exnode::meta
