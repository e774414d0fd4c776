#include <gmock/gmock.h>

#include "exnode/capability.h"
#include "meta/layout/exnode_table.h"
#include "protocol/operations/data_change_pages.h"
#include "protocol/operations/data_changes.h"
#include "support/layout_cluster.h"

namespace exnode::meta {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class FileOperationsTest : public testing::Test, public LayoutCluster {
 protected:
  /// Maps every other byte of the first 2 * `extent_count`, which is a multiple of 1000.
  SegmentId write_fragmented_file(InodeId inode, uint64_t extent_count) {
    const pb::Segment segment = reserve_segment();
    const pb::SegmentProgress progress = store_bytes(segment, extent_count);
    for (uint64_t first = 0; first < extent_count; first += 1000) {
      std::vector<Extent> extents;
      for (uint64_t index = first; index < first + 1000; ++index) {
        extents.push_back({2 * index, 1, segment.id(), index});
      }
      CHECK(commit_extents(inode, progress, extents));
    }
    finish_reservation(segment.id());
    return segment.id();
  }
};

TEST_F(FileOperationsTest, AssignsAppendOffsetsAndCoalesces) {
  const InodeId inode = create_file();
  const pb::Segment segment = reserve_segment();
  ASSERT_TRUE(commit_extents(inode, store_bytes(segment, 10), {{0, 10, segment.id(), 0}}, true));
  const auto reply =
      commit_extents(inode, store_bytes(segment, 15), {{0, 5, segment.id(), 10}}, true);

  EXPECT_EQ(reply.value().inode().size(), 15);
  EXPECT_EQ(reply->inode().data_version(), 2);
  EXPECT_THAT(read_extents(inode), ElementsAre(Extent{0, 15, segment.id(), 0}));
}

TEST_F(FileOperationsTest, ListsManyDataChangesInBoundedPages) {
  constexpr int kChangeCount = 10000;
  const InodeId inode = create_file();
  write_range(inode, 0, 2 * kChangeCount);
  for (int index = 0; index < kChangeCount; ++index)
    resize_file(inode, pb::ResizeRequest::MODE_PUNCH_HOLE, 2 * index, 1);
  pb::ListDataChangePageRequest request;
  pb::ListDataChangesRequest& query = *request.mutable_query();
  query.set_inode(inode);
  query.set_data_version(1);
  query.mutable_range()->set_end(2 * kChangeCount);
  EXPECT_FALSE(call(op::kListDataChanges, query).value().is_complete());

  std::set<uint64_t> offsets;
  do {
    const auto page = call(op::kListDataChangePage, request).value();
    ASSERT_TRUE(page.changes().is_complete());
    EXPECT_LE(page.changes().exact_ranges_size(), 4096);
    for (const pb::ByteRange& range : page.changes().exact_ranges())
      EXPECT_TRUE(offsets.insert(range.begin()).second);
    *request.mutable_start() = page.next();
  } while (request.start().data_version() != 0);
  EXPECT_EQ(offsets.size(), kChangeCount);
}

TEST_F(FileOperationsTest, AcceptsAnyNumberOfAppendsFromOneDataVersionUntilAResize) {
  const InodeId inode = create_file();
  write_range(inode, 0, 1);
  const pb::Segment segment = reserve_segment();
  pb::CommitWriteRequest request;
  request.set_inode(inode);
  request.set_is_append(true);
  request.set_allows_disjoint_changes(true);
  request.set_expected_data_version(1);
  *request.add_progress() = store_bytes(segment, 1);
  *request.add_extents() = to_proto(Extent{0, 1, segment.id(), 0});
  for (int count = 0; count < 2000; ++count) ASSERT_TRUE(call(op::kCommitWrite, request)) << count;
  EXPECT_EQ(get_inode(inode).size(), 2001);

  pb::CommitWriteRequest late_request = request;
  late_request.set_expected_data_version(get_inode(inode).data_version());
  resize_file(inode, pb::ResizeRequest::MODE_TRUNCATE, 5);
  EXPECT_EQ(get_error_code(call(op::kCommitWrite, late_request)), ErrorCode::kOutdatedState);
  request.set_expected_data_version(get_inode(inode).data_version());
  ASSERT_TRUE(call(op::kCommitWrite, request));
  EXPECT_EQ(get_error_code(call(op::kCommitWrite, late_request)), ErrorCode::kOutdatedState);
}

TEST_F(FileOperationsTest, KeepsTheLongerOfReorderedProgress) {
  const InodeId inode = create_file();
  const pb::Segment segment = reserve_segment();
  const pb::SegmentProgress earlier = store_bytes(segment, 10);
  ASSERT_TRUE(commit_extents(inode, store_bytes(segment, 20), {{10, 10, segment.id(), 10}}));
  ASSERT_TRUE(commit_extents(inode, earlier, {{0, 10, segment.id(), 0}}));

  const pb::Segment recorded = find_segment(get_store(), segment.id())->segment();
  EXPECT_EQ(recorded.length(), 20);
  EXPECT_EQ(recorded.fragments(0).checksum(), 20);
}

TEST_F(FileOperationsTest, RejectsMalformedCommitsWithoutAChange) {
  const InodeId inode = create_file();
  const pb::Segment segment = reserve_segment();
  const SegmentId id = segment.id();
  const pb::SegmentProgress progress = store_bytes(segment, 10);
  const auto records = get_store().get_records(Family::kLayout);

  for (const auto& extents : std::vector<std::vector<Extent>>{{{0, 11, id, 0}},
                                                              {{0, 2, id, kEndOfOffsets}},
                                                              {{0, 0, id, 0}},
                                                              {{0, 5, id, 0}, {4, 1, id, 5}}}) {
    EXPECT_EQ(get_error_code(commit_extents(inode, progress, extents)),
              ErrorCode::kInvalidArgument);
  }
  EXPECT_EQ(commit_extents(inode, progress, {{kMaxFileSize, 1, id, 0}}).error().posix_errno, EFBIG);
  EXPECT_EQ(commit_extents(create_file(kMirror, S_IFDIR), progress, {}).error().posix_errno,
            EISDIR);
  EXPECT_EQ(commit_extents(inode + 100, progress, {}).error().posix_errno, ESTALE);
  pb::SegmentProgress without_checksums = progress;
  without_checksums.clear_checksums();
  EXPECT_EQ(get_error_code(commit_extents(inode, without_checksums, {})),
            ErrorCode::kInvalidArgument);
  session = shards.open_session(kShard);
  EXPECT_EQ(get_error_code(commit_extents(inode, progress, {})), ErrorCode::kReservationClosed);
  EXPECT_EQ(get_store().get_records(Family::kLayout), records);
}

TEST_F(FileOperationsTest, RefusesGrowthAfterAShortStripe) {
  const InodeId inode = create_file(kCapacity);
  const pb::Segment segment = reserve_segment(kCapacity);
  ASSERT_TRUE(commit_extents(inode, store_bytes(segment, 10), {{0, 10, segment.id(), 0}}));
  EXPECT_THAT(commit_extents(inode, store_bytes(segment, 20), {}).error().message,
              HasSubstr("short stripe"));
}

TEST_F(FileOperationsTest, RefusesASwapToAStagedSegment) {
  const InodeId inode = create_file(kCapacity);
  write_range(inode, 0, 10);
  const pb::Segment target = reserve_segment(kCapacity, true);
  pb::SwapRequest request;
  *request.add_progress() = store_bytes(target, 10);
  add_swap_range(request, inode, read_extents(inode)[0], target.id(), 0);
  EXPECT_EQ(get_error_code(call(op::kSwap, request)), ErrorCode::kInvalidArgument);
}

TEST_F(FileOperationsTest, SwapsManyFilesAndListsThemInTheSegment) {
  const pb::Segment target = reserve_segment(kArchive);
  pb::SwapRequest request;
  std::vector<InodeId> inodes;
  for (uint64_t index = 0; index < 100; ++index) {
    const InodeId inode = inodes.emplace_back(create_file());
    write_range(inode, 0, 10);
    set_policy(inode, kArchive);
    add_swap_range(request, inode, read_extents(inode)[0], target.id(), 10 * index);
  }
  *request.add_progress() = store_bytes(target, 1000);
  request.add_finished_reservations(target.id());
  request.add_files()->set_inode(inodes.back() + 1);
  set_policy(inodes.back(), kCapacity);
  inodes.pop_back();

  const pb::SwapReply reply = call(op::kSwap, request).value();

  EXPECT_EQ(reply.files(0).swapped_bytes(), 10);
  EXPECT_EQ(reply.files(99).outcome(), pb::FileSwapResult::OUTCOME_POLICY_CHANGED);
  EXPECT_EQ(reply.files(100).outcome(), pb::FileSwapResult::OUTCOME_DELETED);
  const pb::SegmentRecord record = find_segment(get_store(), target.id()).value();
  EXPECT_EQ(record.live_bytes(), 990);
  EXPECT_EQ(list_segment_inodes(get_store(), record), inodes);
  EXPECT_EQ(call(op::kSwap, request).value().files(0).swapped_bytes(), 0);
}

TEST_F(FileOperationsTest, GivesCapabilitiesToMountsButNotToUsers) {
  const InodeId inode = create_file();
  write_range(inode, 0, 10);
  pb::GetLayoutRequest request;
  request.set_inode(inode);

  const pb::Fragment fragment = call(op::kGetLayout, request).value().segments(0).fragments(0);
  EXPECT_TRUE(CapabilityKeyring(shards.get_cluster().get_map())
                  .check_capability(fragment.capability(), fragment.allocation(),
                                    CapabilityRight::kRead, shards.get_wall_time_ns()));
  const auto owner_reply = shards.call(op::kGetLayout, kShard, request, {.user = 1000});
  EXPECT_EQ(owner_reply.value().segments(0).fragments(0).capability(), "");
  EXPECT_EQ(owner_reply.value().segments(0).fragments(0).checksum(), 0);
  EXPECT_EQ(shards.call(op::kGetLayout, kShard, request, {.user = 1001}).error().code,
            ErrorCode::kPermissionDenied);
}

TEST_F(FileOperationsTest, ResizesAMillionExtentsAtOnceAndDeletesThemInBoundedSteps) {
  constexpr uint64_t kExtentCount = 1'000'000;
  const InodeId inode = create_file();
  const SegmentId id = write_fragmented_file(inode, kExtentCount);
  EXPECT_EQ(read_extents(inode).size(), kExtentCount);
  for (const auto& [key, value] : get_store().get_records(Family::kLayout)) {
    ASSERT_LT(value.size(), 4096);
  }
  const pb::Segment segment = reserve_segment();
  EXPECT_EQ(get_error_code(commit_extents(inode, store_bytes(segment, 2 * kExtentCount),
                                          {{0, 2 * kExtentCount, segment.id(), 0}})),
            ErrorCode::kConflict);

  EXPECT_EQ(resize_file(inode, pb::ResizeRequest::MODE_TRUNCATE, kExtentCount), 1);
  EXPECT_EQ(resize_file(inode, pb::ResizeRequest::MODE_PUNCH_HOLE, 1, kExtentCount / 2), 1);
  EXPECT_EQ(get_inode(inode).size(), kExtentCount);
  EXPECT_EQ(get_inode(inode).mapped_bytes(), kExtentCount / 4);
  shards.advance_time(kTickInterval);  // For the trim.
  EXPECT_EQ(find_segment(get_store(), id)->live_bytes(), kExtentCount / 4);

  delete_file(inode);
  EXPECT_GT(find_segment(get_store(), id)->live_bytes(), kExtentCount / 5);
  shards.restart_leader(kShard);
  run_lease_period();
  EXPECT_TRUE(is_layout_empty());
}

TEST_F(FileOperationsTest, MergesPagesWhenAFragmentedFileIsOverwritten) {
  const InodeId inode = create_file();
  write_fragmented_file(inode, 5000);
  const SegmentId id = write_range(inode, 0, 10'000).id();
  EXPECT_THAT(read_extents(inode), ElementsAre(Extent{0, 10'000, id, 0}));
}

TEST(MutationTest, PublishesAWriteWhileTheOldExtentsAndInodeAreStored) {
  std::vector<Extent> replaced_extents;
  std::vector<std::pair<uint64_t, uint64_t>> sizes;
  Registry registry;
  subscribe_to_mutation<RangeReplaced>(
      registry.hooks, [&](CommandContext& context, const RangeReplaced& range) {
        scan_extents(context.store, range.inode, range.begin, range.end, [&](const Extent& extent) {
          replaced_extents.push_back(extent);
          return true;
        });
      });
  subscribe_to_mutation<InodeStored>(registry.hooks, [&](CommandContext& context,
                                                         const InodeStored& stored) {
    if (stored.change != InodeChange::kData) return;
    sizes.emplace_back(find_inode(context.store, stored.inode.id())->size(), stored.inode.size());
  });
  LayoutCluster cluster(std::move(registry));
  const InodeId inode = cluster.create_file(kMirror);
  const SegmentId first_segment = cluster.write_range(inode, 0, 100).id();
  cluster.write_range(inode, 60, 100);

  EXPECT_THAT(replaced_extents, ElementsAre(Extent{60, 40, first_segment, 60}));
  EXPECT_THAT(sizes, ElementsAre(testing::Pair(0, 100), testing::Pair(100, 160)));
}

TEST(StagingHookTest, ReportsTheFinalRangeOfStagedBytes) {
  std::vector<std::pair<uint64_t, uint64_t>> ranges;
  Registry registry;
  registry.hooks.on_bytes_staged.emplace_back(
      [&](CommandContext&, const pb::Inode&, uint64_t offset, uint64_t length) {
        ranges.emplace_back(offset, length);
      });
  LayoutCluster cluster(std::move(registry));
  const InodeId inode = cluster.create_file(kArchive);
  cluster.write_range(inode, 0, 100);
  const pb::Segment segment = cluster.reserve_segment(kArchive, true);
  ASSERT_TRUE(cluster.commit_extents(inode, cluster.store_bytes(segment, 7),
                                     {{0, 7, segment.id(), 0}}, true));

  EXPECT_EQ(segment.fragments_size(), 5);
  EXPECT_THAT(ranges, ElementsAre(std::pair<uint64_t, uint64_t>(100, 7)));
}

}  // namespace
}  // namespace exnode::meta
