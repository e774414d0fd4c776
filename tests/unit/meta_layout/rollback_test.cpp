#include <gmock/gmock.h>

#include <random>

#include "meta/layout/lineage.h"
#include "support/layout_cluster.h"

namespace exnode::meta {
namespace {

/// A shard is deterministic, so a second instance that takes the same steps is a copy of it.
class History : public LayoutCluster {
 public:
  void elect_leader(uint64_t nonce) {
    pb::BeginEpochRequest request;
    request.set_nonce(nonce);
    request.set_term(load_lineage(get_store()).epoch().term() + 1);
    shards.run_command(kShard, [&](CommandContext& context) {
      request.set_previous_last_index(context.index - 1);
    });
    CHECK(call(op::kBeginEpoch, request));
    shards.restart_leader(kShard);
  }

  void take_random_steps(uint64_t seed, int step_count) {
    std::mt19937_64 random(seed);
    for (int step = 0; step < step_count; ++step) {
      shards.advance_time(random() % 3 * kTickInterval);
      if (random() % 3 == 0) {
        elect_leader(random());
      } else {
        write_range(create_file(), 0, 10);
      }
    }
  }

  /// Restarts the depots on the disks of `other`, with their stored positions.
  void adopt_depots(History& other) {
    for (auto& [id, table] : other.lease_tables) {
      depots[id].allocations = other.depots[id].allocations;
      restart_depot(id);
      lease_tables.at(id).get_leases(kShard).set_position(table.get_leases(kShard).get_position());
    }
  }

  bool is_rolled_back() { return call(op::kGetRollbackState, {}).value().is_rolled_back(); }
};

TEST(RollbackTest, KeepsEverythingUntilAcceptedWhereverTheHistoriesDiverge) {
  for (uint64_t seed = 0; seed < 60; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    History lost;
    History restored;
    const int common_step_count = static_cast<int>(random() % 6);
    for (History* history : {&lost, &restored}) {
      history->elect_leader(1);
      history->take_random_steps(seed, common_step_count);
    }
    const size_t common_count = lost.count_stored_allocations();
    lost.take_random_steps(seed + 1000, static_cast<int>(random() % 6));
    lost.write_range(lost.create_file(), 0, 10);
    const size_t lost_count = lost.count_stored_allocations() - common_count;
    if (seed % 2 == 0) lost.renew_all_depots();  // Otherwise only the IDs are evidence.
    ASSERT_FALSE(lost.is_rolled_back());

    restored.shards.advance_time(lost.shards.get_time() - restored.shards.get_time() + 1s);
    restored.elect_leader(2);
    restored.adopt_depots(lost);
    restored.take_random_steps(seed + 2000, static_cast<int>(random() % 20));
    const size_t stored_count = restored.count_stored_allocations();
    restored.run_lease_period();
    ASSERT_TRUE(restored.is_rolled_back());
    ASSERT_EQ(restored.count_stored_allocations(), stored_count);

    ASSERT_TRUE(restored.call(op::kAcceptRollback, {}).value().is_rolled_back());
    restored.run_lease_period();
    ASSERT_FALSE(restored.is_rolled_back());
    ASSERT_EQ(restored.count_stored_allocations(), stored_count - lost_count);
  }
}

TEST(RollbackTest, PositionFromManyEpochsAgoIsNoEvidence) {
  History history;
  for (int round = 0; round < 10; ++round) {
    history.take_random_steps(round, round * 3);
    history.renew_all_depots();
    ASSERT_FALSE(history.is_rolled_back());
  }
}

TEST(RollbackTest, AcceptanceDoesNotCoverALaterRollback) {
  History first;
  first.elect_leader(1);
  first.renew_all_depots();
  History second;
  History copy_of_second;
  for (History* history : {&second, &copy_of_second}) {
    history->elect_leader(2);
    history->adopt_depots(first);
    history->renew_all_depots();
    ASSERT_TRUE(history->call(op::kAcceptRollback, {}).value().is_rolled_back());
  }
  second.create_file();
  second.renew_all_depots();
  ASSERT_FALSE(second.is_rolled_back());

  for (History* history : {&copy_of_second, &first}) {
    history->elect_leader(3);
    history->adopt_depots(second);
    history->renew_all_depots();
    EXPECT_TRUE(history->is_rolled_back());
  }
}

}  // namespace
}  // namespace exnode::meta
