#include <gtest/gtest.h>

#include "protocol/lease_key_conversion.h"
#include "protocol/meta_protocol.h"
#include "protocol/operations/namespace.h"
#include "support/counter_module.h"
#include "support/meta_node_cluster.h"
#include "support/raft_host_cluster.h"

namespace exnode::meta {
namespace {

constexpr uint64_t kTerm = 2000;
constexpr uint64_t kFirstVersion = uint64_t{7} << 32;

/// Leads shard 0 in kTerm, grants a lease on the root to each request, and renews each session.
class ScriptedNode {
 public:
  ScriptedNode(rpc::Runtime& runtime, rpc::Credentials credentials)
      : server_(runtime, std::move(credentials)) {
    server_.add_handler(meta_protocol::kExecute, [](auto&, auto request, auto, auto responder) {
      pb::MetaReply reply;
      reply.set_index(1);
      reply.set_term(kTerm);
      client::append_lease_key({kRootInode}, *reply.mutable_granted());
      if (request.operation() == op::kOpenSession.id) {
        pb::OpenSessionReply body;
        body.set_session(1);
        reply.set_body(body.SerializeAsString());
      }
      responder.respond(reply);
    });
    server_.add_handler(meta_protocol::kGetMap, [this](auto&, auto, auto, auto responder) {
      pb::ClusterMap map = make_test_map(1);
      map.add_meta_nodes()->set_address(get_address());
      responder.respond(pb::GetMapReply(), {Buffer::copy_from(map.SerializeAsString())});
    });
    server_.add_handler(meta_protocol::kHeartbeat,
                        [this](auto&, auto request, auto, auto responder) {
                          responder.respond(answer_heartbeat(request));
                        });
    CHECK(server_.listen("127.0.0.1:0"));
  }

  const std::string& get_address() const { return server_.get_address(); }

  std::atomic<uint64_t> leadership_version = kFirstVersion;
  /// The last one that a heartbeat has stated.
  std::atomic<uint64_t> acknowledged_version = 0;

 private:
  pb::HeartbeatReply answer_heartbeat(const pb::HeartbeatRequest& request) {
    acknowledged_version = request.leadership_version();
    pb::HeartbeatReply reply;
    reply.set_map_version(1);
    reply.set_leadership_version(leadership_version);
    (*reply.mutable_leader_terms())[kRootShard] = kTerm;
    for (const pb::SessionHeartbeat& heartbeat : request.sessions()) {
      pb::SessionUpdate& update = *reply.add_sessions();
      update.set_session(heartbeat.session());
      update.set_term(kTerm);
      update.set_is_renewed(true);
    }
    return reply;
  }

  rpc::Server server_;
};

TEST(RepeatedTermTest, ClientEndsItsLeasesOnlyIfTheLeaderHasRestarted) {
  const rpc::KeyPair authority = *rpc::create_authority();
  rpc::Runtime runtime(2);
  ScriptedNode node(runtime, *rpc::Credentials::issue(authority, "meta", rpc::Role::kMeta));
  DaemonConfig config;
  config.meta_addresses = {node.get_address()};
  const auto credentials = *rpc::Credentials::issue(authority, "mount", rpc::Role::kMount);
  const auto meta = client::connect_meta_client(config, runtime, credentials).value();
  std::unique_ptr<client::LeaseReceipt> receipt;
  ASSERT_TRUE(meta->call(op::kGetInodes, kRootShard, {}, {.receipt = &receipt}));
  const client::Lease lease = receipt->accept({kRootInode}).value();
  const auto announce_version = [&](uint64_t version) {
    node.leadership_version = version;
    return raft::poll_until([&] { return node.acknowledged_version == version; });
  };

  ASSERT_TRUE(announce_version(kFirstVersion + 1));  // The node leads another shard too.
  EXPECT_FALSE(meta->has_ended(lease));
  ASSERT_TRUE(announce_version(2 * kFirstVersion));
  EXPECT_TRUE(meta->has_ended(lease));
}

TEST(RepeatedTermTest, NodeRenewsNoSessionOfAnEarlierIncarnation) {
  MetaNodeCluster cluster(counter::make_registry(), 1);
  const auto meta = cluster.connect_client();
  const SessionId session = meta->get_session(kRootShard).value();
  const auto has_answer = [&](NodeId node, uint64_t version_change) {
    const auto channel = cluster.open_channel(node);
    pb::HeartbeatRequest request;
    request.mutable_seen_positions();
    const auto first = channel->call(meta_protocol::kHeartbeat, request, 30s).value();
    if (!first.leader_terms().contains(kRootShard)) return false;
    request.set_leadership_version(first.leadership_version() ^ version_change);
    pb::SessionHeartbeat& heartbeat = *request.add_sessions();
    heartbeat.set_session(session);
    heartbeat.set_term(first.leader_terms().at(kRootShard));
    heartbeat.set_confirms_inode_revocations(true);
    return !channel->call(meta_protocol::kHeartbeat, request, 30s).value().sessions().empty();
  };
  EXPECT_TRUE(
      raft::poll_until([&] { return has_answer(1, 1) || has_answer(2, 1) || has_answer(3, 1); }));
  for (const NodeId node : {1, 2, 3}) EXPECT_FALSE(has_answer(node, uint64_t{1} << 40));
}

}  // namespace
}  // namespace exnode::meta
