#include "protocol/operations/trash.h"

#include "exnode/inode_flags.h"
#include "meta/namespace/trash_table.h"
#include "namespace_fixture.h"

namespace exnode::meta {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

constexpr uint32_t kOwner = 1000;
constexpr uint32_t kRemover = 1001;
constexpr uint32_t kOtherUser = 1002;

class TrashTest : public NamespaceFixture {
 protected:
  TrashTest() {
    for (ShardId shard = 0; shard < kShardCount; ++shard)
      CHECK(shards.call(op::kStartTrash, shard, {}));
  }

  int remove_to_trash(InodeId directory, const std::string& name, std::optional<Duration> period,
                      bool is_directory = false) {
    pb::RemoveRequest request = make_remove_request(directory, name, is_directory);
    request.mutable_trash()->set_user(kRemover);
    if (period) request.mutable_trash()->set_period_ms(*period / 1ms);
    return get_outcome(call(op::kRemove, directory, request));
  }

  std::vector<pb::TrashEntry> list_entries(ShardId shard, uint32_t user = 0) {
    const auto reply = shards.call(op::kListTrash, shard, {}, {.user = user}).value();
    return {reply.entries().begin(), reply.entries().end()};
  }

  int restore(const pb::TrashEntry& entry, uint32_t user = kRemover) {
    pb::LinkRequest request = make_link_request(entry.directory(), entry.name(), entry.inode());
    request.mutable_trash()->set_user(user);
    *request.mutable_trash()->mutable_restored_entry() = entry.key();
    return get_outcome(call(op::kLink, entry.directory(), request));
  }

  pb::PurgeTrashReply purge(const pb::TrashEntry& entry, uint32_t user) {
    pb::PurgeTrashRequest request;
    *request.add_keys() = entry.key();
    return shards.call(op::kPurgeTrash, get_shard(entry.inode()), request, {.user = user}).value();
  }

