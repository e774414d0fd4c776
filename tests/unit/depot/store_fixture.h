#pragma once

#include <fcntl.h>
#include <gtest/gtest.h>

#include <random>

#include "depot/disk_store.h"
#include "support/temporary_directory.h"

namespace exnode::depot {

inline Buffer generate_bytes(size_t size, uint32_t seed) {
  const Buffer bytes = Buffer::allocate(size);
  std::ranges::generate(bytes.get_span(), std::mt19937(seed));
  return bytes;
}

/// Returns AppendRequest.checksums for appending `size` bytes at `offset` of `contents`.
inline std::vector<uint32_t> get_append_checksums(const Buffer& contents, size_t offset,
                                                  size_t size) {
  FragmentChecksummer checksummer;
  checksummer.add_bytes(
      contents.get_view().substr(round_down_to_block(offset), offset % kBlockSize));
  checksummer.take_block_checksums();
  checksummer.add_bytes(contents.get_view().substr(offset, size));
  return checksummer.take_block_checksums();
}

class StoreFixture : public testing::Test {
 protected:
  StoreFixture() { reopen_store(); }

  /// Like a restart after SIGKILL: the old store writes no checkpoint.
  void reopen_store() {
    store_.reset();
    auto store = DiskStore::open(get_directory(), options_);
    CHECK(store);
    store_ = std::move(*store);
  }

  std::filesystem::path get_directory() const { return directory_.get_path(); }
  std::filesystem::path get_file_path(AllocationId id) const {
    return AllocationDirectory(get_directory() / "allocations", *DeviceScheduler::open({}).value())
        .get_path(id);
  }

  /// Every allocation holds a prefix of `contents_`.
  Status append(AllocationId id, size_t offset, size_t size,
                CacheMode mode = CacheMode::kBuffered) {
    return store_->append(id, offset, contents_.get_slice(offset, size),
                          get_append_checksums(contents_, offset, size), mode);
  }

  Status sync(AllocationId id) {
    std::optional<Status> result;
    store_->sync(id, [&](Status status) { result = std::move(status); });
    store_->flush();
    return result.value();
  }

  Status append_and_sync(AllocationId id, size_t offset, size_t size) {
    TRY(append(id, offset, size));
    return sync(id);
  }

  void expect_contents(AllocationId id, size_t length) {
    EXPECT_EQ(store_->find_allocation(id), (AllocationInfo{id, length, false}));
    const auto range = store_->read(id, 0, length);
    ASSERT_TRUE(range) << range.error().message;
    EXPECT_TRUE(range->bytes.get_view() == contents_.get_view().substr(0, length));
    EXPECT_EQ(range->checksums, get_append_checksums(contents_, 0, length));
    const auto background_range = store_->read(id, 0, length, ReadMode::kScrub);
    ASSERT_TRUE(background_range) << background_range.error().message;
    EXPECT_TRUE(background_range->bytes.get_view() == range->bytes.get_view());
  }

  static void overwrite_file(const std::filesystem::path& path, uint64_t offset,
                             std::string_view bytes) {
    CHECK(write_at(open_file(path, O_WRONLY).value().get(), bytes, offset));
  }

  static inline const Buffer contents_ = generate_bytes(10 * kMiB, 1);
  TemporaryDirectory directory_;
  StoreOptions options_;
  std::unique_ptr<DiskStore> store_;
};

}  // namespace exnode::depot
