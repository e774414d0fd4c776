#include <gmock/gmock.h>

#include "file_fixture.h"

namespace exnode::client {
namespace {

using testing::ElementsAre;
using testing::Pair;

/// A shard reports only the changes of other sessions as conflicts.
class OtherSessionClient final : public MetaClient {
 public:
  explicit OtherSessionClient(TestCluster& cluster) : cluster_(cluster) {}

  Result<std::string> call_raw(const op::Descriptor& operation, ShardId shard, std::string body,
                               const CallOptions& options) override {
    return cluster_.run_in_other_session(
        [&] { return cluster_.call_raw(operation, shard, std::move(body), options); });
  }
  void call_raw_async(const op::Descriptor& operation, ShardId shard, std::string body,
                      const CallOptions& options, RawCallback callback) override {
    cluster_.run_in_other_session([&] {
      cluster_.call_raw_async(operation, shard, std::move(body), options, std::move(callback));
    });
  }
  Result<SessionId> get_session(ShardId shard, const CallOptions& options) override {
    return cluster_.run_in_other_session([&] { return cluster_.get_session(shard, options); });
  }
  std::shared_ptr<const ClusterView> get_cluster() const override { return cluster_.get_cluster(); }
  Result<std::shared_ptr<const ClusterView>> refresh_cluster(Duration) override {
    return get_cluster();
  }
  Duration get_remaining(const Lease&) const override { return {}; }
  void set_lease_listener(LeaseListener*) override {}
  void set_signal_handler(std::function<void(ShardId, op::Signal)>) override {}

 private:
  TestCluster& cluster_;
};

/// A file of 100 bytes, whose page `client` has filled.
class PageWriteTest : public FileTest {
 protected:
  void SetUp() override {
    write_remotely(0, page);
    base = {Buffer::copy_from(page), cluster.get_record(inode.id()).data_version()};
    handle = client->open(cluster.get_record(inode.id())).value();
  }
  void write_remotely(uint64_t offset, std::string_view bytes) {
    const auto writer = remote_client->open(inode).value();
    ASSERT_TRUE(writer->write(offset, bytes, {}) && writer->flush({}));
  }
  void resize_remotely(pb::ResizeRequest::Mode mode, uint64_t offset, uint64_t length = 0) {
    pb::ResizeRequest request;
    request.set_inode(inode.id());
    request.set_mode(mode);
    request.set_offset(offset);
    request.set_length(length);
    ASSERT_TRUE(remote_client->resize(request, {}));
  }
  /// Saves the file, and returns the ranges that `client` has written.
  std::vector<std::pair<uint64_t, uint64_t>> save_ranges() {
    const SegmentId remote_segment = cluster.list_extents(inode.id()).at(0).segment;
    EXPECT_TRUE(handle->flush({}));
    std::vector<std::pair<uint64_t, uint64_t>> ranges;
    for (const Extent& extent : cluster.list_extents(inode.id())) {
      if (extent.segment != remote_segment) ranges.emplace_back(extent.offset, extent.get_end());
    }
    return ranges;
  }

