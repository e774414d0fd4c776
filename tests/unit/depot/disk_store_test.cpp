#include <gmock/gmock.h>

#include <map>

#include "common/data_directory.h"
#include "depot/identity.h"
#include "depot/scrubber.h"
#include "support/device_reads.h"
#include "unit/depot/store_fixture.h"

namespace exnode::depot {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;
using DiskStoreTest = StoreFixture;

TEST_F(DiskStoreTest, PacedAppendsMixWithBufferedOnesAndAreReleased) {
  options_.pacing.fixed_window = 128 * kKiB;
  reopen_store();
  size_t length = 0;
  for (const size_t size : {kMiB + 100, kBlockSize - 100, 3 * kMiB + 7}) {
    ASSERT_TRUE(append(1, length, size, CacheMode::kBackground));
    length += size;
    expect_contents(1, length);
  }
  ASSERT_TRUE(sync(1));
  reopen_store();
  expect_contents(1, length);
  ASSERT_TRUE(store_->release_allocations(std::vector<AllocationId>{1}));
  EXPECT_FALSE(exists(get_file_path(1)));
}

TEST_F(DiskStoreTest, AppendsAcrossBlockAndGroupBoundaries) {
  size_t length = 0;
  for (const size_t size : {1UL, 4095UL, 0UL, 4 * kMiB + 10, 4086UL, 5 * kMiB, 77UL}) {
    ASSERT_TRUE(append(1, length, size, CacheMode::kStream));
    length += size;
    expect_contents(1, length);
  }
  const BlockRange range = store_->read(1, 4 * kMiB - 1, 2).value();
  EXPECT_EQ(range.bytes.get_view(), contents_.get_view().substr(4 * kMiB - 4096, 8192));
  EXPECT_EQ(store_->read(1, length, 1).error().code, ErrorCode::kNotFound);
  EXPECT_EQ(store_->read(1, UINT64_MAX, 2).error().code, ErrorCode::kNotFound);
}

TEST_F(DiskStoreTest, CachedReadNeverReturnsUnverifiedBytes) {
  ASSERT_TRUE(append(1, 0, 3 * kMiB, CacheMode::kStream));
  ASSERT_TRUE(append(1, 3 * kMiB, 100, CacheMode::kStream));
  overwrite_file(get_file_path(1), kBlockSize, "corrupt");
  EXPECT_FALSE(store_->read_cached(1, 0, 1));
  EXPECT_FALSE(store_->read_cached(1, 3 * kMiB, 101));
  // Not every file system supports reads that do not block.
  const auto cached = store_->read_cached(1, 3 * kMiB, 100);
  const BlockRange range = cached ? *cached : store_->read(1, 3 * kMiB, 100).value();
  EXPECT_EQ(range.bytes.get_view(), contents_.get_view().substr(3 * kMiB, 100));
}

TEST_F(DiskStoreTest, RejectsWrongOffsetsAndChecksums) {
  EXPECT_EQ(append(1, 5, 5).error().code, ErrorCode::kConflict);
  EXPECT_FALSE(store_->find_allocation(1));
  ASSERT_TRUE(append(1, 0, 10));
  EXPECT_EQ(append(1, 0, 10).error().code, ErrorCode::kConflict);
  const std::vector<uint32_t> wrong_checksums{1};
  EXPECT_EQ(store_->append(1, 10, contents_.get_slice(10, 5), wrong_checksums, {}).error().code,
            ErrorCode::kCorrupt);
  expect_contents(1, 10);
}

TEST_F(DiskStoreTest, ReplayDoesNotRecreateAReleasedAllocationWithoutItsLargeAppends) {
  for (const AllocationId id : {1, 2}) {
    ASSERT_TRUE(append_and_sync(id, 0, 5000));
    ASSERT_TRUE(append_and_sync(id, 5000, kMiB));
    ASSERT_TRUE(append_and_sync(id, 5000 + kMiB, 5000));
  }
  ASSERT_TRUE(store_->release_allocations(std::vector<AllocationId>{1}));
  reopen_store();
  EXPECT_EQ(store_->read(1, 0, kMiB).error().code, ErrorCode::kNotFound);
  EXPECT_FALSE(exists(get_file_path(1)));
  expect_contents(2, 10000 + kMiB);
}

TEST_F(DiskStoreTest, RestoresJournaledBytesWhoseFileWasLost) {
  ASSERT_TRUE(append_and_sync(1, 0, 5000));
  ASSERT_TRUE(append_and_sync(1, 5000, 5000));
  ASSERT_TRUE(append(1, 10000, 100));
  fs::remove(get_file_path(1));
  reopen_store();
  expect_contents(1, 10000);
  EXPECT_EQ(append(1, 10100, 0).error().code, ErrorCode::kConflict);
}

TEST_F(DiskStoreTest, TornAppendLeavesAcknowledgedBytesIntact) {
  ASSERT_TRUE(append_and_sync(1, 0, 5000));
  reopen_store();
  ASSERT_TRUE(append_and_sync(1, 5000, 9000));
  // Tears the last append in the journal, the data and the checksums of the incomplete blocks.
  for (const char* name : {"journal.0", "journal.1"}) {
    overwrite_file(get_directory() / name, 4096, "torn");
  }
  overwrite_file(get_file_path(1), kBlockSize + 5000, std::string(3000, 'x'));
  overwrite_file(get_file_path(1), sizeof(uint32_t), "torntorn");
  overwrite_file(get_directory() / "index", fs::file_size(get_directory() / "index"),
                 std::string(30, 'x'));
  reopen_store();
  expect_contents(1, 5000);
  ASSERT_TRUE(append_and_sync(1, 5000, 20000));
  reopen_store();
  reopen_store();
  expect_contents(1, 25000);
}

TEST_F(DiskStoreTest, KeepsSyncedBytesThroughRandomCrashesAndCheckpoints) {
  options_.journal_file_size = 256 * kKiB;
  reopen_store();
  struct Lengths {
    size_t written = 0;
    size_t synced = 0;
  };
  std::map<AllocationId, Lengths> model;
  std::mt19937 random(1);
  for (int step = 0; step < 600; ++step) {
    const AllocationId id = random() % 6;
    Lengths& lengths = model[id];
    const size_t size = random() % (size_t{1} << random() % 19);
    ASSERT_TRUE(append(id, lengths.written, size, static_cast<CacheMode>(random() % 3)));
    lengths.written += size;
    if (random() % 3 != 0) {
      ASSERT_TRUE(sync(id));
      lengths.synced = lengths.written;
    }
    if (random() % 8 == 0) {
      ASSERT_TRUE(store_->checkpoint());
    }
    if (random() % 60 != 0) continue;
    reopen_store();
    for (auto& [model_id, expected] : model) {
      expected.written = expected.synced;
      expect_contents(model_id, expected.synced);
    }
  }
}

TEST_F(DiskStoreTest, DirectorySyncCoversOnlyTheFilesCreatedBeforeIt) {
  ASSERT_TRUE(append(1, 0, kMiB));
  ASSERT_TRUE(append_and_sync(2, 0, kMiB));
  ASSERT_TRUE(append(3, 0, kMiB));
  // The files stay open, but any further sync of the directory fails.
  fs::rename(get_directory() / "allocations", get_directory() / "renamed");

  EXPECT_TRUE(sync(1));
  EXPECT_FALSE(sync(3));
}

TEST_F(DiskStoreTest, FailedSyncPoisonsTheAllocationPermanently) {
  fs::create_symlink("/dev/null", get_file_path(1));  // Accepts writes, but fails fdatasync.
  ASSERT_TRUE(append(1, 0, kMiB));
  EXPECT_FALSE(sync(1));
  EXPECT_FALSE(sync(1));
  EXPECT_FALSE(append(1, kMiB, 1));
  reopen_store();
  EXPECT_TRUE(store_->find_allocation(1)->is_damaged);
}

TEST_F(DiskStoreTest, FailedWriteBackPreventsLaterAppendsAndSyncs) {
  fs::create_symlink("/dev/null", get_file_path(1));  // Accepts writes, but fails sync_file_range.
  ASSERT_TRUE(append(1, 0, 100));
  EXPECT_FALSE(append(1, 100, kMiB, CacheMode::kBackground));
  EXPECT_FALSE(append(1, 100, 1));
  EXPECT_FALSE(sync(1));
}

TEST_F(DiskStoreTest, ReportsAFullDiskAndEnforcesTheCapacity) {
  options_.capacity_bytes = kMiB;
  reopen_store();
  fs::create_symlink("/dev/full", get_file_path(1));
  EXPECT_EQ(append(1, 0, 100).error().code, ErrorCode::kNoSpace);
  EXPECT_EQ(store_->get_usage()->used_bytes, 0);
  ASSERT_TRUE(append(2, 0, kMiB - kBlockSize));
  EXPECT_EQ(store_->get_usage()->free_bytes, 0);
  EXPECT_EQ(append(3, 0, 1).error().code, ErrorCode::kNoSpace);
  ASSERT_TRUE(store_->release_allocations(std::array<AllocationId, 2>{2, 99}));
  EXPECT_FALSE(fs::exists(get_file_path(2)));
  EXPECT_TRUE(append(3, 0, 1));
}

TEST_F(DiskStoreTest, ScrubMarksCorruptTruncatedAndDeletedAllocations) {
  for (AllocationId id = 1; id <= 4; ++id) ASSERT_TRUE(append_and_sync(id, 0, 2 * kMiB + 5));
  reopen_store();
  overwrite_file(get_file_path(1), 2 * kMiB, "corrupt");
  fs::resize_file(get_file_path(2), kMiB);
  fs::remove(get_file_path(3));
  // Each step uses a new scrubber, which must resume from the stored position.
  int step_count = 0;
  while (Scrubber(*store_, get_directory(), [](AllocationId) {}).scrub_bytes(kMiB))
    ASSERT_LT(++step_count, 20);
  constexpr size_t kLength = 2 * kMiB + 5;
  EXPECT_THAT(store_->take_changed_allocations(),
              ElementsAre(AllocationInfo{1, kLength, true}, AllocationInfo{2, kLength, true},
                          AllocationInfo{3, kLength, true}));
  EXPECT_TRUE(store_->read(1, 0, 100));
  EXPECT_EQ(store_->read(1, 0, kLength).error().code, ErrorCode::kCorrupt);
  expect_contents(4, kLength);
}

TEST_F(DiskStoreTest, ScrubReadsCachedChecksumsAndPartialBlocksFromTheDevice) {
  if (is_on_tmpfs(get_directory())) GTEST_SKIP() << "tmpfs has no device";
  ASSERT_TRUE(append_and_sync(1, 0, kBlockSize + 5));
  for (const bool uses_direct_io : {true, false}) {
    options_.pacing.uses_direct_io = uses_direct_io;
    reopen_store();
    ASSERT_EQ(fsync(open_file(get_file_path(1), O_RDONLY)->get()), 0);
    ASSERT_TRUE(store_->read(1, 0, kBlockSize + 5));
    const auto initial_bytes = get_device_read_bytes();
    Scrubber(*store_, get_directory(), [](AllocationId) {}).scrub_bytes(kMiB);
    EXPECT_GE(get_device_read_bytes() - initial_bytes, 3 * kBlockSize) << uses_direct_io;
    EXPECT_FALSE(store_->find_allocation(1)->is_damaged);
  }
}

TEST_F(DiskStoreTest, CorruptIndexRecordAffectsOneAllocationAndDeletesNothing) {
  for (const AllocationId id : {1, 2}) {
    ASSERT_TRUE(append_and_sync(id, 0, 100));
    ASSERT_TRUE(store_->checkpoint_all());
  }
  overwrite_file(get_directory() / "index", 9, "x");
  reopen_store();
  EXPECT_EQ(store_->find_allocation(1), (AllocationInfo{1, 0, false}));
  EXPECT_TRUE(fs::exists(get_file_path(1)));
  expect_contents(2, 100);
}

TEST_F(DiskStoreTest, ListsByShard) {
  for (const AllocationId id : {make_id(0, 64), make_id(7, 64), make_id(7, 128)}) {
    ASSERT_TRUE(append(id, 0, 1));
  }
  EXPECT_THAT(store_->list_shards(), ElementsAre(0, 7));
  EXPECT_THAT(store_->list_allocations(7, 0, 1), ElementsAre(AllocationInfo{make_id(7, 64), 1}));
  EXPECT_EQ(store_->list_allocations(0, 0, 10).size(), 1);
  EXPECT_EQ(store_->take_changed_allocations().size(), 3);
  EXPECT_TRUE(store_->take_changed_allocations().empty());
}

TEST_F(DiskStoreTest, IndexCompactionKeepsTheNewestLiveRecords) {
  IndexLog log(get_directory() / "log");
  ASSERT_TRUE(log.load());
  std::vector<IndexRecord> records;
  for (uint64_t length = 1; length <= 6000; ++length) records.push_back({length % 3, length});
  ASSERT_TRUE(log.append(records));
  ASSERT_TRUE(log.compact(2, [](AllocationId id) { return id != 1; }));
  EXPECT_EQ(fs::file_size(get_directory() / "log"), 2 * sizeof(IndexRecord));
  records = log.load().value();
  EXPECT_EQ(records.at(0).get_end().length, 6000);
  EXPECT_EQ(records.at(1).get_end().length, 5999);
}

TEST_F(DiskStoreTest, IdentityBelongsToTheDirectory) {
  EXPECT_EQ(load_or_create_identity(get_directory()).error().code, ErrorCode::kCorrupt);
  const fs::path directory = get_directory() / "new";
  const FileDescriptor lock = lock_data_directory(directory).value();
  EXPECT_EQ(lock_data_directory(directory).error().code, ErrorCode::kBusy);
  const uint64_t disk_id = load_or_create_identity(directory)->disk_id;
  EXPECT_EQ(load_or_create_identity(directory)->disk_id, disk_id);
  overwrite_file(directory / "identity", 16, "x");
  EXPECT_EQ(load_or_create_identity(directory).error().code, ErrorCode::kCorrupt);
  overwrite_file(directory / "identity", 4, "\x03");
  EXPECT_EQ(load_or_create_identity(directory).error().code, ErrorCode::kUnsupportedVersion);
  fs::remove(directory / "identity");
  EXPECT_NE(load_or_create_identity(directory)->disk_id, disk_id);
}

TEST_F(DiskStoreTest, ScrubPassEndsWhileALowerShardGainsAllocations) {
  const AllocationId cold_id = make_id(1, 1);
  ASSERT_TRUE(append_and_sync(cold_id, 0, kBlockSize));
  overwrite_file(get_file_path(cold_id), kBlockSize, "corrupt");
  Scrubber scrubber(*store_, get_directory(), [](AllocationId) {});
  bool has_more = true;
  for (AllocationId id = 1; id < 10 && has_more; ++id) {
    ASSERT_TRUE(append_and_sync(id, 0, kBlockSize));
    has_more = scrubber.scrub_bytes(1);
  }
  EXPECT_FALSE(has_more);
  EXPECT_TRUE(store_->find_allocation(cold_id)->is_damaged);
}

TEST_F(DiskStoreTest, ScrubFindsUnsyncedTailAndItsRemovalKeepsSyncedBytes) {
  for (const AllocationId id : {1, 2}) ASSERT_TRUE(append_and_sync(id, 0, 5000));
  ASSERT_TRUE(append(1, 5000, 5 * kMiB));
  reopen_store();

  Scrubber(*store_, get_directory(), [](AllocationId) {}).scrub_bytes(kMiB);
  EXPECT_EQ(store_->take_changed_allocations(), (std::vector{AllocationInfo{1, 5000}}));
  for (const AllocationId id : {1, 2}) store_->remove_tail(id);

  EXPECT_EQ(fs::file_size(get_file_path(1)), get_min_file_size(5000));
  EXPECT_FALSE(append(1, 5000, 1));
  EXPECT_TRUE(append(2, 5000, 1));
  reopen_store();
  expect_contents(1, 5000);
}

TEST_F(DiskStoreTest, BoundAndUnboundAllocationsGrowAcrossRestarts) {
  ASSERT_TRUE(append_and_sync(1, 0, 5000));
  store_->enable_bound_checksums();
  ASSERT_TRUE(append_and_sync(2, 0, 5000));
  fs::remove(get_file_path(2));
  size_t length = 5000;
  for (const size_t size : {size_t{9000}, 5 * kMiB, size_t{9000}}) {
    reopen_store();
    if (size != 5 * kMiB) store_->enable_bound_checksums();
    for (const AllocationId id : {1, 2}) {
      ASSERT_TRUE(append_and_sync(id, length, size));
      expect_contents(id, length + size);
    }
    length += size;
  }
}

TEST_F(DiskStoreTest, BoundChecksumsDetectBlocksOfAnotherAllocationOrOffset) {
  store_->enable_bound_checksums();
  for (const AllocationId id : {1, 2}) ASSERT_TRUE(append_and_sync(id, 0, 2 * kChecksumGroupSize));
  const std::string group = read_file(get_file_path(1))->substr(0, kBlockSize + kChecksumGroupSize);
  overwrite_file(get_file_path(1), group.size(), group);
  overwrite_file(get_file_path(2), 0, group);
  EXPECT_TRUE(store_->read(1, 0, 1));
  EXPECT_EQ(store_->read(1, kChecksumGroupSize, 1).error().code, ErrorCode::kCorrupt);
  EXPECT_EQ(store_->read(2, 0, 1).error().code, ErrorCode::kCorrupt);
}

TEST_F(DiskStoreTest, UnboundAllocationIsComparedWithAnyCommittedPrefix) {
  constexpr size_t kLength = 9 * kMiB + 100;
  ASSERT_TRUE(append_and_sync(1, 0, kLength));
  const auto is_readable = [&](size_t length) {
    const uint32_t checksum = compute_fragment_checksum(get_append_checksums(contents_, 0, length));
    return store_->read(1, 0, 1, ReadMode::kBackgroundUnverified, {length, checksum}).has_value();
  };
  for (const size_t length :
       {size_t{1}, kBlockSize, 4 * kMiB, 4 * kMiB + 1, kLength - 1, kLength}) {
    EXPECT_TRUE(is_readable(length)) << length;
  }
  EXPECT_FALSE(is_readable(kLength + 1));
  overwrite_file(get_file_path(1), 0,
                 read_file(get_file_path(1))->substr(kBlockSize + kChecksumGroupSize));
  EXPECT_FALSE(is_readable(kLength));
}

TEST_F(DiskStoreTest, StartsOnAFullDiskAndKeepsJournaledBytesUntilThereIsSpace) {
  for (const AllocationId id : {1, 2, 3}) ASSERT_TRUE(append_and_sync(id, 0, 5000));
  for (const AllocationId id : {1, 2}) {
    fs::remove(get_file_path(id));
    fs::create_symlink("/dev/full", get_file_path(id));
  }
  reopen_store();
  EXPECT_FALSE(store_->checkpoint_all());
  reopen_store();
  expect_contents(3, 5000);
  EXPECT_EQ(store_->read(1, 0, 1).error().code, ErrorCode::kBusy);
  EXPECT_FALSE(store_->detect_damage(*store_->find_allocation(1)));
  EXPECT_EQ(append(4, 0, 1).error().code, ErrorCode::kNoSpace);
  pb::LineagePosition position;
  position.set_index(7);
  store_->sync_position(0, position, [](const Status& status) { EXPECT_FALSE(status); });
  EXPECT_EQ(store_->get_writer_positions().list_positions(0).size(), 1);

  fs::remove(get_file_path(1));
  reopen_store();
  EXPECT_EQ(store_->finish_recovery().error().code, ErrorCode::kNoSpace);
  ASSERT_TRUE(store_->release_allocations(std::vector<AllocationId>{2}));
  ASSERT_TRUE(store_->finish_recovery());
  ASSERT_TRUE(append_and_sync(1, 5000, 5000));
  reopen_store();
  expect_contents(1, 10000);
  EXPECT_FALSE(store_->find_allocation(2));
}

}  // namespace
}  // namespace exnode::depot
