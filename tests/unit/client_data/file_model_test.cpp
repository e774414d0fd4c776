#include "file_fixture.h"

namespace exnode::client {
namespace {

/// Compares random operations and faults with a byte array. The parameter is the seed.
class FileModelTest : public FileTest, public testing::WithParamInterface<uint64_t> {
 protected:
  uint64_t draw_length() { return 1 + random() % (uint64_t{1} << (random() % 19)); }
  uint64_t draw_offset() { return random() % (expected.size() + 20'000); }

  void write_bytes(uint64_t offset) {
    const std::string bytes = generate_bytes(draw_length(), random());
    ASSERT_TRUE(handle->write(offset, bytes, {}));
    expected.resize(std::max(expected.size(), offset + bytes.size()));
    expected.replace(offset, bytes.size(), bytes);
    next_offset = offset + bytes.size();
  }

  void append_bytes() {
    const std::string bytes = generate_bytes(draw_length(), random());
    ASSERT_TRUE(handle->append(bytes, {}));
    expected += bytes;
  }

  void resize_file() {
    pb::ResizeRequest request;
    request.set_inode(inode.id());
    request.set_offset(draw_offset());
    if (random() % 2 == 0) {
      expected.resize(request.offset());
    } else {
      request.set_mode(pb::ResizeRequest::MODE_PUNCH_HOLE);
      request.set_length(draw_length());
      const uint64_t end = std::min(expected.size(), request.offset() + request.length());
      std::fill(expected.begin() + std::min(request.offset(), end), expected.begin() + end, 0);
    }
    ASSERT_EQ(client->resize(request, {}).value().size(), expected.size());
  }

  void check_sequential_reads() {
    const uint64_t length = draw_length();
    uint64_t offset = random() % 2 == 0 ? read_offset : draw_offset();
    for (int index = 0; index < 3; ++index, offset += length) {
      ASSERT_TRUE(read_range(*handle, offset, length) ==
                  expected.substr(std::min(offset, expected.size()), length));
    }
    read_offset = offset;
  }

  void inject_fault() {
    switch (random() % 4) {
      case 0:
        return cluster.set_policy(inode.id(), random() % 2 == 0 ? kMirrorPolicy : kCodedPolicy);
      case 1:
        return close_reservations();
      case 2:
        return cluster.relocate_segments();
      default:
        return fail_append(1 + random() % kTestDepotCount, 1 + random() % 3);
    }
  }

  void run_step() {
    const uint64_t choice = random() % 100;
    if (choice < 25) return write_bytes(draw_offset());
    if (choice < 40) return write_bytes(next_offset);
    if (choice < 50) return append_bytes();
    if (choice < 78) return check_sequential_reads();
    if (choice < 83) return resize_file();
    if (choice < 89) return inject_fault();
    if (choice < 93) {
      handle = nullptr;
      handle = client->open(cluster.get_inode(inode.id(), {}).value()).value();
      return;
    }
    ASSERT_TRUE(handle->flush({}));
    ASSERT_TRUE(read_saved(inode) == expected);
  }

  std::mt19937_64 random{GetParam()};
  pb::Inode inode = cluster.create_file(kCodedPolicy);
  std::shared_ptr<FileHandle> handle = client->open(inode).value();
  std::string expected;
  uint64_t next_offset = 0;
  uint64_t read_offset = 0;
};

TEST_P(FileModelTest, MatchesByteArray) {
  for (int step = 0; step < 1000; ++step) {
    SCOPED_TRACE(step);
    ASSERT_NO_FATAL_FAILURE(run_step());
    ASSERT_EQ(get_visible_size(inode), expected.size());
  }
  ASSERT_TRUE(handle->flush({}));
  EXPECT_TRUE(read_saved(inode) == expected);
}

INSTANTIATE_TEST_SUITE_P(Seeds, FileModelTest, testing::Range<uint64_t>(1, 9));

}  // namespace
}  // namespace exnode::client