  /// Closes the mounts' sessions, so that nothing delays the deletion of an unlinked inode.
  void run_without_mounts(Duration duration) {
    for (const SessionId session : sessions) shards.close_session(session);
    shards.advance_time(duration);
    for (ShardId shard = 0; shard < kShardCount; ++shard)
      sessions[shard] = shards.open_session(shard);
  }
};

TEST_F(TrashTest, RestoresATreeWithHardLinksAcrossShards) {
  const InodeId directory = create_directory(kRootInode, "directory", 1);
  const InodeId file = create_file(directory, "file");
  ASSERT_EQ(link(kRootInode, "link", file), 0);
  ASSERT_EQ(remove_to_trash(directory, "file", 1h), 0);
  ASSERT_EQ(remove_to_trash(kRootInode, "link", 1h), 0);
  ASSERT_EQ(remove_to_trash(kRootInode, "directory", 1h, true), 0);
  run_without_mounts(5s);
  EXPECT_THAT(find_errors(), IsEmpty());

  const auto entries = list_entries(1);
  ASSERT_THAT(entries, SizeIs(3));
  EXPECT_EQ(restore(entries[0]), ENOENT);  // Its directory is still removed.
  for (const int index : {2, 0, 1}) EXPECT_EQ(restore(entries[index]), 0);
  EXPECT_EQ(look_up(directory, "file"), file);
  EXPECT_EQ(look_up(kRootInode, "link"), file);
  EXPECT_EQ(get_inode(file).link_count(), 2);
  EXPECT_EQ(get_inode(directory).link_count(), 2);
  EXPECT_THAT(find_errors(), IsEmpty());
  run_without_mounts(2h);
  EXPECT_THAT(deleted_inodes, IsEmpty());
}

TEST_F(TrashTest, KeepsAReplacedFileAndNeverOverwritesItsSuccessor) {
  const InodeId old_file = create_file(kRootInode, "file");
  const InodeId directory = create_directory(kRootInode, "directory", 2);
  const InodeId new_file = create_file(directory, "new");
  pb::RenameRequest request = make_rename_request(directory, "new", kRootInode, "file");
  request.mutable_trash()->set_period_ms(1000);
  ASSERT_EQ(get_outcome(call(op::kRename, directory, request)), 0);
  pb::TrashEntry entry = list_entries(0).at(0);
  EXPECT_EQ(restore(entry, 0), EEXIST);
  EXPECT_EQ(look_up(kRootInode, "file"), new_file);
  entry.set_name("old");
  EXPECT_EQ(restore(entry, 0), 0);
  EXPECT_EQ(look_up(kRootInode, "old"), old_file);
  entry.set_name("again");
  EXPECT_EQ(restore(entry, 0), ENOENT);
}

TEST_F(TrashTest, ExpiresManyEntriesAfterAFailoverAndNoneEarly) {
  constexpr size_t kFileCount = 3 * op::kMaxTrashBatch;
  for (size_t index = 0; index < kFileCount; ++index) {
    create_file(kRootInode, "file");
    ASSERT_EQ(remove_to_trash(kRootInode, "file", index == 0 ? 1h : 10s), 0);
  }
  run_without_mounts(9s);
  EXPECT_THAT(list_entries(0), SizeIs(kFileCount));
  shards.restart_leader(0);
  run_without_mounts(3s);
  EXPECT_THAT(list_entries(0), SizeIs(1));
  EXPECT_THAT(deleted_inodes, SizeIs(kFileCount - 1));
  // The list of unlinked inodes has run ahead of the log.
  const InodeId file = create_file(kRootInode, "file");
  ASSERT_EQ(remove_to_trash(kRootInode, "file", 0s), 0);
  run_without_mounts(1s);
  EXPECT_FALSE(has_inode(file));
}

TEST_F(TrashTest, KeepsAFileUntilItsLastNameHasExpired) {
  const InodeId file = create_file(kRootInode, "kept");
  ASSERT_EQ(link(kRootInode, "other", file), 0);
  ASSERT_EQ(remove_to_trash(kRootInode, "kept", 10s), 0);
  ASSERT_EQ(remove_to_trash(kRootInode, "other", 0s), 0);
  run_without_mounts(9s);
  EXPECT_TRUE(has_inode(file));
  run_without_mounts(2s);
  EXPECT_THAT(deleted_inodes, ElementsAre(file));
}

TEST_F(TrashTest, KeepsTheRemovedAncestorsOfAnEntry) {
  const InodeId parent = create_directory(kRootInode, "parent", 1);
  const InodeId directory = create_directory(parent, "directory", 2);
  create_file(directory, "file");
  ASSERT_EQ(remove_to_trash(directory, "file", 10s), 0);
  ASSERT_EQ(remove_to_trash(parent, "directory", 1s, true), 0);
  ASSERT_EQ(remove(kRootInode, "parent", true), 0);
  run_without_mounts(9s);
  EXPECT_THAT(deleted_inodes, IsEmpty());
  run_without_mounts(2s);
  EXPECT_THAT(deleted_inodes, SizeIs(3));
}

TEST_F(TrashTest, ServesOnlyTheOwnerTheRemoverAndRoot) {
  edit_inode(create_file(kRootInode, "file"), [](pb::Inode& inode) { inode.set_uid(kOwner); });
  ASSERT_EQ(remove_to_trash(kRootInode, "file", 1h), 0);
  EXPECT_THAT(list_entries(0, kOtherUser), IsEmpty());
  EXPECT_THAT(list_entries(0, kRemover), SizeIs(1));
  const pb::TrashEntry entry = list_entries(0, kOwner).at(0);
  pb::ListTrashRequest request;
  request.set_user(kOwner);
  EXPECT_FALSE(shards.call(op::kListTrash, 0, request, {.user = kOtherUser}));
  EXPECT_EQ(restore(entry, kOtherUser), EPERM);
  EXPECT_EQ(purge(entry, kRemover).denied_count(), 1);
  EXPECT_EQ(purge(entry, kOwner).purged_count(), 1);
  EXPECT_THAT(list_entries(0, kRemover), IsEmpty());
}

TEST_F(TrashTest, RefusesARemovalWithoutAPeriodAlsoOnANewShard) {
  shards.set_cluster(make_test_map(kShardCount + 1));
  sessions.push_back(shards.open_session(kShardCount));
  const InodeId directory = create_directory(kRootInode, "directory", kShardCount);
  const InodeId file = create_file(directory, "file");
  EXPECT_EQ(remove_to_trash(directory, "file", std::nullopt),
            -static_cast<int>(ErrorCode::kOutdatedPermissions));
  EXPECT_EQ(look_up(directory, "file"), file);
}

TEST_F(TrashTest, LooksUpThePeriodForAMountThatSendsNoOptions) {
  const InodeId tree = create_directory(kRootInode, "tree", 1);
  const InodeId directory = create_directory(create_directory(tree, "middle", 2), "directory", 3);
  edit_inode(tree, [](pb::Inode& inode) { inode.set_trash_period_ms(10'000); });
  const InodeId outside_file = create_file(kRootInode, "file");
  for (const char* name : {"removed", "replaced", "new"}) create_file(directory, name);
  ASSERT_EQ(remove(directory, "removed"), 0);
  ASSERT_EQ(rename(directory, "new", directory, "replaced"), 0);
  ASSERT_EQ(remove(kRootInode, "file"), 0);
  run_without_mounts(9s);
  EXPECT_THAT(list_entries(3), SizeIs(2));
  EXPECT_THAT(deleted_inodes, ElementsAre(outside_file));

  shards.call_filter = [](const op::Descriptor&, ShardId, ShardId target) {
    return target == 2 ? TestShards::Delivery::kDropRequest : TestShards::Delivery::kDeliver;
  };
  EXPECT_EQ(remove(directory, "replaced"), kBusyOutcome);
  EXPECT_NE(look_up(directory, "replaced").value(), 0);
}

TEST_F(TrashTest, MarksADirectoryWhoseEntriesItsOwnerCannotAllSee) {
  for (const uint32_t file_owner : {kOwner, kOtherUser}) {
    const InodeId directory = create_directory(kRootInode, "directory", 1);
    edit_inode(directory, [](pb::Inode& inode) { inode.set_uid(kOwner); });
    for (const uint32_t uid : {kOwner, file_owner, kOwner}) {
      edit_inode(create_file(directory, "file"), [&](pb::Inode& inode) { inode.set_uid(uid); });
      ASSERT_EQ(remove_to_trash(directory, "file", 1h), 0);
    }
    ASSERT_EQ(remove_to_trash(kRootInode, "directory", 1h, true), 0);
    EXPECT_EQ(list_entries(1, kOwner).back().may_have_hidden_entries(), file_owner != kOwner);
    EXPECT_FALSE(list_entries(1).back().may_have_hidden_entries());
  }
}

TEST_F(TrashTest, KeepsThePeriodWhateverTheWallClockShows) {
  constexpr Duration kYear = std::chrono::days(365);
  for (const Duration error : {kYear, -kYear}) {
    for (const bool is_wrong_at_removal : {false, true}) {
      create_file(kRootInode, "file");
      shards.wall_clock_error = is_wrong_at_removal ? error : 0s;
      ASSERT_EQ(remove_to_trash(kRootInode, "file", 1min), 0);
      shards.wall_clock_error = is_wrong_at_removal ? 0s : error;
      shards.restart_leader(0);
      shards.advance_time(59s);
      EXPECT_THAT(list_entries(0), SizeIs(1));
      shards.advance_time(2s);
      EXPECT_THAT(list_entries(0), IsEmpty());
    }
  }
}

TEST_F(TrashTest, GivesAnEntryToTheNewOwnerOfItsFile) {
  const InodeId file = create_file(kRootInode, "file");
  ASSERT_EQ(link(kRootInode, "link", file), 0);
  pb::SetAttributesRequest change;
  change.set_inode(file);
  change.set_uid(kOwner);
  ASSERT_EQ(get_outcome(call(op::kSetAttributes, file, change)), 0);
  ASSERT_EQ(remove_to_trash(kRootInode, "link", 1h), 0);
  for (const uint32_t owner : {kRemover, kOtherUser}) {
    change.set_uid(owner);
    ASSERT_EQ(get_outcome(call(op::kSetAttributes, file, change)), 0);
  }
  EXPECT_THAT(list_entries(0, kOwner), IsEmpty());
  EXPECT_THAT(list_entries(0, kRemover), SizeIs(1));
  const pb::TrashEntry entry = list_entries(0, kOtherUser).at(0);
  EXPECT_EQ(restore(entry, kOwner), EPERM);
  EXPECT_EQ(purge(entry, kOwner).denied_count(), 1);
  EXPECT_EQ(purge(entry, kOtherUser).purged_count(), 1);
  EXPECT_THAT(list_entries(0, kRemover), IsEmpty());
}

class InodeFlagsTest : public NamespaceFixture {
 protected:
  int set_flags(InodeId inode, uint32_t flags) {
    pb::SetAttributesRequest request;
    request.set_inode(inode);
    request.set_flags(flags);
    return get_outcome(call(op::kSetAttributes, inode, request));
  }
};

TEST_F(InodeFlagsTest, ProtectsAFileWhoseNameIsOnAnotherShard) {
  const InodeId directory = create_directory(kRootInode, "directory", 1);
  const InodeId file = create_file(directory, "file");
  ASSERT_EQ(link(kRootInode, "link", file), 0);
  create_file(kRootInode, "other");
  pb::SetAttributesRequest change;
  change.set_inode(file);
  change.set_mode(0777);
  pb::SetXattrRequest xattr;
  xattr.set_inode(file);
  xattr.set_name("user.name");
  xattr.set_value("value");
  for (const uint32_t flags : {kImmutableFlag, kAppendOnlyFlag}) {
    ASSERT_EQ(set_flags(file, flags), 0);
    EXPECT_EQ(remove(kRootInode, "link"), EPERM);
    EXPECT_EQ(rename(kRootInode, "other", kRootInode, "link"), EPERM);
    EXPECT_EQ(rename(directory, "file", kRootInode, "new"), EPERM);
    EXPECT_EQ(rename(kRootInode, "link", kRootInode, "new"), EPERM);
    EXPECT_EQ(rename(kRootInode, "other", kRootInode, "link", RENAME_EXCHANGE), EPERM);
    EXPECT_EQ(link(kRootInode, "new", file), EPERM);
    EXPECT_EQ(get_outcome(call(op::kSetAttributes, file, change)), EPERM);
    EXPECT_EQ(get_outcome(call(op::kSetXattr, file, xattr)), EPERM);
  }
  EXPECT_EQ(set_flags(file, 1), EOPNOTSUPP);
  ASSERT_EQ(set_flags(file, 0), 0);
  EXPECT_EQ(remove(kRootInode, "link"), 0);
  EXPECT_THAT(find_errors(), IsEmpty());
}

TEST_F(InodeFlagsTest, LetsOnlyAnAppendOnlyDirectoryGainEntries) {
  const InodeId directory = create_directory(kRootInode, "directory", 1);
  const InodeId file = create_file(kRootInode, "file");
  ASSERT_EQ(set_flags(directory, kImmutableFlag), 0);
  EXPECT_EQ(link(directory, "link", file), EPERM);
  EXPECT_EQ(remove(kRootInode, "directory", true), EPERM);
  ASSERT_EQ(set_flags(directory, kAppendOnlyFlag), 0);
  EXPECT_EQ(rename(kRootInode, "file", directory, "file"), 0);
  EXPECT_EQ(rename(directory, "file", directory, "new"), EPERM);
  EXPECT_EQ(remove(directory, "file"), EPERM);
  EXPECT_THAT(find_errors(), IsEmpty());
}

}  // namespace
}  // namespace exnode::meta
