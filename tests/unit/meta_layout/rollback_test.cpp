#include <gmock/gmock.h>

#include <random>

#include "meta/layout/lineage.h"
#include "meta/layout/repair.h"
#include "meta/layout/segment_editor.h"
#include "support/layout_cluster.h"

namespace exnode::meta {
namespace {

/// A shard is deterministic, so a second instance that takes the same steps is a copy of it.
class History : public LayoutCluster {
 public:
  void elect_leader(uint64_t nonce, bool follows_forced_recovery = false) {
    pb::BeginEpochRequest request;
    request.set_nonce(nonce);
    request.set_follows_forced_recovery(follows_forced_recovery);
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
      for (const auto& position : other.depots[id].get_writer_positions().list_positions(kShard)) {
        depots[id].get_writer_positions().add_position(kShard, position);
      }
      restart_depot(id);
      lease_tables.at(id).get_leases(kShard).set_position(table.get_leases(kShard).get_position());
    }
  }

  /// Like store_bytes, for a writer that has seen the current state of the shard.
  pb::SegmentProgress sync_bytes(const pb::Segment& segment, uint64_t length) {
    pb::RenewLeasesRequest request;
    request.set_cluster_id(shards.get_cluster().get_map().cluster_id());
    request.set_depot(segment.fragments(0).depot());
    const pb::LineagePosition position = call(op::kRenewLeases, request).value().position();
    for (const pb::Fragment& fragment : segment.fragments()) {
      depots[fragment.depot()].get_writer_positions().add_position(kShard, position);
    }
    return store_bytes(segment, length);
  }

  /// Returns the first ID of a new epoch whose leader's clock reads `time`.
  uint64_t begin_epoch_at(std::chrono::nanoseconds time, uint64_t nonce) {
    Registry registry;
    register_lineage(registry);
    pb::BeginEpochRequest request;
    request.set_nonce(nonce);
    request.set_term(load_lineage(get_store()).epoch().term() + 1);
    shards.run_command(kShard, [&](CommandContext& context) {
      context.time_ns = time.count();
      CHECK(registry.handlers.at(op::kBeginEpoch.id).apply(context, request.SerializeAsString()));
    });
    return load_lineage(get_store()).epoch().first_id();
  }

