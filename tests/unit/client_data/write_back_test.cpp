#include "client/file/write_back.h"

#include <gtest/gtest.h>

#include <random>

#include "exnode/pending_space.h"
#include "exnode/policy.h"

namespace exnode::client {
namespace {

/// Steps the state machine of a file with one closed batch through exact schedules.
class WriteBackTest : public testing::Test {
 protected:
  static constexpr InodeId kInode = 7;
  static constexpr Duration kTimeout = 20s;

  WriteBackTest() {
    state.offer_record(make_record(1));
    state.add_write(0, "bytes", {}, {now});
    state.close_batch();
  }

  static pb::Inode make_record(PolicyId policy, uint32_t epoch = 0) {
    pb::Inode record;
    record.set_id(kInode);
    record.set_version(1);
    record.set_policy(policy);
    record.set_policy_epoch(epoch);
    return record;
  }

  /// Fails the next upload after `duration`, while the shard has `policy`. Returns the losses.
  size_t fail_upload(PolicyId policy, Duration duration = 0s, ErrorCode code = ErrorCode::kIo) {
    now = std::max(now, state.get_next_upload_time());
    const WriteBack::UploadTask task = state.start_upload(now).value();
    if (!task.policy) std::ignore = state.resolve_policy(task, make_record(policy));
    state.finish_sending(task);
    now += duration;
    return state.finish_upload(task, make_error(code, "disk error"), now).losses.size();
  }

  void use_up_timeout() {
    for (const Duration duration : {Duration(), Duration(), kTimeout}) {
      ASSERT_EQ(fail_upload(1, duration), 0);
    }
  }

  TimePoint now{1h};
  WriteBack::Environment environment{
      UploadTimeouts(kTimeout), [] { return std::make_shared<ClusterView>(pb::ClusterMap()); }};
  WriteBack state{kInode, environment};
};

TEST_F(WriteBackTest, ThirdRetryIsDelayed) {
  for (int attempt = 0; attempt < 3; ++attempt) {
    EXPECT_LE(state.get_next_upload_time(), now);
    fail_upload(1);
  }
  EXPECT_FALSE(state.start_upload(now));
  EXPECT_EQ(state.get_next_upload_time(), now + 100ms);
}

TEST_F(WriteBackTest, BatchIsLostOnlyAfterTheShardHasConfirmedItsPolicy) {
  use_up_timeout();
  EXPECT_EQ(fail_upload(1), 1);
  EXPECT_FALSE(state.has_dirty_bytes());
}

TEST_F(WriteBackTest, OverloadDoesNotUseUpTheTimeoutOfAnotherError) {
  for (int attempt = 0; attempt < 5; ++attempt)
    ASSERT_EQ(fail_upload(1, kTimeout, ErrorCode::kBusy), 0);
  const TimePoint error_time = now;
  while (state.has_dirty_bytes()) fail_upload(1);
  EXPECT_EQ(now - error_time, kTimeout);
}

TEST(UploadTimeoutsTest, FullTierWaitsLongerOnlyWhileCachedCopiesTakeItsSpace) {
  pb::ClusterMap map;
  for (const pb::Policy& policy : make_default_policies()) *map.add_policies() = policy;
  const ClusterView cluster(map);
  const Error error{ErrorCode::kNoSpace, "the tier is full"};
  constexpr PolicyId kCapacityPolicy = 2;
  UploadTimeouts timeouts(20s);
  const TimePoint start_time{1h};
  const auto should_retry = [&](PolicyId policy, Duration age) {
    return timeouts.should_retry(policy, error, start_time, start_time + age);
  };
  EXPECT_TRUE(should_retry(kCapacityPolicy, 0s));
  EXPECT_FALSE(timeouts.has_found_cache_tier_full(cluster, start_time));
  EXPECT_FALSE(should_retry(kDefaultPolicy, 6s));
  EXPECT_TRUE(timeouts.has_found_cache_tier_full(cluster, start_time));
  timeouts.record_cached_copies(cluster, start_time + 6s);
  EXPECT_FALSE(should_retry(kCapacityPolicy, 7s));
  EXPECT_TRUE(should_retry(kDefaultPolicy, 25s));
  EXPECT_FALSE(should_retry(kDefaultPolicy, 27s));
  timeouts.record_cached_copies(cluster, start_time + 40s);
  EXPECT_FALSE(should_retry(kDefaultPolicy, 41s));
}

TEST_F(WriteBackTest, PolicyChangeDuringTheLastAttemptRestartsTheTimeout) {
  use_up_timeout();
  const TimePoint change_time = now;
  while (state.has_dirty_bytes()) fail_upload(2);
  EXPECT_EQ(now - change_time, kTimeout);
}

TEST_F(WriteBackTest, OnlyAMonotonicEpochOrdersRecordsOfOneVersion) {
  state.set_current_record(make_record(2, 5));
  state.offer_record(make_record(1, (1U << 31) + 4));
  EXPECT_EQ(state.get_policy(), 2);
  pb::Inode record = make_record(3, 6);
  record.set_policy_job_id(0);
  state.offer_record(record);
  EXPECT_EQ(state.get_policy(), 3);
}

/// The file's tier is full, and its watermark is evicting files.
class ShortageTest : public WriteBackTest {
 protected:
  static constexpr uint64_t kWriteLength = 768 * kKiB;

