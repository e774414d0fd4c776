#include <gmock/gmock.h>

#include "unit/depot/store_fixture.h"

namespace exnode::depot {
namespace {

using testing::ElementsAre;

class WriterPositionsTest : public StoreFixture {
 protected:
  static constexpr ShardId kShard = 3;
  static constexpr AllocationId kAllocation = make_id(kShard, kMaxFragmentCount);

  static pb::LineagePosition make_position(uint64_t epoch_first_id, uint64_t index) {
    pb::LineagePosition position;
    position.set_epoch_first_id(epoch_first_id);
    position.set_index(index);
    return position;
  }

  void sync_at(const pb::LineagePosition& position) {
    store_->sync(kAllocation, [](const Status& status) { EXPECT_TRUE(status); }, position);
    store_->flush();
  }

  std::vector<uint64_t> list_indexes() {
    std::vector<uint64_t> indexes;
    for (const auto& position : store_->get_writer_positions().list_positions(kShard)) {
      indexes.push_back(position.index());
    }
    return indexes;
  }
};

TEST_F(WriterPositionsTest, HighestOfEachEpochSurvivesCrashesAndCheckpoints) {
  ASSERT_TRUE(append(kAllocation, 0, 100));
  sync_at(make_position(64, 9));
  sync_at(make_position(64, 7));
  sync_at(make_position(128, 5));
  for (int restart = 0; restart < 3; ++restart) {
    reopen_store();  // Also empties the journal.
    EXPECT_THAT(list_indexes(), ElementsAre(9, 5));
    EXPECT_EQ(store_->get_usage().value().allocation_count, 1);
    expect_contents(kAllocation, 100);
  }
}

TEST_F(WriterPositionsTest, JournalKeepsThemIfTheirFileCannotBeWritten) {
  ASSERT_TRUE(append(kAllocation, 0, 100));
  sync_at(make_position(64, 9));
  const std::filesystem::path path = get_directory() / "writer_positions";
  std::filesystem::remove(path);
  std::filesystem::create_directory(path);
  EXPECT_FALSE(store_->checkpoint_all());
  std::filesystem::remove(path);
  reopen_store();
  EXPECT_THAT(list_indexes(), ElementsAre(9));
}

TEST_F(WriterPositionsTest, ConfirmationDoesNotCoverALaterAppend) {
  ASSERT_TRUE(append(kAllocation, 0, 100));
  sync_at(make_position(64, 9));
  store_->get_writer_positions().remove_position(kShard, make_position(64, 8));
  EXPECT_THAT(list_indexes(), ElementsAre(9));
  store_->get_writer_positions().remove_position(kShard, make_position(64, 9));
  EXPECT_THAT(list_indexes(), ElementsAre());
}

}  // namespace
}  // namespace exnode::depot