  OtherSessionClient remote_meta{cluster};
  std::unique_ptr<FileIo> remote_client =
      create_file_io(remote_meta, cluster, {}, cluster.get_runtime(), cluster.get_credentials());
  const pb::Inode inode = cluster.create_file(kMirrorPolicy);
  std::string page = std::string(100, 'o');
  PageBase base;
  std::shared_ptr<FileHandle> handle;
};

TEST_F(PageWriteTest, OmitsAnUnchangedPage) {
  ASSERT_TRUE(handle->write_mapped(0, page, {}, base));
  EXPECT_THAT(save_ranges(), ElementsAre());
}

TEST_F(PageWriteTest, WritesACurrentPageWholeUpToTheEndOfTheFile) {
  page[10] = page[20] = 'n';
  ASSERT_TRUE(handle->write_mapped(0, page + "padding", {}, base));
  EXPECT_THAT(save_ranges(), ElementsAre(Pair(0, 100)));
}

TEST_F(PageWriteTest, WritesOnlyTheStoresOfAnOutdatedPage) {
  page[10] = page[11] = page[13] = page[99] = 'n';
  ASSERT_TRUE(handle->write_mapped(0, page, {}, {base.bytes}));
  EXPECT_THAT(save_ranges(), ElementsAre(Pair(10, 12), Pair(13, 14), Pair(99, 100)));
}

TEST_F(PageWriteTest, WritesOnlyTheStoresAfterAConflict) {
  page[10] = page[60] = 'n';
  ASSERT_TRUE(handle->write_mapped(0, page, {}, base));
  resize_remotely(pb::ResizeRequest::MODE_PUNCH_HOLE, 30, 5);
  EXPECT_EQ(read_range(*handle, 0, 200), page.replace(30, 5, 5, '\0'));
  ASSERT_TRUE(handle->flush({}));
  EXPECT_EQ(read_saved(inode), page);
}

TEST_F(PageWriteTest, WritesOnlyTheStoresBeforeAnUnknownTruncation) {
  resize_remotely(pb::ResizeRequest::MODE_TRUNCATE, 15);
  ASSERT_TRUE(handle->write_mapped(0, page.replace(10, 20, 20, 'n'), {}, base));
  EXPECT_THAT(save_ranges(), ElementsAre(Pair(10, 15)));
}

TEST_F(PageWriteTest, LaterWriteReplacesStoresEvenWithTheOldValue) {
  ASSERT_TRUE(handle->write_mapped(0, page.replace(10, 3, "sss"), {}, base));
  write_remotely(10, "wo");
  ASSERT_TRUE(handle->flush({}));
  EXPECT_EQ(read_saved(inode), page.replace(10, 3, "wos"));
}

TEST_F(PageWriteTest, LaterWriteReplacesStoresOfAnOutdatedPage) {
  ASSERT_TRUE(handle->write_mapped(0, page.replace(10, 2, "ss"), {}, {base.bytes}));
  write_remotely(10, "w");
  EXPECT_EQ(read_range(*handle, 10, 2), "ws");
}

TEST_F(PageWriteTest, LaterPageReplacesOnlyTheBytesThatItChanges) {
  ASSERT_TRUE(handle->write_mapped(0, std::string(page).replace(10, 2, "ss"), {}, base));
  const auto writer = remote_client->open(cluster.get_record(inode.id())).value();
  ASSERT_TRUE(writer->write_mapped(0, page.replace(11, 2, "ww"), {}, base) && writer->flush({}));
  ASSERT_TRUE(handle->flush({}));
  EXPECT_EQ(read_saved(inode), page.replace(10, 3, "sww"));
}

TEST_F(PageWriteTest, LaterPageKeepsTheBytesOfAReadIntoTheMapping) {
  ASSERT_TRUE(handle->write_mapped(10, "rr", {}, {}));
  const auto writer = remote_client->open(cluster.get_record(inode.id())).value();
  ASSERT_TRUE(writer->write_mapped(0, page.replace(50, 1, "w"), {}, base) && writer->flush({}));
  ASSERT_TRUE(handle->flush({}));
  EXPECT_EQ(read_saved(inode), page.replace(10, 2, "rr"));
}

TEST_F(PageWriteTest, OrdersTwoWritesOfAPageAroundAChange) {
  ASSERT_TRUE(handle->write_mapped(0, page.replace(10, 1, "1"), {}, {base.bytes}));
  write_remotely(10, "ww");
  base = {.bytes = Buffer::copy_from(page),
          .order = {cluster.get_record(inode.id()).data_version()}};
  ASSERT_TRUE(handle->write_mapped(0, page.replace(11, 1, "2"), {}, base) && handle->flush({}));
  EXPECT_EQ(read_saved(inode), page.replace(10, 2, "w2"));
}

TEST_F(PageWriteTest, ReportsReplacedStoresOfUnknownOrder) {
  base.order.evidence = StoreOrder::Evidence::kNone;
  ASSERT_TRUE(handle->write_mapped(0, page.replace(10, 2, "ss"), {}, base));
  write_remotely(10, "w");
  EXPECT_FALSE(handle->flush({}));
  EXPECT_EQ(read_saved(inode), page.replace(10, 2, "ws"));
}

}  // namespace
}  // namespace exnode::client
