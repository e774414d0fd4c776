#include "depot/append_executor.h"

#include "unit/depot/store_fixture.h"

namespace exnode::depot {
namespace {

class AppendExecutorTest : public StoreFixture {
 protected:
  AppendExecutorTest() {
    options_.pacing.is_seeking = true;
    restart_depot();
  }

  void restart_depot() {
    executor_.reset();
    reopen_store();
    store_->enable_bound_checksums();
    executor_.emplace(*store_, /*is_throttled=*/false);
  }

  /// The payload is aligned in memory, as a received one is.
  Append& queue_append(AllocationId id, size_t offset, size_t size, bool is_sync = false) {
    Append append{.payload = Buffer::copy_from(contents_.get_view().substr(offset, size))};
    append.request.set_allocation(id);
    append.request.set_priority(pb::PRIORITY_MIGRATION);
    append.request.set_offset(offset);
    append.request.set_sync(is_sync);
    for (const uint32_t checksum : get_append_checksums(contents_, offset, size)) {
      append.request.add_checksums(checksum);
    }
    append.complete = [this](TimePoint /*transfer_end*/, const Status& status) {
      ++(status ? success_count_ : failure_count_);
    };
    return *queue_.emplace_back(executor_->add_append(std::move(append)));
  }

  void execute_next_append() {
    executor_->execute_append(queue_.front(), {});
    queue_.pop_front();
    store_->flush();
  }

  void execute_all_appends() {
    while (!queue_.empty()) execute_next_append();
  }

  std::optional<AppendExecutor> executor_;
  std::deque<std::shared_ptr<Append>> queue_;
  int success_count_ = 0;
  int failure_count_ = 0;
};

TEST_F(AppendExecutorTest, MergesAnAllocationsAppendsAndDefersItsSyncWhileOthersAreQueued) {
  queue_append(1, 0, 3 * kMiB);
  queue_append(2, 0, kMiB, /*is_sync=*/true);
  queue_append(1, 3 * kMiB, 2 * kMiB);
  queue_append(1, 5 * kMiB, 77, /*is_sync=*/true);
  execute_next_append();
  EXPECT_EQ(store_->find_allocation(1)->length, 5 * kMiB + 77);
  EXPECT_EQ(success_count_, 2);
  execute_next_append();
  EXPECT_EQ(success_count_, 4);
  execute_all_appends();
  EXPECT_EQ(success_count_, 4);
  restart_depot();
  expect_contents(1, 5 * kMiB + 77);
  expect_contents(2, kMiB);
  EXPECT_EQ(file_size(get_file_path(1)), get_stored_size(5 * kMiB + 77));
  store_->detect_tail(1);
  EXPECT_TRUE(store_->take_changed_allocations().empty());
}

TEST_F(AppendExecutorTest, AWrongChecksumFailsTheMergedAppendsButNoDeferredSync) {
  queue_append(1, 0, kMiB, /*is_sync=*/true);
  queue_append(2, 0, kMiB);
  queue_append(2, kMiB, kMiB, /*is_sync=*/true).request.set_checksums(3, 0);
  execute_all_appends();
  EXPECT_EQ(success_count_, 1);
  EXPECT_EQ(failure_count_, 2);
  EXPECT_FALSE(store_->find_allocation(2));
  expect_contents(1, kMiB);
}

TEST_F(AppendExecutorTest, StoresAnyInterleavingOfAppendsAndSyncs) {
  std::mt19937 random(1);
  std::array<size_t, 6> lengths{};
  int append_count = 0;
  for (; append_count < 120; ++append_count) {
    const AllocationId id = random() % lengths.size();
    size_t size = std::min<size_t>(random() % (size_t{1} << (14 + random() % 9)),
                                   contents_.size() - lengths[id]);
    // Most appends end at the end of a block, as only those are merged.
    if (random() % 4 != 0) size -= std::min(size, (lengths[id] + size) % kBlockSize);
    queue_append(id, lengths[id], size, /*is_sync=*/random() % 5 == 0);
    lengths[id] += size;
    if (random() % 2 == 0) execute_next_append();
  }
  for (AllocationId id = 0; id < lengths.size(); ++id, ++append_count) {
    queue_append(id, lengths[id], 0, /*is_sync=*/true);
  }
  execute_all_appends();
  EXPECT_EQ(success_count_, append_count);
  for (AllocationId id = 0; id < lengths.size(); ++id) expect_contents(id, lengths[id]);
  restart_depot();
  for (AllocationId id = 0; id < lengths.size(); ++id) expect_contents(id, lengths[id]);
}

TEST_F(AppendExecutorTest, TheScrubFindsADamagedChecksumThatIsCached) {
  queue_append(1, 0, kMiB, /*is_sync=*/true);
  execute_all_appends();
  overwrite_file(get_file_path(1), 0, "corrupt");
  EXPECT_TRUE(store_->read(1, 0, kMiB));
  EXPECT_EQ(store_->read(1, 0, kMiB, ReadMode::kScrub).error().code, ErrorCode::kCorrupt);
}

TEST(ChecksumCacheTest, EvictsTheLeastRecentlyUsedBlock) {
  ChecksumCache cache(2);
  std::array<uint32_t, 1> checksums{7};
  cache.add_block(1, 0, checksums);
  cache.add_block(1, kChecksumGroupSize, checksums);
  EXPECT_TRUE(cache.update_block(1, kBlockSize, std::array<uint32_t, 1>{8}));
  cache.add_block(2, 0, checksums);
  EXPECT_FALSE(cache.read_checksums(1, kChecksumGroupSize, checksums));
  EXPECT_TRUE(cache.read_checksums(1, kBlockSize, checksums));
  EXPECT_EQ(checksums[0], 8);
}

}  // namespace
}  // namespace exnode::depot
