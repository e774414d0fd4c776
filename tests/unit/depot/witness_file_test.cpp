#include "depot/witness_file.h"

#include <fcntl.h>

#include "raft/witness_record.h"
#include "unit/depot/store_fixture.h"

namespace exnode::depot {
namespace {

class WitnessFileTest : public StoreFixture {
 protected:
  void reopen_file() { file_.emplace(get_directory()); }

  Result<pb::WitnessRecord> update_record(uint64_t set_id, raft::Term term, raft::EntryId entry,
                                          bool creates_record = false, ShardId shard = 0) {
    if (!file_) reopen_file();
    pb::WitnessRequest request;
    request.set_group(shard);
    request.set_set_id(set_id);
    *request.mutable_record() = raft::make_witness_record(term, entry);
    request.set_creates_record(creates_record);
    return file_->update_record(request);
  }

  std::optional<WitnessFile> file_;
};

TEST_F(WitnessFileTest, KeepsTheHighestTermAndLatestEntryAcrossARestart) {
  ASSERT_TRUE(update_record(1, 5, {5, 100}, true));
  ASSERT_TRUE(update_record(1, 9, {}));
  ASSERT_TRUE(update_record(1, 4, {4, 200}));
  reopen_file();
  const pb::WitnessRecord record = update_record(1, 0, {}).value();
  EXPECT_EQ(record.term(), 9);
  EXPECT_EQ(raft::get_entry(record), (raft::EntryId{5, 100}));
}

TEST_F(WitnessFileTest, DoesNotAnswerForAnAbsentOrCorruptRecord) {
  EXPECT_EQ(update_record(1, 5, {5, 100}).error().code, ErrorCode::kNotFound);
  ASSERT_TRUE(update_record(1, 5, {5, 100}, true));
  ASSERT_TRUE(update_record(2, 5, {5, 100}, true));
  EXPECT_EQ(update_record(3, 0, {}).error().code, ErrorCode::kNotFound);
  ASSERT_TRUE(write_at(open_file(get_directory() / "witness_records", O_WRONLY)->get(), "x", 50));
  reopen_file();
  EXPECT_EQ(update_record(1, 0, {}).error().code, ErrorCode::kNotFound);
  EXPECT_TRUE(update_record(2, 0, {}));
}

TEST_F(WitnessFileTest, ReplacesOnlyTheLeastRecentlyUsedSetOfTheSameShard) {
  ASSERT_TRUE(update_record(100, 1, {1, 1}, true, 1));
  for (uint64_t set_id = 1; set_id <= WitnessFile::kMaxSetCount + 1; ++set_id) {
    ASSERT_TRUE(update_record(set_id, 1, {1, 1}, true));
    ASSERT_TRUE(update_record(1, 0, {}));
  }
  reopen_file();
  EXPECT_FALSE(update_record(2, 0, {}));
  EXPECT_TRUE(update_record(3, 0, {}));
  EXPECT_TRUE(update_record(100, 0, {}, false, 1));
}

}  // namespace
}  // namespace exnode::depot
