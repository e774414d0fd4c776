#include "meta/leader/intent_table.h"

#include <gtest/gtest.h>

#include "protocol/reserved_lease_keys.h"

namespace exnode::meta {
namespace {

constexpr SessionId kReader = 1;
constexpr SessionId kWriter = 2;
constexpr uint64_t kIntent = 7;

class IntentTableTest : public testing::Test {
 protected:
  IntentTableTest() { table_.add_intent(kIntent, kWriter, {entry_}); }

  void start_read(const LeaseKey& key) {
    table_.wait_for_intents(key, kReader, [this] { has_read_ = true; });
  }

  const LeaseKey entry_{5, "name"};
  const TimePoint expiry_ = Clock::now();
  bool has_read_ = false;
  IntentTable table_{[](IntentTable::Task task) { task(); }};
};

TEST_F(IntentTableTest, CoversEntryAndListingForOtherSessions) {
  EXPECT_TRUE(table_.has_conflict(entry_, kReader));
  EXPECT_TRUE(table_.has_conflict(client::make_listing_key(5), kReader));
  EXPECT_FALSE(table_.has_conflict(entry_, kWriter));
  EXPECT_FALSE(table_.has_conflict({5}, kReader));
  EXPECT_FALSE(table_.has_conflict({5, "nam"}, kReader));
  EXPECT_FALSE(table_.has_conflict(client::make_listing_key(4), kReader));
}

TEST_F(IntentTableTest, InactiveIntentDelaysNoRead) {
  start_read(entry_);
  EXPECT_TRUE(has_read_);
}

TEST_F(IntentTableTest, ExpiryReleasesReadAndRefusesProposal) {
  table_.activate_intent(kIntent, expiry_);
  start_read(entry_);
  table_.tick(expiry_ - 1ms);
  EXPECT_FALSE(has_read_);
  table_.tick(expiry_);
  EXPECT_TRUE(has_read_);
  EXPECT_FALSE(table_.start_proposal(kIntent));
}

TEST_F(IntentTableTest, ReadWaitsForEveryProposalAfterExpiry) {
  table_.activate_intent(kIntent, expiry_);
  ASSERT_TRUE(table_.start_proposal(kIntent));
  ASSERT_TRUE(table_.start_proposal(kIntent));
  table_.tick(expiry_);
  EXPECT_FALSE(table_.start_proposal(kIntent));
  start_read(entry_);
  table_.finish_proposal(kIntent);
  EXPECT_FALSE(has_read_);
  table_.finish_proposal(kIntent);
  EXPECT_TRUE(has_read_);
  EXPECT_TRUE(table_.is_empty());
}

TEST_F(IntentTableTest, LaterIntentsDoNotStarveListing) {
  table_.activate_intent(kIntent, expiry_);
  start_read(client::make_all_entries_key(5));
  table_.add_intent(kIntent + 1, kWriter, {{5, "other"}});
  table_.activate_intent(kIntent + 1, expiry_);
  EXPECT_FALSE(has_read_);
  table_.expire_intent(kIntent);
  EXPECT_TRUE(has_read_);
}

}  // namespace
}  // namespace exnode::meta
