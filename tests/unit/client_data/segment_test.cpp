#include <bit>
#include <thread>

#include "client/data/fragment_rebuilder.h"
#include "client/data/reservation_pool.h"
#include "client/data/segment_reader.h"
#include "client/data/segment_writer.h"
#include "common/sleep.h"
#include "test_cluster.h"

namespace exnode::client {
namespace {

class SegmentTest : public testing::Test {
 protected:
  pb::Segment reserve_segment(PolicyId policy) {
    return held.emplace_back(reservations.acquire({.policy = policy}).value())->get_segment();
  }

  /// Appends `bytes` in pieces of random sizes. Without a policy there is no alternative placement,
  /// so the writer waits for a slow depot.
  pb::Segment write_segment(PolicyId policy, std::string_view bytes) {
    pb::Segment segment = reserve_segment(policy);
    segment.clear_policy();
    SegmentWriter writer(depots, segment);
    while (!bytes.empty()) {
      const std::string_view piece = bytes.substr(0, 1 + random() % (1 << (random() % 18)));
      EXPECT_TRUE(writer.append({Buffer::copy_from(piece)}));
      bytes.remove_prefix(piece.size());
    }
    return cluster.apply_progress(writer.get_segment(), writer.finish().value());
  }

  Result<std::string> read_range(const pb::Segment& segment, uint64_t offset, uint64_t length,
                                 Duration timeout = 20s) {
    return join_to_string(TRY(read_segment(depots, std::make_shared<pb::Segment>(segment), offset,
                                           length, {.retry_timeout = timeout})));
  }

  void corrupt_byte(const pb::Fragment& fragment, uint64_t offset) {
    cluster.get_depot(fragment.depot()).access_state([&](FakeDepot::State& state) {
      state.allocations.at(fragment.allocation()).bytes.at(offset) ^= 1;
    });
  }

  void set_unavailable(const pb::Segment& segment, bool is_unavailable) {
    for (const pb::Fragment& fragment : segment.fragments()) {
      cluster.get_depot(fragment.depot()).access_state([&](FakeDepot::State& state) {
        state.is_unavailable = is_unavailable;
      });
    }
  }

  /// Returns `segment` with the fragments in the bit set `indexes` naming absent allocations.
  static pb::Segment erase_fragments(pb::Segment segment, uint32_t indexes) {
    for (int index = 0; index < segment.fragments_size(); ++index) {
      if ((indexes >> index & 1) != 0) segment.mutable_fragments(index)->set_allocation(1);
    }
    return segment;
  }

