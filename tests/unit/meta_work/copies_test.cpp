#include <random>

#include "exnode/space.h"
#include "meta/copies/cached_files.h"
#include "meta/layout/allocation_table.h"
#include "meta/layout/copy_table.h"
#include "meta/layout/exnode_trim.h"
#include "protocol/operations/maintenance.h"
#include "work_fixture.h"

namespace exnode::meta {
namespace {

class CopiesTest : public WorkTest {
 protected:
  InodeId create_cold_file(const std::string& name, uint64_t size) {
    const InodeId file = create_file(kRootInode, name, 0);
    CHECK(set_policy(file, kArchive));
    write_range(file, 0, size);
    return file;
  }
  void prefetch_file(InodeId file, Duration duration = 1h) {
    pb::PrefetchRequest request;
    pb::PrefetchRequest::File& entry = *request.add_files();
    entry.set_inode(file);
    entry.set_duration_ns(duration.count());
    call(op::kPrefetch, kRootShard, request);
  }
  InodeId create_cached_file(const std::string& name, uint64_t size) {
    const InodeId file = create_cold_file(name, size);
    prefetch_file(file);
    run_migrator_for(1s);
    return file;
  }
  void evict_file(InodeId file) {
    pb::EvictRequest request;
    request.add_inodes(file);
    call(op::kEvict, kRootShard, request);
  }
  pb::CopyStatus get_copy(InodeId file) {
    pb::GetCopiesRequest request;
    request.add_inodes(file);
    return call(op::kGetCopies, kRootShard, request).files(0);
  }
  void resize_file(InodeId file, pb::ResizeRequest::Mode mode, uint64_t offset, uint64_t length) {
    pb::ResizeRequest request;
    request.set_inode(file);
    request.set_mode(mode);
    request.set_offset(offset);
    request.set_length(length);
    call(op::kResize, kRootShard, request);
  }
  pb::GetLayoutReply get_layout(InodeId file, bool uses_copies, uint64_t offset = 0) {
    pb::GetLayoutRequest request;
    request.set_inode(file);
    request.set_offset(offset);
    request.set_length(kMaxFileSize);
    request.set_uses_copies(uses_copies);
    return call(op::kGetLayout, kRootShard, request);
  }
  size_t count_copy_records() {
    return std::ranges::count_if(shards_.get_store(kRootShard).get_records(Family::kLayout),
                                 [](const auto& record) {
                                   return record.first[0] >= char(LayoutTable::kCachedFiles) &&
                                          record.first[0] <= char(LayoutTable::kCachedBytes);
                                 });
  }
  /// Gives each depot of the cache tier 1 GB.
  void set_cache_fill(double fraction) {
    const pb::ClusterMap map = shards_.get_cluster().get_map();
    for (const pb::DepotInfo& depot : map.depots()) {
      if (depot.tier() != kCacheTier) continue;
      edit_depot(depot.id(), [&](pb::DepotInfo& info) {
        info.set_capacity_bytes(1'000'000'000);
        info.set_used_bytes(uint64_t(fraction * 1e9));
        info.set_free_bytes(info.capacity_bytes() - info.used_bytes());
      });
    }
  }

  void apply_rule(PolicyId policy, Duration cache_for, Duration keep_copy_for) {
    pb::ClusterMap map = shards_.get_cluster().get_map();
    map.set_version(map.version() + 1);
    pb::RuleSet& rules = *map.mutable_rule_set() = {};
    rules.set_version(map.version());
    pb::Rule& rule = *rules.add_rules();
    rule.set_policy(policy);
    rule.set_cache_for_ns(cache_for.count());
    rules.set_keep_copy_for_ns(keep_copy_for.count());
    rules.set_scan_interval_ns(Duration(1s).count());
    rules.set_scan_rate(1'000'000);
    shards_.set_cluster(std::move(map));
  }
  void record_read(InodeId file) {
    shards_.advance_time(kTickInterval);
    pb::UpdateAccessTimesRequest request;
    request.add_inodes(file);
    request.add_atime_ns(shards_.get_wall_time_ns());
    request.add_seen_versions(get_inode(file).version());
    call(op::kUpdateAccessTimes, kRootShard, request);
  }

  void SetUp() override {
    pb::ClusterMap map = shards_.get_cluster().get_map();
    map.set_format_version(op::kFormatVersion);
    shards_.set_cluster(std::move(map));
  }
};

TEST_F(CopiesTest, PrefetchCopiesEachByteOnceAndChangesNoProtectedRecord) {
  const InodeId file = create_cold_file("file", 40 * kMiB);
  const std::vector<Extent> extents = list_extents(file);
  const std::string inode = get_inode(file).SerializeAsString();
  for (int repetition = 0; repetition < 2; ++repetition) {
    prefetch_file(file);
    run_migrator_for(1s);
    EXPECT_FALSE(get_copy(file).is_pending());
    EXPECT_EQ(get_copy(file).cached_bytes(), 40 * kMiB);
  }
  const pb::GetLayoutReply layout = get_layout(file, /*uses_copies=*/true);
  for (const pb::Segment& segment : layout.segments()) {
    ASSERT_EQ(segment.fragments_size(), 1);
    EXPECT_EQ(shards_.get_cluster().find_depot(segment.fragments(0).depot())->tier(), "ssd");
  }
  EXPECT_EQ(get_layout(file, /*uses_copies=*/false).segments(0).policy(), kArchive);
  evict_file(file);
  run_migrator_for(1s);
  EXPECT_EQ(copied_bytes_, 40 * kMiB);
  EXPECT_EQ(list_extents(file), extents);
  EXPECT_EQ(get_inode(file).SerializeAsString(), inode);
  EXPECT_EQ(count_copy_records(), 0);
}

TEST_F(CopiesTest, NoWriteCanUseASegmentOfCopies) {
  const InodeId file = create_cold_file("file", kMiB);
  EXPECT_FALSE(set_policy(file, kCopyPolicy));
  const pb::Segment segment = reserve_segment(kRootShard, kCopyPolicy);
  pb::CommitWriteRequest request;
  request.set_inode(file);
  *request.add_progress() = make_progress(segment, 100);
  *request.add_extents() = to_proto({0, 100, segment.id(), 0});
  EXPECT_EQ(
      shards_.call(op::kCommitWrite, kRootShard, request, get_caller(kRootShard)).error().code,
      ErrorCode::kPolicyChanged);
}

// Each byte of a segment has the label of the write that produced it, which a copy inherits. The
// orders of prefetches and migrations are executed late, after arbitrary other changes.
TEST_F(CopiesTest, LayoutWithCopiesAlwaysYieldsTheCurrentBytes) {
  constexpr uint64_t kFileSize = 200;
  std::mt19937_64 random(1);
  const InodeId file = create_file(kRootInode, "file", 0);
  std::vector<uint64_t> expected_labels(kFileSize);
  std::map<SegmentId, std::vector<uint64_t>> labels;
  std::vector<pb::Claim> claims;
  uint64_t last_label = 0;
  uint64_t cached_byte_count = 0;
  const auto execute_late_claim = [&](const pb::Claim& claim) {
    std::vector<uint64_t> copy;
    for (const pb::CopyRange& range : claim.copy().ranges()) {
      const auto source = std::span(labels.at(range.source().segment()))
                              .subspan(range.source().segment_offset(), range.source().length());
      copy.insert(copy.end(), source.begin(), source.end());
    }
    labels[get_high_water_mark(shards_.get_store(kRootShard), kRootShard)] = std::move(copy);
    execute_claim(kRootShard, claim);
  };
  for (int step = 0; step < 4000; ++step) {
    const uint64_t offset = random() % kFileSize;
    const uint64_t length = 1 + random() % std::min<uint64_t>(30, kFileSize - offset);
    const auto range = std::span(expected_labels).subspan(offset, length);
    const uint64_t action = random() % 100;
    if (action < 25) {
      for (uint64_t& label : range) label = ++last_label;
      labels[write_range(file, offset, length).id()].assign(range.begin(), range.end());
    } else if (action < 29) {
      resize_file(file, pb::ResizeRequest::MODE_PUNCH_HOLE, offset, length);
      std::ranges::fill(range, 0);
    } else if (action < 30) {
      resize_file(file, pb::ResizeRequest::MODE_TRUNCATE, offset, 0);
      std::ranges::fill(std::span(expected_labels).subspan(offset), 0);
    } else if (action < 45) {
      prefetch_file(file, 10s);
    } else if (action < 47) {
      evict_file(file);
    } else if (action < 49) {
      ASSERT_TRUE(set_policy(file, PolicyId(1 + random() % 3)));
    } else if (action < 50) {
      shards_.restart_leader(kRootShard);
    } else if (action < 53 && !labels.empty()) {
      pb::DropCopySegmentsRequest request;  // It must ignore a protected segment.
      request.add_replaced_segments(
          std::prev(labels.end(), 1 + random() % std::min<size_t>(labels.size(), 8))->first);
      shards_.run_command(kRootShard, [&](CommandContext& context) {
        CHECK(drop_copy_segments(context, request));
      });
    } else if (action < 75) {
      pb::Claim claim = call(op::kTakeClaim, kRootShard, pb::TakeClaimRequest());
      if (claim.has_copy()) claims.push_back(std::move(claim));
    } else if (action < 92 && !claims.empty()) {
      std::swap(claims[random() % claims.size()], claims.back());
      execute_late_claim(claims.back());
      claims.pop_back();
    } else {
      shards_.advance_time(3 * kTickInterval);
    }
    std::vector<uint64_t> actual_labels(kFileSize);
    for (uint64_t position = 0; position != kEndOfOffsets;) {
      const pb::GetLayoutReply page = get_layout(file, /*uses_copies=*/true, position);
      for (const pb::Extent& extent : page.extents()) {
        std::copy_n(&labels.at(extent.segment())[extent.segment_offset()], extent.length(),
                    &actual_labels[extent.offset()]);
        if (holds_copies(get_segment(extent.segment()))) cached_byte_count += extent.length();
      }
      position = page.end_offset();
    }
    ASSERT_EQ(actual_labels, expected_labels) << "step " << step;
  }
  EXPECT_GT(cached_byte_count, 4000 * kFileSize / 20);
  shards_.advance_time(12s);
  EXPECT_EQ(count_copy_records(), 0);
}

TEST_F(CopiesTest, WriteDropsOnlyItsRange) {
  const InodeId file = create_cached_file("file", kMiB);
  write_range(file, 1000, 500);
  write_range(file, kMiB, 700);
  run_migrator_for(3s);
  EXPECT_EQ(get_copy(file).cached_bytes(), kMiB - 500);
}

TEST_F(CopiesTest, PrefetchOfAFileThatIsBeingWrittenEnds) {
  const InodeId file = create_cold_file("file", kMiB);
  prefetch_file(file);
  for (uint64_t index = 0; index < 5 && get_copy(file).is_pending(); ++index) {
    const pb::Claim claim = poll_claim(kRootShard);
    write_range(file, index * 100, 100);
    execute_claim(kRootShard, claim);
  }
  EXPECT_FALSE(get_copy(file).is_pending());
  EXPECT_EQ(get_copy(file).record().failure(), "");
}

TEST_F(CopiesTest, PrefetchRepeatsTheBytesThatAMigrationMoved) {
  const InodeId file = create_cold_file("file", kMiB);
  prefetch_file(file);
  const pb::Claim claim = poll_claim(kRootShard);
  ASSERT_TRUE(set_policy(file, kCapacity));
  execute_claim(kRootShard, poll_claim(kRootShard));
  ASSERT_TRUE(is_migrated(file, kCapacity));
  execute_claim(kRootShard, claim);
  EXPECT_EQ(get_copy(file).cached_bytes(), 0);
  run_migrator_for(2s);
  EXPECT_EQ(get_copy(file).cached_bytes(), kMiB);

  ASSERT_TRUE(set_policy(file, kArchive));
  run_migrator_for(2s);
  EXPECT_TRUE(is_migrated(file, kArchive));
  EXPECT_EQ(get_copy(file).cached_bytes(), kMiB);
}

TEST_F(CopiesTest, DeletionAndExpiryLeaveNoRecord) {
  create_cached_file("deleted", kMiB);
  remove_file(kRootInode, "deleted");
  const InodeId file = create_cold_file("expiring", kMiB);
  prefetch_file(file, 5s);
  prefetch_file(file, 20s);
  prefetch_file(file, 1s);
  run_migrator_for(10s);
  shards_.restart_leader(kRootShard);
  shards_.advance_time(9s);
  EXPECT_EQ(get_copy(file).cached_bytes(), kMiB);
  shards_.advance_time(2s);
  EXPECT_EQ(count_copy_records(), 0);
}

TEST_F(CopiesTest, ManyCopiesLeaveInBoundedCommands) {
  constexpr uint64_t kExtentCount = 5 * kExtentsPerTrim;
  const auto count_copies = [&](InodeId file) {
    size_t count = 0;
    scan_extents(
        shards_.get_store(kRootShard), file, 0, kEndOfOffsets,
        [&](const Extent&) { return ++count > 0; }, LayoutTable::kCopyPages);
    return count;
  };
  const auto create_fragmented_copy = [&](const std::string& name) {
    const InodeId file = create_cached_file(name, 2 * kExtentCount);
    shards_.run_command(kRootShard, [&](CommandContext& context) {
      SegmentEditor segments(context);
      CopyEditor copies(context.store, segments, file);
      for (uint64_t index = 0; index < kExtentCount; ++index)
        copies.drop_range(2 * index, 2 * index + 1);
      copies.flush();
      segments.flush();
    });
    return file;
  };
  const InodeId evicted = create_fragmented_copy("evicted");
  const InodeId truncated = create_fragmented_copy("truncated");
  create_fragmented_copy("deleted");

  evict_file(evicted);
  EXPECT_FALSE(get_copy(evicted).has_record());
  EXPECT_EQ(count_copies(evicted), kExtentCount - kExtentsPerTrim);
  resize_file(truncated, pb::ResizeRequest::MODE_TRUNCATE, 0, 0);
  EXPECT_EQ(count_copies(truncated), kExtentCount - kExtentsPerTrim);
  remove_file(kRootInode, "deleted");
  shards_.restart_leader(kRootShard);
  shards_.advance_time(5s);
  EXPECT_EQ(count_copies(truncated), 0);
  evict_file(truncated);
  EXPECT_EQ(count_copy_records(), 0);
}

TEST_F(CopiesTest, CopyOnALostOrDrainingDepotIsReplacedAndNeverDegraded) {
  const InodeId file = create_cached_file("file", kMiB);
  const DepotId lost_depot = get_copy(file).depots(0);
  pb::AssessOutageRequest outage;
  outage.add_depots(lost_depot);
  EXPECT_EQ(call(op::kAssessOutage, kRootShard, outage).affected_segments(), 0);
  set_depot_state(lost_depot, pb::DEPOT_STATE_DOWN);
  run_migrator_for(3s);
  EXPECT_EQ(get_layout(file, /*uses_copies=*/true).segments(0).policy(), kArchive);
  EXPECT_EQ(get_status(kRootShard).degraded_segments(), 0);
  EXPECT_EQ(get_status(kRootShard).unavailable_segments(), 0);
  EXPECT_EQ(copied_bytes_, kMiB);

  set_depot_state(lost_depot, pb::DEPOT_STATE_LOST);
  run_migrator_for(3s);
  ASSERT_EQ(get_copy(file).cached_bytes(), kMiB);
  const DepotId draining_depot = get_copy(file).depots(0);
  edit_depot(draining_depot, [](pb::DepotInfo& depot) { depot.set_is_draining(true); });
  run_migrator_for(3s);
  ASSERT_EQ(get_copy(file).cached_bytes(), kMiB);
  EXPECT_NE(get_copy(file).depots(0), draining_depot);
}

TEST_F(CopiesTest, FillingTierRefusesCopiesThenDropsTheOldestThenAll) {
  std::vector<InodeId> files;
  files.reserve(20);
  for (int index = 0; index < 20; ++index)
    files.push_back(create_cached_file(std::to_string(index), 16 * kMiB));
  set_cache_fill(0.83);
  const InodeId refused_file = create_cold_file("refused", kMiB);
  prefetch_file(refused_file);
  run_migrator_for(25s);
  EXPECT_FALSE(get_copy(refused_file).is_pending());
  EXPECT_THAT(get_copy(refused_file).record().failure(), testing::HasSubstr("tier 'ssd' holds"));
  EXPECT_EQ(get_cached_bytes(shards_.get_store(kRootShard)), 20 * 16 * kMiB);

  set_cache_fill(0.86);
  run_migrator_for(1s);
  EXPECT_EQ(get_copy(files.front()).cached_bytes(), 0);
  EXPECT_EQ(get_copy(files.back()).cached_bytes(), 16 * kMiB);
  set_cache_fill(0.9);
  run_migrator_for(1s);
  EXPECT_EQ(get_cached_bytes(shards_.get_store(kRootShard)), 0);
}

TEST_F(CopiesTest, SegmentsThatTheMapDoesNotShowYetFillNoDepot) {
  set_cache_fill(0.7);
  const ClusterView& cluster = shards_.get_cluster();
  const uint64_t length = get_max_segment_length(get_copy_policy(), cluster);
  const CacheSpace space(cluster);
  std::map<DepotId, uint64_t> placed_bytes;
  for (uint64_t total = 0; total < space.admissible_bytes; total += length)
    placed_bytes[reserve_segment(kRootShard, kCopyPolicy).fragments(0).depot()] += length;
  for (const auto& [depot, byte_count] : placed_bytes)
    EXPECT_LE(byte_count, space.get_admissible_bytes(*cluster.find_depot(depot)) + length);
}

TEST_F(CopiesTest, FullDepotDropsItsCopiesWhichAreNotMadeAgain) {
  const InodeId file = create_cached_file("file", kMiB);
  edit_depot(get_copy(file).depots(0), [](pb::DepotInfo& depot) {
    depot.set_used_bytes(depot.capacity_bytes() / 100 * 95);
    depot.set_free_bytes(depot.capacity_bytes() - depot.used_bytes());
  });
  run_migrator_for(5s);
  EXPECT_EQ(get_cached_bytes(shards_.get_store(kRootShard)), 0);
  EXPECT_EQ(copied_bytes_, kMiB);
}

TEST_F(CopiesTest, CopiesLeaveTheSpaceThatARebuildNeedsAfterSeveralHostsAreLost) {
  const InodeId file = create_cached_file("file", kMiB);
  const DepotId copy_depot = get_copy(file).depots(0);
  set_cache_fill(0.78);
  const std::array<DepotId, 2> lost_depots{copy_depot % 6 + 1, (copy_depot + 1) % 6 + 1};
  set_depot_state(lost_depots[0], pb::DEPOT_STATE_LOST);
  run_migrator_for(2s);
  EXPECT_EQ(get_copy(file).cached_bytes(), kMiB);
  set_depot_state(lost_depots[1], pb::DEPOT_STATE_LOST);
  run_migrator_for(2s);
  EXPECT_EQ(get_copy(file).cached_bytes(), 0);
}

TEST_F(CopiesTest, MostlyDeadSegmentIsReplacedOnlyWhenSpaceIsScarce) {
  const InodeId file = create_cached_file("file", kMiB);
  resize_file(file, pb::ResizeRequest::MODE_TRUNCATE, 1000, 0);
  run_migrator_for(5s);
  EXPECT_EQ(get_cached_bytes(shards_.get_store(kRootShard)), kMiB);
  set_cache_fill(0.75);
  run_migrator_for(5s);
  EXPECT_EQ(get_cached_bytes(shards_.get_store(kRootShard)), 1000);
  EXPECT_EQ(get_copy(file).cached_bytes(), 1000);
}

TEST_F(CopiesTest, RuleCachesAFileUntilItIsNoLongerRead) {
  const InodeId read_file = create_cold_file("read", kMiB);
  const InodeId unread_file = create_cold_file("unread", kMiB);
  apply_rule(/*policy=*/0, /*cache_for=*/10s, /*keep_copy_for=*/{});
  for (int round = 0; round < 4; ++round) {
    record_read(read_file);
    run_migrator_for(6s);
    EXPECT_EQ(get_copy(read_file).cached_bytes(), kMiB);
  }
  EXPECT_FALSE(get_copy(unread_file).has_record());
  run_migrator_for(8s);
  EXPECT_EQ(count_copy_records(), 0);
  EXPECT_EQ(copied_bytes_, kMiB);
  EXPECT_TRUE(is_migrated(read_file, kArchive));
}

TEST_F(CopiesTest, RuleCoolsAFileThatIsBeingReadOnlyOnceItHasACopy) {
  const InodeId read_file = create_file(kRootInode, "read", kMiB);
  const InodeId unread_file = create_file(kRootInode, "unread", kMiB);
  record_read(read_file);
  apply_rule(kArchive, /*cache_for=*/{}, /*keep_copy_for=*/10s);
  shards_.advance_time(5s);  // Without a migrator.
  EXPECT_EQ(get_inode(read_file).policy(), kMirror);
  EXPECT_EQ(get_inode(unread_file).policy(), kArchive);
  for (int round = 0; round < 4; ++round) {
    record_read(read_file);
    run_migrator_for(6s);
    EXPECT_TRUE(is_migrated(read_file, kArchive));
    EXPECT_EQ(get_copy(read_file).cached_bytes(), kMiB);
  }
  run_migrator_for(8s);
  EXPECT_EQ(count_copy_records(), 0);
  EXPECT_EQ(copied_bytes_, 3 * kMiB);
}

TEST_F(CopiesTest, FullCacheTierDelaysNoCooling) {
  const InodeId file = create_file(kRootInode, "file", kMiB);
  record_read(file);
  set_cache_fill(0.83);
  apply_rule(kArchive, /*cache_for=*/{}, /*keep_copy_for=*/1h);
  run_migrator_for(3s);
  EXPECT_TRUE(is_migrated(file, kArchive));
}

}  // namespace
}  // namespace exnode::meta