  bool is_rolled_back() { return call(op::kGetRollbackState, {}).value().is_rolled_back(); }
};

TEST(RollbackTest, DetectsALossInTheTermOfAnEarlierRollbackMark) {
  History history;
  history.elect_leader(1);
  // The leader gives its clients positions in this epoch, also after the marks.
  const pb::Lineage served_lineage = load_lineage(history.get_store());
  const auto is_kept = [&](uint64_t index) {
    const auto current = make_lineage_position(load_lineage(history.get_store()), UINT32_MAX);
    pb::LineagePosition seen = make_lineage_position(served_lineage, index);
    seen.set_generation(current.generation());  // As for a mount.
    return descends_from(history.get_store(), current, seen);
  };
  for (int count = 0; count < 2; ++count) {
    ASSERT_TRUE(history.call(op::kRecordRollback, {}));
    ASSERT_TRUE(history.call(op::kAcceptRollback, {}));
  }
  EXPECT_TRUE(is_kept(UINT32_MAX));

  history.elect_leader(2);
  const uint64_t last_index = load_lineage(history.get_store()).epoch().previous_last_index();
  EXPECT_TRUE(is_kept(last_index));
  EXPECT_FALSE(is_kept(last_index + 1));
}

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

TEST(RollbackTest, PositionOfAnAppendIsEvidenceWithoutARenewal) {
  History lost;
  History restored;
  pb::Segment segment;
  for (History* history : {&lost, &restored}) {
    history->elect_leader(1);
    segment = history->reserve_segment();
  }
  const InodeId inode = lost.create_file();
  ASSERT_TRUE(lost.commit_extents(inode, lost.sync_bytes(segment, 10), {{0, 10, segment.id(), 0}}));

  restored.elect_leader(2);
  restored.adopt_depots(lost);
  restored.sync_bytes(segment, 20);  // A later epoch must not displace the evidence.
  restored.run_lease_period();
  EXPECT_TRUE(restored.is_rolled_back());
  EXPECT_EQ(restored.count_stored_allocations(), segment.fragments_size());

  ASSERT_TRUE(restored.call(op::kAcceptRollback, {}));
  restored.run_lease_period();
  EXPECT_FALSE(restored.is_rolled_back());
  EXPECT_EQ(restored.count_stored_allocations(), 0);
}

TEST(RollbackTest, PowerLossBeforeACommitLeavesNoOrphan) {
  History history;
  history.elect_leader(1);
  const pb::Segment segment = history.reserve_segment();
  history.sync_bytes(segment, 10);
  history.elect_leader(2);
  history.run_lease_period();
  EXPECT_FALSE(history.is_rolled_back());
  EXPECT_EQ(history.count_stored_allocations(), 0);
  for (auto& [id, depot] : history.depots) {
    EXPECT_TRUE(depot.get_writer_positions().list_positions(History::kShard).empty());
  }
}

TEST(RollbackTest, ForcedRecoveryKeepsExactlyTheUncommittedBytes) {
  for (const uint64_t committed_length : {0, 4, 10}) {
    for (const bool are_depots_down : {false, true}) {
      SCOPED_TRACE(fmt::format("{} {}", committed_length, are_depots_down));
      History history;
      history.elect_leader(1);
      const pb::Segment segment = history.reserve_segment();
      const InodeId inode = history.create_file();
      if (committed_length > 0) {
        ASSERT_TRUE(history.commit_extents(inode, history.sync_bytes(segment, committed_length),
                                           {{0, committed_length, segment.id(), 0}}));
      }
      history.sync_bytes(segment, 10);
      history.elect_leader(2, /*follows_forced_recovery=*/true);
      history.elect_leader(3);
      history.delete_file(inode);
      if (are_depots_down) {
        history.shards.advance_time(2 * History::kLeasePeriod);
        for (const auto& fragment : segment.fragments()) history.restart_depot(fragment.depot());
      }
      history.run_lease_period();
      const bool may_be_lossy = committed_length < 10;
      ASSERT_EQ(history.is_rolled_back(), may_be_lossy);
      ASSERT_EQ(history.count_stored_allocations(), may_be_lossy ? segment.fragments_size() : 0);

      ASSERT_TRUE(history.call(op::kAcceptRollback, {}));
      history.sync_bytes(history.reserve_segment(), 10);  // An ordinary orphan.
      history.run_lease_period();
      ASSERT_FALSE(history.is_rolled_back());
      ASSERT_EQ(history.count_stored_allocations(), 0);
    }
  }
}

TEST(RollbackTest, ContinuationsDifferWhereTheClockGivesNoJump) {
  std::mt19937_64 random(1);
  for (const auto elapsed : {-3'600'000ms, 0ms, 1ms}) {
    std::vector<int64_t> first_ids;
    for (int copy = 0; copy < 2; ++copy) {
      History history;
      history.begin_epoch_at(24h, 1);
      for (int count = 0; count < 10; ++count) history.reserve_segment();
      first_ids.push_back(static_cast<int64_t>(history.begin_epoch_at(24h + elapsed, random())));
    }
    EXPECT_GT(std::abs(first_ids[0] - first_ids[1]), 1000 * kMaxFragmentCount);
  }
}

TEST(RollbackTest, WrongClocksDoNotExhaustTheIds) {
  std::mt19937_64 random(1);
  History history;
  uint64_t first_id = history.begin_epoch_at(24h, 1);
  for (int election = 0; election < 1000; ++election) {
    const auto time = 24h + election * 1min + (election % 2) * std::chrono::years(200);
    const uint64_t previous_id = std::exchange(first_id, history.begin_epoch_at(time, random()));
    ASSERT_GT(first_id, previous_id);
  }
  EXPECT_LT(first_id, (uint64_t{1} << kShardShift) / 64);
}

TEST(InheritedSegmentTest, OnlyTheLeaderClosesItAfterADamageReport) {
  History history;
  history.elect_leader(1);
  const InodeId file = history.create_file();
  const pb::Segment segment = history.reserve_segment();
  ASSERT_TRUE(
      history.commit_extents(file, history.store_bytes(segment, 10), {{0, 10, segment.id(), 0}}));
  history.elect_leader(2);
  pb::ReportDamageRequest report;
  report.set_depot(segment.fragments(0).depot());
  report.add_allocations(segment.fragments(0).allocation());
  history.shards.run_command(History::kShard, [&](CommandContext& context) {
    CHECK(report_damage(context, report));
    EXPECT_TRUE(find_segment(context.store, segment.id())->is_open());
  });
  history.shards.advance_time(kTickInterval);
  EXPECT_FALSE(find_segment(history.get_store(), segment.id())->is_open());
  EXPECT_THAT(history.list_index(scan_damaged_segments), testing::ElementsAre(segment.id()));
}

TEST(InheritedSegmentTest, TakesNoCommitAfterADamageReportOfAnEmptyFragment) {
  History history;
  history.elect_leader(1);
  const InodeId file = history.create_file();
  const pb::Segment segment = history.reserve_segment();
  const auto progress = history.store_bytes(segment, 10);
  history.elect_leader(2);
  pb::ReportDamageRequest report;
  report.set_depot(segment.fragments(0).depot());
  report.add_allocations(segment.fragments(0).allocation());
  history.shards.run_command(History::kShard, [&](CommandContext& context) {
    CHECK(report_damage(context, report));
    // The leader has not seen the report yet.
    SegmentEditor segments(context);
    const Status status = segments.apply_progress(progress);
    EXPECT_EQ(get_error_code(status), ErrorCode::kReservationClosed);
  });
  EXPECT_FALSE(history.commit_extents(file, progress, {{0, 10, segment.id(), 0}}));
  history.shards.advance_time(kTickInterval);
  EXPECT_FALSE(find_segment(history.get_store(), segment.id()));
  EXPECT_THAT(history.list_index(scan_damaged_segments), testing::IsEmpty());
}

}  // namespace
}  // namespace exnode::meta
