#include <unistd.h>

#include <thread>

#include "client/file/lost_writes.h"
#include "file_fixture.h"

namespace exnode::client {
namespace {

/// A file with ten saved bytes, whose further writes are lost until restore_policy.
class LostWriteTest : public FileTest {
 protected:
  LostWriteTest() {
    client = create_client(/*write_timeout=*/1ms);
    const auto handle = other_client->open(inode).value();
    EXPECT_TRUE(handle->write(0, "0123456789", {}) && handle->flush({}));
    cluster.set_policy(inode.id(), kUnplaceablePolicy);
  }

  std::shared_ptr<FileHandle> open_file() {
    return client->open(cluster.get_record(inode.id())).value();
  }
  /// Waits for the loss without reporting it.
  void lose_writes() {
    std::ignore = client->flush_inode(inode.id(), {});
    ASSERT_FALSE(client->has_dirty_bytes(inode.id()));
  }
  void restore_policy() { cluster.set_policy(inode.id(), kMirrorPolicy); }
  void truncate_file(uint64_t size) {
    pb::ResizeRequest request;
    request.set_inode(inode.id());
    request.set_offset(size);
    ASSERT_TRUE(client->resize(request, {}));
  }

  const pb::Inode inode = cluster.create_file(kMirrorPolicy);
};

TEST_F(LostWriteTest, NewHandleReportsTheLossOnceAfterTheLastHandleHasGone) {
  ASSERT_TRUE(open_file()->write(0, "lost", {}));
  lose_writes();
  restore_policy();
  std::this_thread::sleep_for(500ms);  // Maintenance destroys the idle FileWriter.

  const auto handle = open_file();
  EXPECT_EQ(read_range(*handle, 0, 20), "0123456789");
  ASSERT_TRUE(handle->write(8, "new", {}));
  EXPECT_TRUE(handle->flush({}, {FlushCause::kImplicit}));
  EXPECT_EQ(get_errno(handle->flush({}).error()), EIO);
  EXPECT_TRUE(handle->flush({}));
  EXPECT_EQ(read_saved(inode), "01234567new");
}

TEST_F(LostWriteTest, SyncCountsAsAReportAndCloseOnlyForLaterCloses) {
  using enum FlushCause;
  for (const FlushCause cause : {kSync, kWrite, kClose, kImplicit}) {
    const auto handle = open_file();
    ASSERT_TRUE(handle->write(0, "lost", {}));
    EXPECT_FALSE(handle->flush({}, {cause}));
    EXPECT_EQ(open_file()->flush({}, {kClose}).has_value(), cause == kSync || cause == kClose);
    EXPECT_EQ(open_file()->flush({}).has_value(), cause == kSync);
    EXPECT_TRUE(open_file()->flush({}));
  }
}

TEST_F(LostWriteTest, FlushOfAllFilesReportsALossOnceAndLeavesTheFileItsOwnReport) {
  ASSERT_TRUE(open_file()->write(0, "lost", {}));
  EXPECT_FALSE(client->flush_all({}, {.is_result_ignored = [] { return true; }}));
  EXPECT_FALSE(client->flush_all({}, {}));
  EXPECT_TRUE(client->flush_all({}, {}));
  EXPECT_FALSE(open_file()->flush({}));
}

TEST_F(LostWriteTest, CloseWhoseResultIsIgnoredIsNoReport) {
  const auto handle = open_file();
  ASSERT_TRUE(handle->write(0, "lost", {}));
  EXPECT_FALSE(handle->flush({}, {FlushCause::kClose, [] { return true; }}));
  EXPECT_FALSE(open_file()->flush({}, {FlushCause::kClose}));
  EXPECT_FALSE(open_file()->flush({}));
}

TEST_F(LostWriteTest, CloseOfADuplicateDoesNotHideTheLossFromSync) {
  ASSERT_TRUE(open_file()->write(0, "lost", {}));
  lose_writes();
  const auto handle = open_file();
  EXPECT_FALSE(handle->flush({}, {FlushCause::kClose}));
  EXPECT_FALSE(handle->flush({}));
  EXPECT_TRUE(handle->flush({}, {FlushCause::kClose}));
}

TEST_F(LostWriteTest, OnlyTruncationToZeroSupersedesTheLoss) {
  for (const uint64_t size : {1, 0}) {
    ASSERT_TRUE(open_file()->write(0, "lost", {}));
    truncate_file(size);
    EXPECT_EQ(open_file()->flush({}).has_value(), size == 0);
  }
}

TEST_F(LostWriteTest, ReadsOfTheLostRangeFailOnEveryHandleThatWasOpen) {
  const auto writer = open_file();
  const auto reader = open_file();
  ASSERT_TRUE(writer->write(4, "ab", {}));
  lose_writes();
  for (const auto& handle : {writer, reader, reader}) {
    EXPECT_FALSE(handle->read(5, 1, {}));
    EXPECT_FALSE(handle->seek(0, SEEK_HOLE, {}));
    EXPECT_EQ(read_range(*handle, 0, 4), "0123");
    EXPECT_EQ(read_range(*handle, 6, 20), "6789");
  }
  EXPECT_TRUE(open_file()->was_opened_after_loss());
  EXPECT_EQ(read_range(*open_file(), 0, 20), "0123456789");
}

TEST_F(LostWriteTest, SavedBytesBetweenLostWritesStayReadable) {
  const auto reader = open_file();
  const auto writer = open_file();
  ASSERT_TRUE(writer->write(20, "z", {}) && writer->write(1, "a", {}) && writer->write(6, "b", {}));
  lose_writes();
  EXPECT_EQ(read_range(*reader, 2, 4), "2345");
  EXPECT_EQ(read_range(*reader, 7, 3), "789");
  for (const uint64_t offset : {1, 6, 10, 20}) EXPECT_FALSE(reader->read(offset, 1, {})) << offset;
}

TEST(LossHistoryTest, MergedLossesKeepTheirGaps) {
  LossHistory history;
  for (uint64_t offset = 0; offset < 400; offset += 2) {
    history.add_loss({.cause = {ErrorCode::kIo, "lost"}, .ranges = {{offset, offset + 1}}});
  }
  for (uint64_t offset = 0; offset < 400; ++offset) {
    EXPECT_EQ(history.check_range(0, {offset, offset + 1}, true).has_value(), offset % 2 == 1);
  }
}

TEST_F(LostWriteTest, HoleBeforeALostWriteDoesNotBecomeTheEndOfTheFile) {
  const auto reader = open_file();
  ASSERT_TRUE(open_file()->write(100, "lost", {}));
  lose_writes();
  EXPECT_FALSE(reader->read(50, 1, {}));
}

TEST_F(LostWriteTest, LostAppendFailsReadsBeyondItsSizeOnlyForWriters) {
  const auto writer = open_file();
  const auto reader = open_file();
  ASSERT_TRUE(writer->append("lost", {}));
  EXPECT_FALSE(reader->read(13, 1, {}));
  EXPECT_EQ(read_range(*reader, 0, 10), "0123456789");
  EXPECT_EQ(read_range(*reader, 14, 1), "");
  EXPECT_FALSE(writer->read(14, 1, {}));
}

TEST_F(LostWriteTest, LostRangeIncludesTheAppendsThatFollow) {
  const auto writer = open_file();
  const auto reader = open_file();
  ASSERT_TRUE(writer->write(100, "lost", {}) && writer->append("too", {}));
  lose_writes();
  EXPECT_EQ(get_visible_size(inode), 107);
  EXPECT_FALSE(reader->read(106, 1, {}));
}

TEST_F(LostWriteTest, HandleThatHasFailedKeepsTheNextLossPending) {
  const auto reader = open_file();
  for (const uint64_t offset : {30, 20}) {
    ASSERT_TRUE(open_file()->write(offset, "x", {}));
    lose_writes();
    EXPECT_EQ(get_visible_size(inode), offset + 1);
    EXPECT_FALSE(reader->check_range({10, 11}));
    EXPECT_EQ(get_visible_size(inode), 10);
  }
}

TEST_F(LostWriteTest, KernelGetsNoOlderSizeUntilEachOpenHandleHasFailed) {
  const auto writer = open_file();
  const auto reader = open_file();
  ASSERT_TRUE(writer->write(8, "lost", {}));
  ASSERT_FALSE(writer->flush({}));
  EXPECT_FALSE(reader->read(0, 4096, {}, {.fills_pages = true}));
  EXPECT_FALSE(reader->mark_loss_reported({0, 4096}));
  EXPECT_EQ(get_visible_size(inode), 12);

  ASSERT_FALSE(reader->read(0, 20, {}));

  EXPECT_EQ(get_visible_size(inode), 10);
  EXPECT_FALSE(open_file()->mark_loss_reported({0, 4096}));
}

TEST_F(LostWriteTest, NewHandleGetsSavedPagesAndSizeWhileTheLossIsPending) {
  const auto writer = open_file();
  ASSERT_TRUE(writer->write(8, "lost", {}));
  lose_writes();
  const auto reader = open_file();
  EXPECT_FALSE(reader->mark_loss_reported({0, 8}));
  pb::Inode record = cluster.get_record(inode.id());
  EXPECT_EQ(client->overlay_attributes(record), 10);
  EXPECT_EQ(record.size(), 12);

  const auto pages = reader->read(0, 4096, {}, {.fills_pages = true});

  EXPECT_EQ(get_total_size(pages.value()), 10);
  EXPECT_TRUE(reader->mark_loss_reported({0, 4096}));
  EXPECT_EQ(get_visible_size(inode), 10);
  EXPECT_FALSE(writer->read(8, 1, {}));
}

TEST_F(LostWriteTest, LossUnderAnEvictedSessionStaysPendingBesideNewHandles) {
  const auto writer = open_file();
  ASSERT_TRUE(writer->append("lost", {}));
  cluster.evict_session();
  lose_writes();
  const auto reader = open_file();
  EXPECT_TRUE(reader->was_opened_after_loss());
  EXPECT_EQ(get_visible_size(inode), 14);
  EXPECT_TRUE(reader->mark_loss_reported({0, 4096}));
  EXPECT_EQ(get_visible_size(inode), 10);
}

TEST_F(LostWriteTest, SyncWaitsForTheWritesOfAnEvictedSessionAfterAnotherHandleHasClosed) {
  const auto writer = open_file();
  ASSERT_TRUE(writer->append("lost", {}));
  cluster.evict_session();
  open_file().reset();
  EXPECT_FALSE(open_file()->flush({}));
}

TEST_F(LostWriteTest, TruncationEndsAPendingSize) {
  const auto writer = open_file();
  ASSERT_TRUE(writer->append("lost", {}));
  truncate_file(11);
  EXPECT_EQ(get_visible_size(inode), 11);
}

TEST_F(LostWriteTest, HandleCannotExtendTheFileOverItsLostBytes) {
  const auto writer = open_file();
  ASSERT_TRUE(writer->write(10, "lost", {}));
  pb::ResizeRequest request;
  request.set_inode(inode.id());
  request.set_offset(20);
  EXPECT_FALSE(writer->resize(request, {}));
  EXPECT_EQ(read_saved(inode), "0123456789");
  request.set_offset(5);
  EXPECT_TRUE(writer->resize(request, {}));
}

TEST_F(LostWriteTest, WriteThatWaitsForMemoryDuringALossFails) {
  client = create_client(/*write_timeout=*/300ms, /*dirty_limit_bytes=*/kMiB);
  const auto writer = open_file();
  ASSERT_TRUE(writer->write(10, std::string(2 * kMiB, 'x'), {}));
  EXPECT_FALSE(writer->write(10 + 2 * kMiB, "next", {}));
}

TEST_F(LostWriteTest, FirstLossIsRememberedAfterManyOthers) {
  const auto reader = open_file();
  for (int index = 0; index < 100; ++index) {
    ASSERT_TRUE(open_file()->write(index == 0 ? 2 : 7, "x", {}));
    lose_writes();
  }
  EXPECT_FALSE(reader->read(2, 1, {}));
  EXPECT_EQ(read_range(*reader, 0, 2), "01");
}

TEST_F(LostWriteTest, PageIsSavedThroughAHandleThatHasFailed) {
  const auto handle = open_file();
  ASSERT_TRUE(handle->write(0, "lost", {}));
  ASSERT_FALSE(handle->flush({}));
  restore_policy();
  ASSERT_TRUE(handle->write_mapped(0, "page", {}, {}));
  EXPECT_TRUE(open_file()->flush({}));
  EXPECT_EQ(read_saved(inode), "page456789");
}

}  // namespace
}  // namespace exnode::client
