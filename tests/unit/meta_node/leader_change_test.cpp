#include <absl/cleanup/cleanup.h>
#include <gtest/gtest.h>

#include <future>
#include <thread>

#include "protocol/meta_protocol.h"
#include "rpc/error_conversion.h"
#include "support/counter_module.h"
#include "support/meta_node_cluster.h"
#include "support/raft_host_cluster.h"

namespace exnode::meta {
namespace {

constexpr uint32_t kShardCount = 3;
constexpr op::Operation<pb::Empty, pb::Empty> kBlockingQuery{
    {950, "blocking_query", op::Kind::kQuery, op::kMount}};
std::atomic<bool> are_queries_blocked = false;

Result<pb::Empty> run_blocking_query(QueryContext& /*context*/, const pb::Empty& /*request*/) {
  while (are_queries_blocked) std::this_thread::sleep_for(1ms);
  return pb::Empty();
}

std::vector<ShardId> list_led_shards(rpc::Channel& channel) {
  std::vector<ShardId> shards;
  const auto status =
      channel.call(meta_protocol::kGetNodeStatus, {}, 5s).value_or(pb::NodeStatus());
  for (const auto& replica : status.replicas()) {
    if (replica.is_leader()) shards.push_back(replica.shard());
  }
  return shards;
}

// A client would attribute the index of the reply to the old leader's epoch, and the new leader
// would take that position for evidence of a rollback.
TEST(LeaderChangeTest, QueuedQueryIsNotAnsweredAfterATransfer) {
  Registry registry = counter::make_registry();
  registry.add_long_query(kBlockingQuery, run_blocking_query);
  MetaNodeCluster cluster(std::move(registry), kShardCount);
  ASSERT_TRUE(cluster.wait_for_followers(kShardCount));
  cluster.stop_node(3);
  const std::array channels{cluster.open_channel(1), cluster.open_channel(2),
                            cluster.open_channel(3)};
  ASSERT_TRUE(raft::poll_until([&] {
    return list_led_shards(*channels[0]).size() + list_led_shards(*channels[1]).size() ==
           kShardCount;
  }));

  std::vector<std::future<Result<pb::MetaReply>>> replies;
  {
    are_queries_blocked = true;
    const absl::Cleanup unblock_queries = [] { are_queries_blocked = false; };
    for (const auto& channel : std::span(channels).first(2)) {
      for (const ShardId shard : list_led_shards(*channel)) {
        pb::MetaRequest request;
        request.set_shard(shard);
        request.set_operation(kBlockingQuery.id);
        for (int count = 0; count < 8; ++count) {  // Twice as many as run at a time.
          std::promise<Result<pb::MetaReply>> promise;
          replies.push_back(promise.get_future());
          channel->call_async(meta_protocol::kExecute, request, 60s,
                              [promise = std::move(promise)](Result<pb::MetaReply> reply) mutable {
                                promise.set_value(std::move(reply));
                              });
        }
      }
    }
    cluster.start_node(3);
    ASSERT_TRUE(raft::poll_until([&] { return !list_led_shards(*channels[2]).empty(); }));
  }

  const auto refusal_count = std::ranges::count_if(replies, [](auto& future) {
    const pb::MetaReply reply = future.get().value();
    return reply.has_error() && rpc::decode_error(reply.error()).code == ErrorCode::kNotLeader;
  });
  EXPECT_GE(refusal_count, 4);
}

}  // namespace
}  // namespace exnode::meta
