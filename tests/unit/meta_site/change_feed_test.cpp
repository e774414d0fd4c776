#include "protocol/operations/change_feed.h"

#include "meta/changes/module.h"
#include "meta/layout/lineage.h"
#include "unit/meta_namespace/namespace_fixture.h"

namespace exnode::meta {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

void register_modules(Registry& registry) {
  register_change_feed(registry);
  register_lineage(registry);
}

class ChangeFeedTest : public testing::Test, public TestNamespace {
 protected:
  ChangeFeedTest() : TestNamespace(register_modules) {}

  pb::ChangePosition get_position(ShardId shard = 0) {
    return shards.call(op::kReadChangeFeed, shard, {}).value().position();
  }

  Result<pb::ReadChangeFeedReply> read_page(const pb::ChangePosition& position, ShardId shard = 0,
                                            uint32_t limit = 1000) {
    pb::ReadChangeFeedRequest request;
    *request.mutable_position() = position;
    request.set_limit(limit);
    return shards.call(op::kReadChangeFeed, shard, request);
  }

  /// Returns lines such as "KIND_RENAME new old".
  std::vector<std::string> list_changes(const pb::ChangePosition& position, ShardId shard = 0) {
    std::vector<std::string> lines;
    const auto page = read_page(position, shard).value();
    for (const pb::FileChange& change : page.changes()) {
      std::string& line = lines.emplace_back(pb::FileChange::Kind_Name(change.kind()));
      for (const auto& name : change.names()) line += " " + name.name();
      if (change.has_old_name()) line += " " + change.old_name().name();
      if (change.has_unknown_names()) line += " ?";
    }
    return lines;
  }

  void write_file(InodeId file) {
    edit_inode(file, [](pb::Inode& inode) { inode.set_data_version(inode.data_version() + 1); });
  }

  void set_retention(Duration duration, uint64_t max_change_count) {
    pb::ChangeRetention retention;
    retention.set_duration_ns(duration.count());
    retention.set_max_change_count(max_change_count);
    ASSERT_TRUE(call(op::kSetChangeRetention, kRootInode, retention));
  }
};

TEST_F(ChangeFeedTest, RecordsEachKindOnceAndInOrder) {
  const auto start = get_position();
  const InodeId file = create_file(kRootInode, "a");
  create_file(kRootInode, "b");
  write_file(file);
  edit_inode(file, [](pb::Inode& inode) { inode.set_uid(5); });
  ASSERT_EQ(rename(kRootInode, "a", kRootInode, "b", RENAME_EXCHANGE), 0);
  ASSERT_EQ(rename(kRootInode, "b", kRootInode, "a"), 0);
  ASSERT_EQ(remove(kRootInode, "missing"), ENOENT);
  ASSERT_EQ(remove(kRootInode, "a"), 0);
  EXPECT_THAT(list_changes(start),
              ElementsAre("KIND_CREATE a", "KIND_CREATE b", "KIND_WRITE a", "KIND_ATTRIBUTES a",
                          "KIND_RENAME a b", "KIND_RENAME b a", "KIND_REMOVE a", "KIND_RENAME a b",
                          "KIND_REMOVE a"));
}

TEST_F(ChangeFeedTest, OmitsPoliciesAndAccessTimes) {
  const InodeId file = create_file(kRootInode, "a");
  const auto start = get_position();
  shards.run_command(
      0, [&](CommandContext& context) { store_inode_policy(context, get_inode(file)); });
  pb::UpdateAccessTimesRequest request;
  request.add_inodes(file);
  request.add_atime_ns(shards.get_wall_time_ns() + 1);
  ASSERT_EQ(call(op::kUpdateAccessTimes, file, request).value().changed_inodes_size(), 1);
  EXPECT_THAT(list_changes(start), IsEmpty());
}

TEST_F(ChangeFeedTest, RenameBetweenShardsIsRecordedByItsTargetAndItsInode) {
  const InodeId source = create_directory(kRootInode, "source", 1);
  const InodeId target = create_directory(kRootInode, "target", 2);
  create_file(source, "old");
  const auto source_start = get_position(1);
  const auto target_start = get_position(2);
  ASSERT_EQ(rename(source, "old", target, "new"), 0);
  EXPECT_THAT(list_changes(source_start, 1),
              ElementsAre("KIND_ATTRIBUTES source", "KIND_LINKS_CHANGED new"));
  EXPECT_THAT(list_changes(target_start, 2), ElementsAre("KIND_RENAME new old"));
}

TEST_F(ChangeFeedTest, WriteListsTheNamesOfAFileOrSaysThatSomeAreUnknown) {
  const InodeId file = create_file(kRootInode, "a");
  ASSERT_EQ(link(kRootInode, "b", file), 0);
  auto start = get_position();
  write_file(file);
  EXPECT_THAT(list_changes(start), ElementsAre("KIND_WRITE b a"));
  for (int index = 0; index < 10; ++index)
    ASSERT_EQ(link(kRootInode, std::to_string(index), file), 0);
  start = get_position();
  write_file(file);
  EXPECT_THAT(list_changes(start), ElementsAre(testing::EndsWith(" ?")));
}

TEST_F(ChangeFeedTest, TrimsByCountAndByAge) {
  const InodeId directory = create_directory(kRootInode, "directory", 1);
  const auto start = get_position(1);
  for (int index = 0; index < 1500; ++index) create_file(directory, std::to_string(index));
  const auto middle = read_page(start, 1, 1400).value().position();
  const auto end = get_position(1);
  set_retention(1min, 100);
  shards.advance_time(10s);
  EXPECT_THAT(read_page(start, 1).error().message, HasSubstr("expired"));
  EXPECT_EQ(read_page(middle, 1).value().changes_size(), 100);

  create_file(directory, "recent");
  shards.advance_time(58s);
  EXPECT_THAT(read_page(middle, 1).error().message, HasSubstr("expired"));
  EXPECT_THAT(list_changes(end, 1), ElementsAre("KIND_CREATE recent"));
}

TEST_F(ChangeFeedTest, RefusesAPositionOfAnotherHistory) {
  create_file(kRootInode, "a");
  const auto position = get_position();
  auto future_position = position;
  future_position.set_sequence(position.sequence() + 1);
  EXPECT_THAT(read_page(future_position).error().message, HasSubstr("restore"));
  shards.advance_time(1s);
  create_file(kRootInode, "b");
  EXPECT_THAT(read_page(future_position).error().message, HasSubstr("restore"));

  ASSERT_TRUE(read_page(position));
  ASSERT_TRUE(shards.call(op::kRecordRollback, 0, {}));
  EXPECT_THAT(read_page(position).error().message, HasSubstr("restore"));
  ASSERT_TRUE(shards.call(op::kAcceptRollback, 0, {}));
  EXPECT_THAT(read_page(position).error().message, HasSubstr("restore"));
}

}  // namespace
}  // namespace exnode::meta
