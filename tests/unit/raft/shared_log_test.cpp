#include "raft/log/shared_log.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <cstring>

#include "common/crc32c.h"
#include "support/memory_log_device.h"

namespace exnode::raft {
namespace {

constexpr size_t kBlockSize = SharedLog::kBlockSize;

class SharedLogTest : public testing::Test {
 protected:
  Result<StoredNode> reopen_log() {
    log.emplace(device, 4 * kBlockSize, ++open_count_);
    return log->recover();
  }

  /// The sync count numbers the batches.
  Result<LogPosition> append_batch(uint64_t sync_count, std::string padding = "") {
    pb::RaftLogBatch batch;
    batch.set_sync_count(sync_count);
    (*batch.mutable_addresses())[1] = std::move(padding);
    return log->append_batch(batch);
  }

  /// Writes three files of four frames.
  void fill_log() {
    ASSERT_TRUE(reopen_log());
    for (uint64_t count = 1; count <= 12; ++count) ASSERT_TRUE(append_batch(count));
  }

  MemoryLogDevice device;
  std::optional<SharedLog> log;

 private:
  uint64_t open_count_ = 0;
};

TEST_F(SharedLogTest, TornWritesInRecycledFilesLoseOnlyTheUnacknowledgedBatch) {
  std::mt19937_64 random(1);
  ASSERT_TRUE(reopen_log());
  uint64_t durable_count = 0;
  for (int step = 0; step < 5000; ++step) {
    const bool is_torn = step < 3 || random() % 3 == 0;
    if (is_torn) device.tear_next_write(random());
    const std::string padding(random() % (3 * kBlockSize), static_cast<char>('a' + step % 26));
    const Result<LogPosition> position = append_batch(durable_count + 1, padding);
    ASSERT_EQ(position.has_value(), !is_torn);
    if (is_torn) {
      const Result<StoredNode> stored = reopen_log();
      ASSERT_TRUE(stored) << stored.error().message;
      ASSERT_THAT(stored->sync_count, testing::AnyOf(durable_count, durable_count + 1));
      durable_count = stored->sync_count;
    } else {
      ++durable_count;
      ASSERT_EQ(log->load_batch(*position).value()->addresses().at(1), padding);
      ASSERT_TRUE(log->release_files_before(position->file - 1));
    }
  }
  EXPECT_LE(device.files.size(), 4U);
}

TEST_F(SharedLogTest, DamageBeforeTheLastFrameIsCorruption) {
  fill_log();
  for (size_t frame = 0; frame < 12; ++frame) {
    for (size_t offset = 0; offset < 56; ++offset) {  // The header and the body.
      char& byte = device.files.at(1 + frame / 4).at(frame % 4 * kBlockSize + offset);
      byte ^= 0x10;
      const Result<StoredNode> stored = reopen_log();
      if (frame < 11) {
        ASSERT_FALSE(stored) << frame << " " << offset;
        ASSERT_EQ(stored.error().code, ErrorCode::kCorrupt);
      } else {
        ASSERT_EQ(stored.value().sync_count, 11U);
      }
      byte ^= 0x10;
    }
  }
}

TEST_F(SharedLogTest, MissingFileIsCorruption) {
  fill_log();
  device.files.erase(2);
  EXPECT_EQ(reopen_log().error().code, ErrorCode::kCorrupt);
}

TEST_F(SharedLogTest, ErasedOnlyFileIsNotAnEmptyLog) {
  fill_log();
  ASSERT_TRUE(log->release_files_before(3));
  std::ranges::fill(device.files.at(3), '\0');
  EXPECT_EQ(reopen_log().error().code, ErrorCode::kCorrupt);
}

TEST_F(SharedLogTest, LaterFrameAtTheStartOfTheLogIsCorruption) {
  fill_log();
  device.files.at(1).erase(0, kBlockSize);
  const auto stored = reopen_log();
  ASSERT_FALSE(stored);
  EXPECT_EQ(stored.error().code, ErrorCode::kCorrupt);
}

TEST_F(SharedLogTest, LaterFrameAtTheStartOfTheOldestFileIsCorruption) {
  fill_log();
  ASSERT_TRUE(log->release_files_before(2));
  device.files.at(2).erase(0, kBlockSize);
  const auto stored = reopen_log();
  ASSERT_FALSE(stored);
  EXPECT_EQ(stored.error().code, ErrorCode::kCorrupt);
}

TEST_F(SharedLogTest, IgnoresAFrameOfAnotherLog) {
  fill_log();
  const std::string foreign_contents = device.files.at(1);
  device = {};
  ASSERT_TRUE(reopen_log());
  ASSERT_TRUE(append_batch(100));
  device.files.at(1) += foreign_contents.substr(kBlockSize);
  EXPECT_EQ(reopen_log().value().sync_count, 100U);
}

TEST_F(SharedLogTest, RefusesANewerFormatVersion) {
  fill_log();
  char* header = device.files.at(3).data();
  const uint32_t version = 200;
  std::memcpy(header + 4, &version, sizeof version);
  const uint32_t crc = compute_crc32c({header, 44});
  std::memcpy(header + 44, &crc, sizeof crc);
  const auto files = device.files;
  const Error error = reopen_log().error();
  EXPECT_EQ(error.code, ErrorCode::kUnsupportedVersion);
  EXPECT_TRUE(error.message.contains("format version 200")) << error.message;
  EXPECT_TRUE(device.files == files);
}

TEST_F(SharedLogTest, ReadingADamagedFrameFails) {
  fill_log();
  device.files.at(2).at(49) ^= 1;
  EXPECT_EQ(log->load_batch({2, 0}).error().code, ErrorCode::kCorrupt);
}

TEST_F(SharedLogTest, EntriesThatDoNotContinueFromTheBaseAreCorruption) {
  ASSERT_TRUE(reopen_log());
  pb::RaftLogBatch batch;
  pb::RaftReplicaUpdate& update = *batch.add_updates();
  update.mutable_state()->mutable_base()->set_index(5);
  update.set_first_index(8);
  update.add_entries();
  ASSERT_TRUE(log->append_batch(batch));
  EXPECT_THAT(reopen_log().error().message, testing::HasSubstr("lacks entries 6 to 7"));
}

}  // namespace
}  // namespace exnode::raft
