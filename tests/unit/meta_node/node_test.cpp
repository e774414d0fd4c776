#include <gtest/gtest.h>

#include <thread>

#include "protocol/operations/cluster.h"
#include "support/counter_module.h"
#include "support/meta_node_cluster.h"

namespace exnode::meta {
namespace {

using client::MetaClient;
constexpr InodeId kInode = make_id(1, 7);

bool wait_until(const std::function<bool()>& condition) {
  for (const TimePoint deadline = Clock::now() + 60s; !condition();) {
    if (Clock::now() > deadline) return false;
    std::this_thread::sleep_for(5ms);
  }
  return true;
}

/// A cache of one counter that follows the contract of LeaseListener.
class CounterCache final : public client::LeaseListener {
 public:
  explicit CounterCache(MetaClient& client) : client_(client) { client.set_lease_listener(this); }
  ~CounterCache() override { client_.set_lease_listener(nullptr); }

  uint64_t read_count() {
    std::unique_lock lock(mutex_);
    if (lease_ && client_.get_remaining(*lease_) > 0s) {
      ++hit_count;
      return count_;
    }
    lock.unlock();
    std::unique_ptr<client::LeaseReceipt> receipt;
    const auto reply = client_.call(counter::kGet, 1, counter::make_request(kInode),
                                    {.receipt = &receipt, .requires_leases = true});
    lock.lock();
    lease_ = receipt->accept({kInode});
    return count_ = reply.value().size();
  }

  void revoke(std::vector<LeaseKey> keys, std::function<void(size_t)> done) override {
    forget(keys);
    for (size_t index = 0; index < keys.size(); ++index) done(index);
  }
  void forget(const std::vector<LeaseKey>& /*keys*/) override {
    const std::lock_guard lock(mutex_);
    lease_.reset();
  }
  void revoke_shard(ShardId /*shard*/, std::function<void()> done) override {
    forget({});
    done();
  }

  std::atomic<int> hit_count = 0;

 private:
  MetaClient& client_;
  std::mutex mutex_;
  std::optional<client::Lease> lease_;
  uint64_t count_ = 0;
};

class NodeTest : public testing::Test, protected MetaNodeCluster {
 protected:
  /// In memory, so that a node's start does not wait for the syncs of a shared disk.
  NodeTest() : MetaNodeCluster(counter::make_registry(), 2, "/dev/shm") {}

  void SetUp() override { ASSERT_TRUE(wait_for_followers(2)); }