  TestCluster cluster;
  DepotPool depots{cluster, cluster.get_runtime(), cluster.get_credentials(), true};
  ReservationPool reservations{cluster, depots, cluster.get_runtime()};
  std::vector<std::shared_ptr<Reservation>> held;
  std::mt19937_64 random{7};
};

TEST_F(SegmentTest, CodedAppendsDoNotSpanChecksumGroups) {
  pb::Segment segment = reserve_segment(kCodedPolicy);
  segment.clear_policy();
  SegmentWriter writer(depots, segment);
  for (const uint64_t length : {kTestStripeSize, segment.data_count() * kChecksumGroupSize}) {
    ASSERT_TRUE(writer.append({Buffer::copy_from(generate_bytes(length, length))}));
    ASSERT_TRUE(writer.sync());
  }

  const pb::Fragment& fragment = segment.fragments(0);
  cluster.get_depot(fragment.depot()).access_state([&](const FakeDepot::State& state) {
    const auto& offsets = state.allocations.at(fragment.allocation()).append_offsets;
    EXPECT_EQ(std::ranges::count(offsets, kChecksumGroupSize), 1);
  });
}

TEST_F(SegmentTest, WaiterSyncsAStripeThatACancelledUploadHasCompleted) {
  pb::Segment segment = reserve_segment(kCodedPolicy);
  segment.clear_policy();
  SegmentWriter writer(depots, segment);
  const Buffer half_stripe = Buffer::copy_from(generate_bytes(kTestStripeSize / 2, 1));
  ASSERT_TRUE(writer.append({half_stripe}));
  ASSERT_TRUE(writer.start_sync());
  std::atomic<bool> is_synced = false;
  const std::jthread waiter([&](const std::stop_token& stop_token) {
    is_synced = writer.wait_for_sync(half_stripe.size(), stop_token).has_value();
  });

  ASSERT_TRUE(writer.append({half_stripe}));

  EXPECT_TRUE(wait_until([&] { return is_synced.load(); }));
}

class PolicyTest : public SegmentTest, public testing::WithParamInterface<PolicyId> {};
INSTANTIATE_TEST_SUITE_P(AllPolicies, PolicyTest, testing::Values(kMirrorPolicy, kCodedPolicy));

TEST_P(PolicyTest, ReadsEveryLengthUnderEveryToleratedErasurePattern) {
  for (const uint64_t length : {uint64_t{1}, uint64_t{4097}, kTestCellSize + uint64_t{5},
                                kTestStripeSize - 1, kTestStripeSize, 5 * kTestStripeSize + 9000}) {
    const std::string bytes = generate_bytes(length, length);
    const pb::Segment segment = write_segment(GetParam(), bytes);
    for (uint32_t pattern = 0; pattern < 1U << segment.fragments_size(); ++pattern) {
      if (std::popcount(pattern) > 2) continue;
      SCOPED_TRACE(fmt::format("length {} pattern {:b}", length, pattern));
      const pb::Segment degraded = erase_fragments(segment, pattern);
      ASSERT_TRUE(read_range(degraded, 0, length) == bytes);
      for (int trial = 0; trial < 4; ++trial) {
        const uint64_t offset = random() % length;
        const uint64_t count = random() % (length - offset + 1);
        ASSERT_TRUE(read_range(degraded, offset, count) == bytes.substr(offset, count));
      }
    }
  }
}

TEST_P(PolicyTest, SplitsLargeReadIntoFewRequests) {
  const std::string bytes = generate_bytes(20 * kMiB + 3, 1);
  const pb::Segment segment = write_segment(GetParam(), bytes);
  EXPECT_TRUE(read_range(segment, 5, bytes.size() - 5) == bytes.substr(5));
  // 4 MiB a request, with room for hedges on a slow machine.
  EXPECT_LE(cluster.get_depot_total(&FakeDepot::State::read_count), 20);
  EXPECT_TRUE(read_range(erase_fragments(segment, 0b11), 5, bytes.size() - 5) == bytes.substr(5));
}

TEST_P(PolicyTest, ReportsStaleLayoutIfTooManyAllocationsAreGone) {
  const pb::Segment segment = write_segment(GetParam(), generate_bytes(kTestStripeSize, 1));
  const auto result = read_range(erase_fragments(segment, 0b111), 0, kTestStripeSize);
  ASSERT_FALSE(result);
  EXPECT_EQ(result.error().code, ErrorCode::kNotFound);
}

TEST_P(PolicyTest, ReportsStaleLayoutWithoutWaitingForAKilledDepot) {
  const pb::Segment segment = write_segment(GetParam(), generate_bytes(kTestStripeSize, 1));
  cluster.get_depot(segment.fragments(2).depot()).kill();
  const auto result =
      read_segment(depots, std::make_shared<pb::Segment>(erase_fragments(segment, 0b11)), 0,
                   kTestStripeSize, {.retry_timeout = 1h, .is_layout_cached = true});
  ASSERT_FALSE(result);
  EXPECT_EQ(result.error().code, ErrorCode::kConflict);
}

TEST_P(PolicyTest, DoesNotWaitForTheKilledDepotsOfACachedLayout) {
  const pb::Segment segment = write_segment(GetParam(), generate_bytes(kTestStripeSize, 1));
  for (const pb::Fragment& fragment : segment.fragments())
    cluster.get_depot(fragment.depot()).kill();
  const auto result =
      read_segment(depots, std::make_shared<pb::Segment>(segment), 0, kTestStripeSize,
                   {.retry_timeout = 1h, .is_layout_cached = true});
  ASSERT_FALSE(result);
  EXPECT_EQ(result.error().code, ErrorCode::kUnavailable);
}

TEST_P(PolicyTest, RecoversFromCorruptBlocksInEveryFragmentAtDifferentOffsets) {
  const std::string bytes = generate_bytes(8 * kTestStripeSize, 1);
  const pb::Segment segment = write_segment(GetParam(), bytes);
  for (int index = 0; index < segment.fragments_size(); ++index) {
    corrupt_byte(segment.fragments(index), index * kChecksumBlockSize);
  }
  EXPECT_TRUE(read_range(segment, 0, bytes.size()) == bytes);
  EXPECT_GT(cluster.get_call_count(op::kReportDamage), 0);
}

TEST_P(PolicyTest, FailsIfTooManyFragmentsAreCorruptAtOneOffset) {
  const pb::Segment segment = write_segment(GetParam(), generate_bytes(2 * kTestStripeSize, 1));
  for (int index = 0; index < 3; ++index) corrupt_byte(segment.fragments(index), 5000);
  const auto result = read_range(segment, 0, segment.length());
  ASSERT_FALSE(result);
  EXPECT_EQ(result.error().code, ErrorCode::kCorrupt);
}

TEST_P(PolicyTest, ReadsAroundKilledAndPausedDepots) {
  const std::string bytes = generate_bytes(3 * kTestStripeSize, 1);
  const pb::Segment segment = write_segment(GetParam(), bytes);
  const DepotId paused_depot = segment.fragments(1).depot();
  cluster.get_depot(segment.fragments(0).depot()).kill();
  cluster.get_depot(paused_depot).set_paused(true);
  // Each segment ID makes a mirror prefer another copy.
  for (uint64_t index = 0; index < 3; ++index) {
    pb::Segment renamed = segment;
    renamed.set_id(index * kMaxFragmentCount);
    EXPECT_TRUE(read_range(renamed, 0, bytes.size()) == bytes);
  }
  EXPECT_TRUE(depots.is_unresponsive(paused_depot));
  cluster.get_depot(paused_depot).set_paused(false);
  EXPECT_TRUE(wait_until([&] { return !depots.is_unresponsive(paused_depot); }));
}

TEST_P(PolicyTest, RetriesWhileDepotsAreUnreachable) {
  const std::string bytes = generate_bytes(kTestStripeSize, 1);
  const pb::Segment segment = write_segment(GetParam(), bytes);
  set_unavailable(segment, true);
  EXPECT_EQ(read_range(segment, 0, bytes.size(), 50ms).error().code, ErrorCode::kUnavailable);
  const std::jthread restarter([&] {
    std::this_thread::sleep_for(200ms);
    set_unavailable(segment, false);
  });
  EXPECT_TRUE(read_range(segment, 0, bytes.size()) == bytes);
}

TEST_P(PolicyTest, RebuildsEveryFragmentAndChecksItsChecksum) {
  pb::Segment segment = write_segment(GetParam(), generate_bytes(5 * kMiB + 9000, 1));
  pb::Fragment replacement;
  replacement.set_depot(1);
  replacement.set_allocation(uint64_t{1} << 40);
  const auto rebuild = [&](const pb::Segment& source, uint32_t index) {
    replacement.set_allocation(replacement.allocation() + 1);
    return rebuild_fragment(depots, std::make_shared<pb::Segment>(source), index, replacement, {});
  };
  for (int index = 0; index < segment.fragments_size(); ++index) {
    ASSERT_TRUE(rebuild(erase_fragments(segment, 1U << index | 1U), index));
    replacement.set_checksum(segment.fragments(index).checksum());
    *segment.mutable_fragments(index) = replacement;
  }
  EXPECT_TRUE(read_range(segment, 0, segment.length()) == generate_bytes(segment.length(), 1));
  segment.mutable_fragments(0)->set_checksum(segment.fragments(0).checksum() + 1);
  EXPECT_EQ(rebuild(segment, 0).error().code, ErrorCode::kCorrupt);
}

TEST_F(SegmentTest, SyncCoversOnlyWholeStripesOfAnErasureCode) {
  SegmentWriter writer(depots, reserve_segment(kCodedPolicy));
  EXPECT_EQ(writer.sync()->length(), 0);
  ASSERT_TRUE(writer.append({Buffer::copy_from(generate_bytes(2 * kTestStripeSize + 1, 1))}));
  EXPECT_EQ(cluster.apply_progress(writer.get_segment(), writer.sync().value()).length(),
            2 * kTestStripeSize);
  EXPECT_EQ(cluster.apply_progress(writer.get_segment(), writer.finish().value()).length(),
            2 * kTestStripeSize + 1);
}

TEST_F(SegmentTest, ConcurrentWritersOfOneSegmentReadBackTheirOwnBytes) {
  SegmentWriter writer(depots, reserve_segment(kMirrorPolicy));
  std::vector<std::jthread> threads(8);
  for (size_t thread_index = 0; thread_index < threads.size(); ++thread_index) {
    threads[thread_index] = std::jthread([&, thread_index] {
      for (size_t round = 0; round < 30; ++round) {
        const std::string bytes = generate_bytes(1 + 331 * round, 100 * thread_index + round);
        const uint64_t offset = writer.append({Buffer::copy_from(bytes)}).value();
        const auto segment = cluster.apply_progress(writer.get_segment(), writer.sync().value());
        ASSERT_TRUE(read_range(segment, offset, bytes.size()) == bytes);
      }
    });
  }
}

TEST_F(SegmentTest, WriterAbandonsStalledDepotAndPoolAvoidsIt) {
  SegmentWriter writer(depots, reserve_segment(kMirrorPolicy));
  const DepotId paused_depot = writer.get_segment().fragments(0).depot();
  cluster.get_depot(paused_depot).set_paused(true);
  ASSERT_TRUE(writer.append({Buffer::copy_from("bytes")}));
  EXPECT_EQ(writer.sync().error().code, ErrorCode::kBusy);
  EXPECT_TRUE(writer.has_failed());
  for (int trial = 0; trial < 20; ++trial) {
    const pb::Segment segment = reserve_segment(kMirrorPolicy);
    EXPECT_EQ(std::ranges::count(segment.fragments(), paused_depot, &pb::Fragment::depot), 0);
  }
}

TEST_F(SegmentTest, WriterWaitsForSlowDepotWithoutAlternative) {
  cluster.update_map([](pb::ClusterMap& map) { map.mutable_depots()->DeleteSubrange(3, 5); });
  SegmentWriter writer(depots, reserve_segment(kMirrorPolicy));
  cluster.get_depot(1).set_paused(true);
  const std::jthread resumer([&] {
    std::this_thread::sleep_for(700ms);
    cluster.get_depot(1).set_paused(false);
  });
  ASSERT_TRUE(writer.append({Buffer::copy_from("bytes")}));
  EXPECT_EQ(writer.sync().value().length(), 5);
}

TEST_F(SegmentTest, WriterWaitsInAnAdvancingQueueDuringAnOverload) {
  SegmentWriter writer(depots, reserve_segment(kMirrorPolicy));
  const DepotId id = writer.get_segment().fragments(0).depot();
  FakeDepot& depot = cluster.get_depot(id);
  depot.set_paused(true);
  pb::AppendRequest earlier_request;
  earlier_request.add_checksums(compute_crc32c("x"));
  for (AllocationId allocation = 1; allocation <= 20; ++allocation) {
    earlier_request.set_allocation(allocation);
    depots.get_connection(id)->start_append(Transfer::kAppend, earlier_request,
                                            {Buffer::copy_from("x")}, [](const Status&) {});
  }
  const std::jthread server([&](const std::stop_token& stop_token) {
    while (sleep_unless_stopped(50ms, stop_token)) {
      for (const char* host : {"a", "b"})
        depots.get_overload_detector().record_lag(host, Clock::now());
      depot.run_queued_request();
    }
  });
  ASSERT_TRUE(writer.append({Buffer::copy_from("bytes")}));
  const auto progress = writer.sync();
  // If `server` gets no core for 250 ms, the writer rightly finds the depot silent.
  EXPECT_TRUE(progress || progress.error().message.ends_with("it answers no probe"))
      << progress.error().message;
}

TEST_F(SegmentTest, HeartbeatReportsFinishedAndClosedReservations) {
  cluster.update_map([](pb::ClusterMap& map) { map.set_lease_period_ms(1000); });
  const SegmentId finished_id = reserve_segment(kMirrorPolicy).id();
  held.clear();
  EXPECT_TRUE(wait_until([&] { return !cluster.list_open_reservations().contains(finished_id); }));
  const SegmentId closed_id = reserve_segment(kMirrorPolicy).id();
  EXPECT_FALSE(held.back()->is_closed());
  cluster.close_reservations({closed_id});
  EXPECT_TRUE(wait_until([&] { return held.back()->is_closed(); }));
}

}  // namespace
}  // namespace exnode::client