  /// Adds a batch with a write at each of `indexes` times kWriteLength.
  void add_batch(std::initializer_list<uint64_t> indexes) {
    const std::string bytes(kWriteLength, 'x');
    for (const uint64_t index : indexes) state.add_write(index * kWriteLength, bytes, {}, {now});
    state.close_batch();
  }
  WriteBack::UploadTask send_batch() {
    const WriteBack::UploadTask task = state.start_upload(now).value();
    state.finish_sending(task);
    return task;
  }
  /// Returns the length of the task's batch.
  uint64_t complete_upload(const WriteBack::UploadTask& task) {
    Upload upload(1);
    const uint64_t length = upload.front().length = task.bytes->get_byte_count();
    upload.front().registration = upload_token;
    EXPECT_TRUE(state.finish_upload(task, std::move(upload), now).losses.empty());
    return length;
  }
  void refuse_upload(const WriteBack::UploadTask& task) {
    EXPECT_TRUE(state.finish_upload(task, make_pending_space_error("full"), now).losses.empty());
  }
  /// Saves all batches, and returns their lengths. Expects one upload at a time.
  std::vector<uint64_t> save_batches() {
    std::vector<uint64_t> lengths;
    while (state.has_dirty_bytes()) {
      const WriteBack::UploadTask task = send_batch();
      EXPECT_FALSE(state.start_upload(now));
      lengths.push_back(complete_upload(task));
      EXPECT_TRUE(state.start_commit());
      EXPECT_TRUE(state.finish_commit(pb::CommitWriteReply()).losses.empty());
    }
    return lengths;
  }

  /// Has a reference from each upload that the file holds.
  const std::shared_ptr<void> upload_token = std::make_shared<char>();
};

TEST_F(ShortageTest, UploadsBehindAWaitingBatchAreDiscarded) {
  add_batch({1});
  add_batch({2});
  const WriteBack::UploadTask first_task = send_batch();
  complete_upload(send_batch());
  const WriteBack::UploadTask third_task = send_batch();
  ASSERT_EQ(upload_token.use_count(), 2);
  refuse_upload(first_task);
  complete_upload(third_task);
  EXPECT_EQ(upload_token.use_count(), 1);
  EXPECT_EQ(save_batches(), (std::vector<uint64_t>{5, kWriteLength, kWriteLength}));
}

TEST_F(ShortageTest, BatchesAreSplitBetweenWritesThatDoNotOverlap) {
  refuse_upload(send_batch());
  add_batch({1, 2, 3, 5, 6});
  add_batch({9, 10, 8});
  add_batch({12, 13, 14, 12, 11});
  EXPECT_EQ(save_batches(), (std::vector<uint64_t>{5, 2 * kWriteLength, 2 * kWriteLength,
                                                   kWriteLength, 2 * kWriteLength, kWriteLength,
                                                   3 * kWriteLength, kWriteLength}));
}

TEST(WriteBatchTest, EachPartOfASplitBatchEndsAtTheStateAfterAWrite) {
  std::mt19937_64 random(1);
  int part_count = 0;
  for (int round = 0; round < 400; ++round) {
    const bool is_append = round % 2 == 0;
    const auto write_to = [&](std::string& file, uint64_t offset, std::string_view bytes) {
      file.resize(std::max<size_t>(file.size(), offset + bytes.size()));
      file.replace(offset, bytes.size(), bytes);
    };
    auto batch = std::make_unique<WriteBatch>(is_append, 0);
    std::vector<std::string> states(1);
    for (char value = 'a'; value < 'k'; ++value) {
      const uint64_t offset = is_append ? states.back().size() : random() % 32 * 16 * kKiB;
      const std::string bytes(1 + random() % (40 * kKiB), value);
      batch->add_bytes(offset, bytes, 0);
      write_to(states.emplace_back(std::string(states.back())), offset, bytes);
    }
    std::string file;
    for (auto state = states.begin(); batch; ++part_count) {
      auto later_writes = batch->split_between_writes(30 * kKiB);
      const uint64_t base_offset = is_append ? file.size() : 0;
      for (const auto& [offset, piece] : batch->get_bytes().get_pieces())
        write_to(file, base_offset + offset, piece.get_view());
      state = std::find(std::next(state), states.end(), file);
      ASSERT_NE(state, states.end()) << "round=" << round;
      batch = std::move(later_writes);
    }
    ASSERT_TRUE(file == states.back()) << "round=" << round;
  }
  EXPECT_GT(part_count, 800);
}

TEST_F(ShortageTest, ConcurrentUploadsResumeAfterTenSeconds) {
  refuse_upload(send_batch());
  add_batch({1, 2, 3});
  now += 10s;
  complete_upload(send_batch());
  EXPECT_EQ(complete_upload(send_batch()), 3 * kWriteLength);
}

}  // namespace
}  // namespace exnode::client
