#include <gmock/gmock.h>
#include <unistd.h>

#include <thread>

#include "client/file/read_around.h"
#include "exnode/space.h"
#include "file_fixture.h"

namespace exnode::client {
namespace {

void write_stream(FileHandle& handle, std::string_view bytes) {
  constexpr size_t kRequestLength = kMiB - 4096;
  for (size_t offset = 0; offset < bytes.size(); offset += kRequestLength) {
    ASSERT_TRUE(handle.write(offset, bytes.substr(offset, kRequestLength), {}));
  }
}

TEST_F(FileTest, SmallFilesShareOneSegmentAndTakeOneCommitAndOneAppendPerCopy) {
  // Without spare depots, a slow machine cannot cause a move to another segment.
  cluster.update_map([](pb::ClusterMap& map) { map.mutable_depots()->DeleteSubrange(3, 5); });
  std::set<SegmentId> segments;
  for (int index = 0; index < 20; ++index) {
    const pb::Inode inode = cluster.create_file(kMirrorPolicy);
    const auto handle = client->open(inode).value();
    const std::string bytes = generate_bytes(4096, index);
    ASSERT_TRUE(handle->append(bytes, {}));
    ASSERT_TRUE(handle->flush({}));
    EXPECT_TRUE(read_range(*handle, 0, 8192) == bytes);
    segments.insert(cluster.list_extents(inode.id()).at(0).segment);
  }
  EXPECT_EQ(segments.size(), 1);
  EXPECT_EQ(cluster.get_call_count(op::kCommitWrite), 20);
  EXPECT_EQ(cluster.get_call_count(op::kGetLayout), 0);
  EXPECT_EQ(cluster.get_depot_total(&FakeDepot::State::append_count), 3 * 20);
}

TEST_F(FileTest, StreamLargerThanDirtyLimitIsCodedAndOnlyItsTailIsStaged) {
  client = create_client(20s, 48 * kMiB);
  const pb::Inode inode = cluster.create_file(kCodedPolicy);
  const auto handle = client->open(inode).value();
  const std::string bytes = generate_bytes(80 * kMiB + 100, 1);
  write_stream(*handle, bytes);
  EXPECT_GT(cluster.get_call_count(op::kCommitWrite), 0);
  ASSERT_TRUE(handle->flush({}));
  EXPECT_TRUE(read_saved(inode) == bytes);
  uint64_t staged_length = 0;
  for (const Extent& extent : cluster.list_extents(inode.id())) {
    if (cluster.get_segment(extent.segment).is_staged()) staged_length += extent.length;
  }
  EXPECT_GT(staged_length, 0);
  EXPECT_LT(staged_length, 8 * kTestStripeSize);
}

TEST_F(FileTest, UploadIsSplitSoThatNoSegmentExceedsTheLimitOfSmallDepots) {
  cluster.update_map([](pb::ClusterMap& map) {
    for (pb::DepotInfo& depot : *map.mutable_depots()) {
      depot.set_capacity_bytes(100 * kMiB);
      depot.set_free_bytes(depot.capacity_bytes());
    }
  });
  const std::string bytes = generate_bytes(9 * kMiB + 100, 1);
  for (const PolicyId policy : {kMirrorPolicy, kCodedPolicy}) {
    const pb::Inode inode = cluster.create_file(policy);
    const auto handle = client->open(inode).value();
    write_stream(*handle, bytes);
    ASSERT_TRUE(handle->flush({}));
    EXPECT_TRUE(read_saved(inode) == bytes);
    const auto view = cluster.get_cluster();
    for (const Extent& extent : cluster.list_extents(inode.id())) {
      EXPECT_LE(cluster.get_segment(extent.segment).length(),
                get_max_segment_length(*view->find_policy(policy), *view));
    }
  }
}

TEST_F(FileTest, StreamSurvivesAFailureOfEachAppend) {
  const std::string bytes = generate_bytes(18 * kMiB + 100, 1);
  for (size_t append_number = 1; append_number <= 6; ++append_number) {
    client = create_client();
    const pb::Inode inode = cluster.create_file(kCodedPolicy);
    const auto handle = client->open(inode).value();
    for (const DepotId depot : {1, 2, 3}) fail_append(depot, append_number);
    write_stream(*handle, bytes);
    ASSERT_TRUE(handle->flush({}));
    EXPECT_TRUE(read_saved(inode) == bytes);
  }
}

TEST_F(FileTest, WritesContinueAroundKilledAndPausedDepots) {
  const pb::Inode inode = cluster.create_file(kCodedPolicy);
  const auto handle = client->open(inode).value();
  std::string expected;
  for (int round = 0; round < 6; ++round) {
    if (round == 2) cluster.get_depot(1).kill();
    if (round == 4) cluster.get_depot(2).set_paused(true);
    const std::string bytes = generate_bytes(kTestStripeSize + 10, round);
    ASSERT_TRUE(handle->append(bytes, {}));
    ASSERT_TRUE(handle->flush({}));
    expected += bytes;
  }
  EXPECT_TRUE(read_saved(inode) == expected);
}

TEST_F(FileTest, WriteOutlastsWriteTimeoutWhileDepotsAreOverloaded) {
  const pb::Inode inode = cluster.create_file(kMirrorPolicy);
  const auto short_timeout_client = create_client(/*write_timeout=*/1s);
  const auto set_busy = [&](bool is_busy) {
    for (const pb::DepotInfo& depot : cluster.get_cluster()->get_map().depots()) {
      cluster.get_depot(depot.id()).access_state([&](auto& state) { state.is_busy = is_busy; });
    }
  };
  set_busy(true);
  const std::jthread recovery([&] {
    std::this_thread::sleep_for(1500ms);
    set_busy(false);
  });
  const auto handle = short_timeout_client->open(inode).value();

  ASSERT_TRUE(handle->write(0, "bytes", {}));

  EXPECT_TRUE(handle->flush({}));
  EXPECT_EQ(read_saved(inode), "bytes");
}

TEST_F(FileTest, IdleDirtyBytesCommitInTheBackground) {
  const pb::Inode inode = cluster.create_file(kMirrorPolicy);
  const auto handle = client->open(inode).value();
  ASSERT_TRUE(handle->write(0, "bytes", {}));
  EXPECT_TRUE(wait_until([&] { return !client->has_dirty_bytes(inode.id()); }));
  EXPECT_EQ(read_saved(inode), "bytes");
}

TEST_F(FileTest, ShutdownSavesDirtyBytesAndClosesReservations) {
  const pb::Inode inode = cluster.create_file(kMirrorPolicy);
  ASSERT_TRUE(client->open(inode).value()->write(0, "bytes", {}));
  client = nullptr;
  EXPECT_EQ(read_saved(inode), "bytes");
  EXPECT_TRUE(cluster.list_open_reservations().empty());
}

TEST_F(FileTest, UnplaceablePolicyFailsStagedWriteWithStickyError) {
  client = create_client(200ms);
  const pb::Inode inode = cluster.create_file(kCodedPolicy);
  const auto handle = client->open(inode).value();
  ASSERT_TRUE(handle->append("saved", {}));
  ASSERT_TRUE(handle->flush({}));
  // The open staging segment keeps its depots, but 4+2 no longer fits.
  const pb::ClusterMap healthy_map = cluster.get_cluster()->get_map();
  const pb::Segment staging = cluster.get_segment(cluster.list_extents(inode.id()).at(0).segment);
  cluster.update_map([&](pb::ClusterMap& map) {
    for (pb::DepotInfo& depot : *map.mutable_depots()) {
      if (std::ranges::count(staging.fragments(), depot.id(), &pb::Fragment::depot) == 0) {
        depot.set_state(pb::DEPOT_STATE_DOWN);
      }
    }
  });
  ASSERT_TRUE(handle->append("lost", {}));
  EXPECT_EQ(handle->flush({}).error().code, ErrorCode::kPolicyUnsatisfiable);

  cluster.update_map([&](pb::ClusterMap& map) { map = healthy_map; });
  EXPECT_FALSE(handle->flush({}));
  EXPECT_FALSE(handle->append("refused", {}));
  const auto new_handle = client->open(inode).value();
  ASSERT_TRUE(new_handle->append(" again", {}));
  EXPECT_TRUE(new_handle->flush({}));
  EXPECT_EQ(read_saved(inode), "saved again");
}

TEST_F(FileTest, FullTierGivesEnospc) {
  client = create_client(200ms);
  cluster.update_map([](pb::ClusterMap& map) {
    for (pb::DepotInfo& depot : *map.mutable_depots()) depot.set_free_bytes(0);
  });
  const auto handle = client->open(cluster.create_file(kMirrorPolicy)).value();
  ASSERT_TRUE(handle->write(0, "bytes", {}));
  EXPECT_EQ(get_errno(handle->flush({}).error()), ENOSPC);
}

TEST_F(FileTest, CancelledFlushKeepsBytesUntilThePolicyIsPlaceable) {
  const pb::ClusterMap healthy_map = cluster.get_cluster()->get_map();
  cluster.update_map([](pb::ClusterMap& map) { map.mutable_depots()->DeleteSubrange(2, 6); });
  const pb::Inode inode = cluster.create_file(kMirrorPolicy);
  const auto handle = client->open(inode).value();
  ASSERT_TRUE(handle->write(0, "bytes", {}));
  std::jthread flusher([&](const std::stop_token& stop_token) {
    EXPECT_EQ(handle->flush(stop_token).error().code, ErrorCode::kCancelled);
  });
  std::this_thread::sleep_for(50ms);
  flusher = {};
  cluster.update_map([&](pb::ClusterMap& map) { map = healthy_map; });
  EXPECT_TRUE(handle->flush({}));
  EXPECT_EQ(read_saved(inode), "bytes");
}

TEST_F(FileTest, AppendDuringAReadDoesNotAppearAsAHole) {
  const auto handle = client->open(cluster.create_file(kMirrorPolicy)).value();
  ASSERT_TRUE(handle->append("one", {}));
  const auto write_after_wait = [&] {
    return std::shared_ptr<void>(nullptr, [&](void*) {
      EXPECT_TRUE(handle->append("two", {}) && handle->write(6, "three", {}));
    });
  };
  // The background write-back may commit the second append before the read continues.
  EXPECT_THAT(join_to_string(handle->read(0, 20, {}, {.observer = write_after_wait}).value()),
              testing::AnyOf("one", "onetwo", "onetwothree"));
  EXPECT_EQ(read_range(*handle, 0, 20), "onetwothree");
}

TEST_F(FileTest, HeldSizeOmitsOnlyWritesInProgress) {
  const pb::Inode inode = cluster.create_file(kUnplaceablePolicy);
  const auto handle = client->open(inode).value();
  ASSERT_TRUE(handle->append("one", {}));
  handle->hold_size();
  ASSERT_TRUE(handle->append("two", {}));
  handle->hold_size();
  EXPECT_EQ(get_visible_size(inode), 3);
  handle->release_size();
  ASSERT_TRUE(handle->write(6, "three", {}));
  EXPECT_EQ(get_visible_size(inode), 6);
  handle->release_size();
  EXPECT_EQ(get_visible_size(inode), 11);
  cluster.set_policy(inode.id(), kMirrorPolicy);
  EXPECT_TRUE(handle->flush({}));
}

TEST_F(FileTest, HandleOfEvictedSessionIsStale) {
  const pb::Inode inode = cluster.create_file(kMirrorPolicy);
  const auto handle = client->open(inode).value();
  cluster.evict_session();
  ASSERT_TRUE(handle->write(0, "old session", {}));
  const auto new_handle = client->open(inode).value();
  ASSERT_TRUE(new_handle->write(0, "new", {}));
  EXPECT_EQ(get_errno(new_handle->flush({}).error()), ESTALE);
  EXPECT_TRUE(new_handle->flush({}));
  EXPECT_EQ(get_errno(handle->flush({}).error()), ESTALE);
  EXPECT_EQ(get_errno(handle->read(0, 1, {}).error()), ESTALE);
  EXPECT_EQ(read_saved(inode), "new");
}

TEST_F(FileTest, CommitThatReplacesTooManyExtentsIsSplit) {
  cluster.access_state([](auto& state) { state.max_commit_length = 300 * kKiB; });
  const pb::Inode inode = cluster.create_file(kCodedPolicy);
  const auto handle = client->open(inode).value();
  const std::string bytes = generate_bytes(2 * kMiB + 1, 1);
  write_stream(*handle, bytes);
  ASSERT_TRUE(handle->flush({}));
  EXPECT_TRUE(read_saved(inode) == bytes);
}

TEST_F(FileTest, ScatteredWritesAreCommittedInBoundedRequests) {
  const pb::Inode inode = cluster.create_file(kCodedPolicy);
  const auto handle = client->open(inode).value();
  std::string expected;
  for (int index = 0; index < 3000; ++index) {
    const std::string bytes = generate_bytes(50, index);
    ASSERT_TRUE(handle->write(expected.size() + 1, bytes, {}));
    expected += '\0' + bytes;
  }
  ASSERT_TRUE(handle->flush({}));
  EXPECT_TRUE(read_range(*handle, 0, kMiB) == expected);
}

TEST_F(FileTest, ConcurrentAppendsOfTwoClientsAreAtomicAndOrdered) {
  constexpr size_t kRecordLength = 20'000;
  constexpr size_t kRecordCount = 60;
  const pb::Inode inode = cluster.create_file(kCodedPolicy);
  const auto make_record = [](size_t writer, size_t index) {
    return static_cast<char>(writer) + generate_bytes(kRecordLength - 1, 1000 * writer + index);
  };
  std::vector<std::jthread> threads(6);
  for (size_t writer = 0; writer < threads.size(); ++writer) {
    threads[writer] = std::jthread([&, writer] {
      const auto handle = (writer % 2 == 0 ? client : other_client)->open(inode).value();
      for (size_t index = 0; index < kRecordCount; ++index) {
        ASSERT_TRUE(handle->append(make_record(writer, index), {}));
        if (index % 17 == 0) close_reservations();
        ASSERT_TRUE(index % 3 != 2 || handle->flush({}));
      }
    });
  }
  std::vector<size_t> record_counts(threads.size());
  threads.clear();
  const std::string contents = read_saved(inode);
  ASSERT_EQ(contents.size(), record_counts.size() * kRecordCount * kRecordLength);
  for (size_t offset = 0; offset < contents.size(); offset += kRecordLength) {
    const size_t writer = static_cast<unsigned char>(contents[offset]);
    ASSERT_TRUE(contents.substr(offset, kRecordLength) ==
                make_record(writer, record_counts.at(writer)++));
  }
}

TEST_F(FileTest, ReadsDuringCommitsAndRelocationsNeverGoBackInTime) {
  const pb::Inode inode = cluster.create_file(kCodedPolicy);
  const auto handle = client->open(inode).value();
  const auto format_value = [](uint64_t value) { return fmt::format("{:08}", value); };
  ASSERT_TRUE(handle->write(0, format_value(0), {}));
  ASSERT_TRUE(handle->flush({}));
  std::atomic<uint64_t> written_value = 0;
  std::atomic<uint64_t> saved_value = 0;
  const auto start_reader = [&](FileIo& file_io, const std::atomic<uint64_t>& min_value) {
    return std::jthread(
        [&, reader = file_io.open(inode).value()](const std::stop_token& stop_token) {
          while (!stop_token.stop_requested()) {
            const std::string min_text = format_value(min_value);
            ASSERT_GE(read_range(*reader, 0, 100), min_text);
          }
        });
  };
  const std::jthread local_reader = start_reader(*client, written_value);
  const std::jthread remote_reader = start_reader(*other_client, saved_value);
  for (uint64_t value = 1; value <= 300; ++value) {
    ASSERT_TRUE(handle->write(0, format_value(value), {}));
    written_value = value;
    ASSERT_TRUE(handle->flush({}));
    saved_value = value;
    if (value % 50 != 0) continue;
    close_reservations();
    cluster.relocate_segments();
  }
}

TEST_F(FileTest, UnacknowledgedCommitHidesNoLaterWriteAndCountsOnce) {
  const pb::Inode inode = cluster.create_file(kMirrorPolicy);
  const auto handle = client->open(inode).value();
  const auto commit_without_reply = [&](uint64_t expected_size) {
    EXPECT_TRUE(
        wait_until([&] { return cluster.get_inode(inode.id(), {})->size() == expected_size; }));
    EXPECT_EQ(get_visible_size(inode), expected_size);
  };
  cluster.access_state([](auto& state) { state.are_commit_replies_held = true; });
  ASSERT_TRUE(handle->append("a", {}));
  commit_without_reply(1);
  cluster.release_commit_replies();
  ASSERT_TRUE(handle->flush({}));

  cluster.access_state([](auto& state) { state.are_commit_replies_held = true; });
  ASSERT_TRUE(handle->write(0, "old", {}));
  commit_without_reply(3);
  pb::ResizeRequest punch;
  punch.set_inode(inode.id());
  punch.set_mode(pb::ResizeRequest::MODE_PUNCH_HOLE);
  punch.set_length(1);
  ASSERT_TRUE(other_client->resize(punch, {}));
  const std::jthread releaser([&] {
    std::this_thread::sleep_for(100ms);
    cluster.release_commit_replies();
  });
  EXPECT_EQ(read_range(*handle, 0, 10), std::string("\0ld", 3));
}

TEST_F(FileTest, SequentialReadsAreServedByFewLargeRequestsAndSeeLaterWrites) {
  const pb::Inode inode = cluster.create_file(kMirrorPolicy);
  const auto writer = client->open(inode).value();
  std::string expected = generate_bytes(16 * kMiB, 1);
  write_stream(*writer, expected);
  ASSERT_TRUE(writer->flush({}));
  const auto reader = other_client->open(inode).value();
  constexpr size_t kReadLength = 64 * kKiB;
  for (size_t offset = 0; offset < expected.size(); offset += kReadLength) {
    if (offset == 14 * kMiB) {
      expected.replace(offset + 5, 3, "new");
      ASSERT_TRUE(writer->write(offset + 5, "new", {}));
      ASSERT_TRUE(writer->flush({}));
    }
    ASSERT_TRUE(read_range(*reader, offset, kReadLength) == expected.substr(offset, kReadLength));
  }
  EXPECT_LT(cluster.get_depot_total(&FakeDepot::State::read_count),
            expected.size() / kReadLength / 4);
}

TEST_F(FileTest, StreamKeepsItsPrefetchedBytesWhileItsReadWaits) {
  constexpr size_t kReadLength = 256 * kKiB;
  cluster.update_map([](pb::ClusterMap& map) { map.mutable_policies(0)->set_parity_count(0); });
  const std::string expected = generate_bytes(4 * kMiB, 1);
  const auto set_paused = [&](bool is_paused) {
    for (DepotId depot = 1; depot <= kTestDepotCount; ++depot)
      cluster.get_depot(depot).set_paused(is_paused);
  };
  const auto count_requests = [&](Duration pause) {
    const pb::Inode inode = cluster.create_file(kMirrorPolicy);
    const auto writer = client->open(inode).value();
    write_stream(*writer, expected);
    EXPECT_TRUE(writer->flush({}));
    const size_t initial_count = cluster.get_depot_total(&FakeDepot::State::read_count);
    set_paused(true);
    const std::jthread resumer([&] {
      std::this_thread::sleep_for(pause);
      set_paused(false);
    });
    const auto reader = other_client->open(inode).value();
    for (size_t offset = 0; offset < expected.size(); offset += kReadLength)
      EXPECT_TRUE(read_range(*reader, offset, kReadLength) == expected.substr(offset, kReadLength));
    return cluster.get_depot_total(&FakeDepot::State::read_count) - initial_count;
  };
  EXPECT_LE(count_requests(3s), count_requests(0s));
}

TEST_F(FileTest, FragmentedFileIsReadWithFewRequests) {
  constexpr size_t kPieceCount = 600;
  constexpr size_t kPieceLength = 1000;
  cluster.access_state([](auto& state) { state.max_layout_extents = kPieceCount; });
  const std::string expected = generate_bytes(kPieceCount * kPieceLength, 1);
  for (const PolicyId policy : {kMirrorPolicy, kCodedPolicy}) {
    const pb::Inode inode = cluster.create_file(policy);
    const auto handle = client->open(inode).value();
    // Each commit writes every third piece, so no two neighbours in the file are one extent.
    for (size_t first_piece = 0; first_piece < 3; ++first_piece) {
      for (size_t piece = first_piece; piece < kPieceCount; piece += 3) {
        const size_t offset = piece * kPieceLength;
        ASSERT_TRUE(handle->write(offset, expected.substr(offset, kPieceLength), {}));
      }
      ASSERT_TRUE(handle->flush({}));
    }
    EXPECT_TRUE(read_saved(inode) == expected);
    EXPECT_TRUE(read_range(*handle, 1500, 70'000) == expected.substr(1500, 70'000));
  }
  EXPECT_LT(cluster.get_depot_total(&FakeDepot::State::read_count), kPieceCount / 10);
}

TEST_F(FileTest, RandomReadSplitIntoSequentialRequestsPrefetchesNothing) {
  cluster.update_map([](pb::ClusterMap& map) { map.mutable_policies(0)->set_parity_count(0); });
  const pb::Inode inode = cluster.create_file(kMirrorPolicy);
  const auto handle = client->open(inode).value();
  write_stream(*handle, generate_bytes(6 * kMiB, 1));
  ASSERT_TRUE(handle->flush({}));
  // Slow replies to shorter reads would start a read-around.
  constexpr size_t kReadLength = 2 * ReadAroundPolicy::kMaxReadLength;
  for (size_t offset = 2 * kMiB; offset < 2 * kMiB + 8 * kReadLength; offset += kReadLength) {
    EXPECT_EQ(read_range(*handle, offset, kReadLength).size(), kReadLength);
  }
  EXPECT_EQ(cluster.get_depot_total(&FakeDepot::State::read_count), 8);
}

TEST_F(FileTest, ReadOfLostBytesFails) {
  const pb::Inode inode = cluster.create_file(kMirrorPolicy);
  const auto handle = client->open(inode).value();
  ASSERT_TRUE(handle->write(0, "bytes", {}));
  ASSERT_TRUE(handle->flush({}));
  for (DepotId depot = 1; depot <= kTestDepotCount; ++depot) {
    cluster.get_depot(depot).access_state([](auto& state) { state.allocations.clear(); });
  }
  EXPECT_EQ(get_errno(handle->read(0, 5, {}).error()), EIO);
}

TEST_F(FileTest, SeeksDataAndHolesOfSparseFile) {
  constexpr uint64_t kFarOffset = uint64_t{1} << 50;
  const auto handle = client->open(cluster.create_file(kMirrorPolicy)).value();
  ASSERT_TRUE(handle->write(100, "abc", {}));
  ASSERT_TRUE(handle->write(kFarOffset, "def", {}));
  ASSERT_TRUE(handle->write(3 * 4096 - 1, "gh", {}));
  EXPECT_EQ(handle->seek(0, SEEK_HOLE, {}).value(), 4096);
  EXPECT_EQ(handle->seek(0, SEEK_DATA, {}).value(), 0);
  EXPECT_EQ(handle->seek(101, SEEK_DATA, {}).value(), 101);
  EXPECT_EQ(handle->seek(103, SEEK_HOLE, {}).value(), 4096);
  EXPECT_EQ(handle->seek(103, SEEK_DATA, {}).value(), 103);
  EXPECT_EQ(handle->seek(5000, SEEK_HOLE, {}).value(), 5000);
  EXPECT_EQ(handle->seek(4096, SEEK_DATA, {}).value(), 2 * 4096);
  EXPECT_EQ(handle->seek(9000, SEEK_HOLE, {}).value(), 4 * 4096);
  EXPECT_EQ(handle->seek(16384, SEEK_DATA, {}).value(), kFarOffset);
  EXPECT_EQ(handle->seek(kFarOffset, SEEK_HOLE, {}).value(), kFarOffset + 3);
  EXPECT_EQ(get_errno(handle->seek(kFarOffset + 3, SEEK_DATA, {}).error()), ENXIO);
  EXPECT_EQ(read_range(*handle, kFarOffset - 1, 10), std::string("\0def", 4));
  EXPECT_EQ(get_errno(handle->write(kMaxFileSize, "x", {}).error()), EFBIG);
}

}  // namespace
}  // namespace exnode::client