  static Result<pb::Inode> increment_counter(MetaClient& client, InodeId inode = kInode,
                                             const client::CallOptions& options = {}) {
    return client.call(counter::kIncrement, get_shard(inode), counter::make_request(inode),
                       options);
  }
};

TEST_F(NodeTest, CommandsApplyOnceAndCachesStayFreshThroughRestarts) {
  const auto writer = connect_client();
  const auto reader = connect_client();
  CounterCache reader_cache(*reader);
  CounterCache writer_cache(*writer);
  std::atomic<uint64_t> acknowledged_count = 0;
  std::vector<std::jthread> threads;
  for (const auto& operation :
       {counter::kIncrement, counter::kIncrement, counter::kIncrementLater}) {
    threads.emplace_back([&, operation](const std::stop_token& stop_token) {
      while (!stop_token.stop_requested()) {
        const auto reply = writer->call(operation, 1, counter::make_request(kInode));
        ASSERT_TRUE(reply) << reply.error().message;
        ++acknowledged_count;
      }
    });
  }
  for (CounterCache* cache : {&reader_cache, &writer_cache}) {
    threads.emplace_back([&, cache](const std::stop_token& stop_token) {
      for (; !stop_token.stop_requested(); std::this_thread::sleep_for(100us)) {
        const uint64_t minimum = acknowledged_count;
        ASSERT_GE(cache->read_count(), minimum);
      }
    });
  }
  for (const NodeId node : {1, 2, 3}) {
    stop_node(node);
    const uint64_t target_count = acknowledged_count + 50;
    ASSERT_TRUE(wait_until([&] { return acknowledged_count > target_count; }));
    if (node == 2) std::filesystem::remove_all(make_config(node).data_dir);
    start_node(node);
    ASSERT_TRUE(wait_until([&] { return count_voting_replicas(node) == 2; }));
  }
  threads.clear();
  EXPECT_EQ(reader_cache.read_count(), acknowledged_count);
  EXPECT_GT(reader_cache.hit_count, 0);
}

TEST_F(NodeTest, QueuesCommandsBeyondWindow) {
  constexpr uint64_t kCommandCount = 4 * op::kCommandSlotCount;
  const auto client = connect_client();
  std::atomic<uint64_t> sum = 0;
  for (uint64_t index = 0; index < kCommandCount; ++index) {
    client->call_async(counter::kIncrement, 1, counter::make_request(kInode),
                       {.priority = static_cast<pb::Priority>(index % 3)},
                       [&](Result<pb::Inode> reply) { sum += reply ? reply->size() : 0; });
  }
  EXPECT_TRUE(wait_until([&] { return sum == kCommandCount * (kCommandCount + 1) / 2; }));
}

TEST_F(NodeTest, TimedOutCommandNeverFollowsLaterOne) {
  const auto client = connect_client();
  ASSERT_EQ(increment_counter(*client)->size(), 1);
  stop_node(2);
  stop_node(3);
  EXPECT_EQ(increment_counter(*client, kInode, {.timeout = 200ms}).error().code,
            ErrorCode::kTimeout);
  start_node(2);
  start_node(3);
  const uint64_t count = increment_counter(*client).value().size();
  CounterCache cache(*client);
  ASSERT_TRUE(wait_until([&] { return cache.read_count() != count || cache.hit_count > 0; }));
  EXPECT_EQ(cache.read_count(), count);
}

TEST_F(NodeTest, ChecksRolesAndSessions) {
  const auto mount = connect_client();
  const auto depot = connect_client(rpc::Role::kDepot);
  EXPECT_TRUE(mount->get_cluster()->get_map().capability_keys().empty());
  EXPECT_EQ(depot->get_cluster()->get_map().capability_keys_size(), 1);
  const pb::Inode request = counter::make_request(kInode);
  EXPECT_EQ(depot->call(counter::kGet, 1, request).error().code, ErrorCode::kPermissionDenied);

  const SessionId session = mount->get_session(1).value();
  EXPECT_TRUE(increment_counter(*mount, kInode, {.required_session = session}));
  EXPECT_EQ(increment_counter(*mount, kInode, {.required_session = session + 1}).error().code,
            ErrorCode::kSessionExpired);
  EXPECT_EQ(mount->call(counter::kForward, 0, request)->size(), 1);
  EXPECT_EQ(start_meta_node(make_config(1), {}).error().code, ErrorCode::kBusy);
}

TEST_F(NodeTest, ReplacesDeadNodeAndAddsShardOnline) {
  const auto mount = connect_client();
  const auto admin = connect_client(rpc::Role::kAdmin);
  ASSERT_EQ(increment_counter(*mount)->size(), 1);
  stop_node(1);
  pb::AddMetaNodeRequest addition;
  *addition.mutable_node() = reserve_node(4);
  start_node(4);
  pb::RemoveMetaNodeRequest removal;
  removal.set_node(1);
  pb::SetShardCountRequest growth;
  growth.set_shard_count(3);
  ASSERT_TRUE(admin->call(op::kAddMetaNode, 0, addition));
  ASSERT_TRUE(admin->call(op::kRemoveMetaNode, 0, removal));
  ASSERT_TRUE(admin->call(op::kSetShardCount, 0, growth));
  ASSERT_TRUE(wait_until([&] {
    const auto view = mount->get_cluster();
    return view->get_shard_count() == 3 && view->get_map().meta_nodes_size() == 3 &&
           count_voting_replicas(4) == 3;
  }));
  stop_node(2);
  EXPECT_EQ(increment_counter(*mount)->size(), 2);
  EXPECT_EQ(increment_counter(*mount, make_id(2, 1))->size(), 1);

  start_node(1);
  EXPECT_TRUE(
      wait_until([&] { return std::filesystem::is_empty(make_config(1).data_dir / "shards"); }));
}

TEST_F(NodeTest, AddsShardWhoseFounderLostItsDisk) {
  const auto admin = connect_client(rpc::Role::kAdmin);
  ASSERT_TRUE(wait_until([&] { return count_voting_replicas(3) == 2; }));
  stop_node(3);  // The new shard stays incomplete, with the voters 1 and 2.
  pb::SetShardCountRequest growth;
  growth.set_shard_count(3);
  ASSERT_TRUE(admin->call(op::kSetShardCount, 0, growth));
  ASSERT_TRUE(wait_until([&] { return count_voting_replicas(2) == 3; }));
  ASSERT_EQ(admin->refresh_cluster(10s).value()->get_map().new_shard().nodes(0), 1);
  stop_node(1);
  // Node 3 must return before node 2 steps down, since an election would need a witness.
  auto restart = std::async(std::launch::async, [&] { start_node(3); });
  std::filesystem::remove_all(make_config(1).data_dir);
  start_node(1);
  restart.get();
  ASSERT_TRUE(wait_until([&] { return admin->get_cluster()->get_shard_count() == 3; }));
  EXPECT_EQ(increment_counter(*connect_client(), make_id(2, 1))->size(), 1);
}

}  // namespace
}  // namespace exnode::meta
