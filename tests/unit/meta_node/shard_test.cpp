#include "meta/shard.h"

#include <gtest/gtest.h>

#include "support/counter_module.h"
#include "support/test_shards.h"

namespace exnode::meta {
namespace {

constexpr InodeId kInode = 7;
constexpr uint64_t kSlotCount = op::kCommandSlotCount;

class ShardTest : public testing::Test {
 protected:
  ShardTest() {
    register_sessions(registry_);
    session_ = open_session(1);
  }

  SessionId open_session(uint64_t nonce) {
    pb::Session request;
    request.set_nonce(nonce);
    return parse_record<pb::OpenSessionReply>(*apply(op::kOpenSession, request).reply.body)
        .session();
  }

  CommandOutcome apply(const op::Descriptor& operation, const google::protobuf::Message& request,
                       uint64_t sequence = 0, uint64_t abandoned_sequence = 0) {
    pb::LogEntry entry;
    entry.set_operation(operation.id);
    entry.set_body(request.SerializeAsString());
    if (sequence != 0) entry.set_session(session_);
    entry.set_sequence(sequence);
    if (abandoned_sequence != 0) entry.add_abandoned_sequences(abandoned_sequence);
    return apply_command(registry_, 0, store_, ++index_, entry);
  }

  CommandOutcome increment_counter(uint64_t sequence, uint64_t abandoned_sequence = 0) {
    return apply(counter::kIncrement, counter::make_request(kInode), sequence, abandoned_sequence);
  }
  uint64_t get_count() const { return counter::load_counter(store_, kInode).size(); }

  Registry registry_ = counter::make_registry();
  MemoryStore base_;
  Overlay store_{base_};
  uint64_t index_ = 0;
  SessionId session_ = 0;
};

TEST_F(ShardTest, RetryReturnsFirstReplyAndItsInvalidations) {
  const CommandOutcome first = increment_counter(1);
  increment_counter(2);
  const CommandOutcome retry = increment_counter(1);
  EXPECT_EQ(get_count(), 2);
  EXPECT_EQ(*retry.reply.body, *first.reply.body);
  EXPECT_EQ(retry.reply.invalidated, std::vector<LeaseKey>{{kInode}});
  EXPECT_TRUE(retry.lease_offers.empty());
}

TEST_F(ShardTest, LateCopyIsIgnoredAfterSlotReuse) {
  increment_counter(1);
  increment_counter(kSlotCount + 1);
  EXPECT_EQ(increment_counter(1).reply.body.error().code, ErrorCode::kCancelled);
  EXPECT_EQ(get_count(), 2);
}

TEST_F(ShardTest, AbandonedCommandIsNotAppliedAfterLaterOne) {
  increment_counter(2, /*abandoned_sequence=*/1);
  EXPECT_EQ(increment_counter(1).reply.body.error().code, ErrorCode::kCancelled);
  EXPECT_EQ(get_count(), 1);
}

TEST_F(ShardTest, FailedCommandIsRolledBackAndStaysFailed) {
  increment_counter(1);
  pb::Inode request = counter::make_request(kInode);
  request.set_mode(EPERM);
  const CommandOutcome outcome = apply(counter::kIncrement, request, 2);
  EXPECT_TRUE(outcome.reply.invalidated.empty());
  EXPECT_EQ(increment_counter(2).reply.body.error().posix_errno, EPERM);
  EXPECT_EQ(get_count(), 1);
}

TEST_F(ShardTest, DeferredReplyIsWithheldFromRetriesUntilCompleted) {
  const pb::Inode request = counter::make_request(kInode);
  const CommandOutcome first = apply(counter::kIncrementLater, request, 1);
  const CommandOutcome early_retry = apply(counter::kIncrementLater, request, 1);
  EXPECT_TRUE(early_retry.is_deferred);
  EXPECT_TRUE(early_retry.events.empty());

  const auto completion = apply(counter::kComplete, std::any_cast<pb::Inode>(first.events.at(0)));
  EXPECT_EQ(completion.completed_replies.size(), 1);
  const CommandOutcome late_retry = apply(counter::kIncrementLater, request, 1);
  EXPECT_FALSE(late_retry.is_deferred);
  EXPECT_EQ(parse_record<pb::Inode>(*late_retry.reply.body).size(), 1);
  EXPECT_EQ(late_retry.reply.invalidated, std::vector<LeaseKey>{{kInode}});
}

TEST_F(ShardTest, EvictionErasesSessionAndRefusesItsCommands) {
  EXPECT_EQ(open_session(1), session_);
  increment_counter(1);
  pb::EvictSessionRequest request;
  request.set_session(session_);
  apply(op::kEvictSession, request);
  EXPECT_EQ(increment_counter(2).reply.body.error().code, ErrorCode::kSessionExpired);
  base_.write_changes(store_);
  EXPECT_TRUE(base_.get_records(Family::kSystem).empty());
  EXPECT_NE(open_session(1), session_);
}

TEST(TestShardsTest, RunsServicesAndCrossShardCalls) {
  TestShards shards(counter::make_registry(), make_test_map(2));
  const pb::Inode request = counter::make_request(make_id(1, 5));
  const Caller caller{.session = shards.open_session(1)};
  EXPECT_EQ(shards.call(counter::kIncrementLater, 1, request, caller)->size(), 1);
  shards.restart_leader(0);
  EXPECT_EQ(shards.call(counter::kForward, 0, request)->size(), 1);
  shards.call_filter = [](auto&&...) { return TestShards::Delivery::kDropReply; };
  EXPECT_EQ(shards.call(counter::kForward, 0, request).error().code, ErrorCode::kUnavailable);
}

}  // namespace
}  // namespace exnode::meta
