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

}  // namespace
}  // namespace exnode::depot
