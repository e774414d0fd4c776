#include "depot/space_reserve.h"

#include "exnode/space.h"
#include "store_fixture.h"

namespace exnode::depot {
namespace {

using SpaceReserveTest = StoreFixture;

TEST_F(SpaceReserveTest, EachClassFillsDepotToItsOwnLevel) {
  constexpr uint64_t kAppendSize = 16 * kKiB;
  options_.capacity_bytes = 8 * kMiB;
  reopen_store();
  SpaceReserve reserve(*store_);
  pb::AppendRequest request;

  for (const auto& [priority, access, space_class] :
       {std::tuple(pb::PRIORITY_MIGRATION, pb::RESERVE_ACCESS_NONE, SpaceClass::kMigration),
        {pb::PRIORITY_FOREGROUND, pb::RESERVE_ACCESS_NONE, SpaceClass::kUser},
        {pb::PRIORITY_REPAIR, pb::RESERVE_ACCESS_NONE, SpaceClass::kRecovery},
        {pb::PRIORITY_MIGRATION, pb::RESERVE_ACCESS_COMPACTION, SpaceClass::kCompaction}}) {
    request.set_priority(priority);
    request.set_reserve_access(access);
    const auto append_bytes = [&] { return append(1, request.offset(), kAppendSize); };
    while (reserve.admit_append(request, kAppendSize, append_bytes)) {
      request.set_offset(request.offset() + kAppendSize);
    }

    EXPECT_EQ(reserve.admit_append(request, kAppendSize, append_bytes).error().code,
              ErrorCode::kNoSpace);
    const uint64_t min_free_bytes = get_min_free_bytes(options_.capacity_bytes, space_class);
    EXPECT_GE(store_->get_usage()->free_bytes, min_free_bytes);
    EXPECT_LE(store_->get_usage()->free_bytes, min_free_bytes + kAppendSize + kBlockSize);
  }
  request.clear_reserve_access();
  EXPECT_TRUE(reserve.admit_append(request, 0, [&] { return sync(1); }));
}

TEST_F(SpaceReserveTest, JournalStopsGrowingAtUserReserve) {
  options_.capacity_bytes = uint64_t{1} << 60;  // Its reserve exceeds any free space.
  reopen_store();
  pb::LineagePosition position;
  for (uint64_t index = 1; index <= 200; ++index) {
    position.set_index(index);
    store_->sync_position(0, position, [](const Status& status) { EXPECT_TRUE(status); });
    store_->flush();
    ASSERT_TRUE(store_->checkpoint());
  }

  for (const char* name : {"journal.0", "journal.1"})
    EXPECT_LE(std::filesystem::file_size(get_directory() / name), kBlockSize);
  reopen_store();
  EXPECT_EQ(store_->get_writer_positions().list_positions(0).at(0).index(), 200);
}

}  // namespace
}  // namespace exnode::depot
