#include <gmock/gmock.h>

#include "file_fixture.h"

namespace exnode::client {
namespace {

using testing::ElementsAre;
using testing::Pair;

/// A file of 100 bytes, whose page `client` has filled.
class PageWriteTest : public FileTest {
 protected:
  void SetUp() override {
    write_remotely(0, page);
    base = {Buffer::copy_from(page), cluster.get_record(inode.id()).data_version()};
    handle = client->open(cluster.get_record(inode.id())).value();
  }
  void write_remotely(uint64_t offset, std::string_view bytes) {
    const auto writer = other_client->open(inode).value();
    ASSERT_TRUE(writer->write(offset, bytes, {}) && writer->flush({}));
  }
  void resize_remotely(pb::ResizeRequest::Mode mode, uint64_t offset, uint64_t length = 0) {
    pb::ResizeRequest request;
    request.set_inode(inode.id());
    request.set_mode(mode);
    request.set_offset(offset);
    request.set_length(length);
    ASSERT_TRUE(other_client->resize(request, {}));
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

}  // namespace
}  // namespace exnode::client
