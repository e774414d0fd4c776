#include <cstdio>
#include <set>

#include "meta/namespace/directory_table.h"
#include "namespace_fixture.h"

namespace exnode::meta {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;
using OperationsTest = NamespaceFixture;

TEST_F(OperationsTest, CreatesRootWithDefaultPolicy) {
  const pb::Inode root = get_inode(kRootInode);
  EXPECT_EQ(root.mode(), S_IFDIR | 0755);
  EXPECT_EQ(root.policy(), kDefaultPolicy);
  EXPECT_EQ(root.link_count(), 2);
}

TEST_F(OperationsTest, InheritsPolicyAndSetgidAcrossShards) {
  edit_inode(kRootInode, [](pb::Inode& root) {
    root.set_mode(S_IFDIR | S_ISGID | 0777);
    root.set_gid(50);
    root.set_policy(3);
    root.set_is_policy_explicit(true);
  });
  auto request = make_create_request(kRootInode, "directory", S_IFDIR | 0777, 2);
  request.set_umask(027);
  request.set_gid(7);
  const pb::Inode directory = create(request).value();
  EXPECT_EQ(get_shard(directory.id()), 2);
  EXPECT_EQ(directory.mode(), S_IFDIR | S_ISGID | 0750);
  EXPECT_EQ(directory.parent(), kRootInode);
  const pb::Inode file = get_inode(create_file(directory.id(), "file"));
  EXPECT_EQ(file.mode(), S_IFREG | 0644);
  EXPECT_EQ(file.gid(), 50);
  EXPECT_EQ(file.policy(), 3);
  EXPECT_TRUE(file.is_policy_explicit());
  EXPECT_THAT(added_entries,
              ElementsAre(Pair(kRootInode, directory.id()), Pair(directory.id(), file.id())));
}

TEST_F(OperationsTest, CreatesSpecialFiles) {
  auto request = make_create_request(kRootInode, "symlink", S_IFLNK);
  request.set_umask(077);
  EXPECT_EQ(get_outcome(create(request)), ENOENT);
  request.set_symlink_target(std::string(4096, 'x'));
  EXPECT_EQ(get_outcome(create(request)), ENAMETOOLONG);
  request.set_symlink_target("target");
  const pb::Inode symlink = create(request).value();
  EXPECT_EQ(symlink.mode(), S_IFLNK | 0777);
  EXPECT_EQ(symlink.size(), 6);
  request = make_create_request(kRootInode, "device", S_IFBLK | 0600);
  request.set_device(0x801);
  EXPECT_EQ(create(request).value().device(), 0x801);
  EXPECT_EQ(get_outcome(create(make_create_request(kRootInode, "untyped", 0600))), EINVAL);
}

TEST_F(OperationsTest, ValidatesNames) {
  const auto create_named = [&](const std::string& name) {
    return get_outcome(create(make_create_request(kRootInode, name, S_IFREG)));
  };
  EXPECT_EQ(create_named(std::string(255, '\xff')), 0);
  EXPECT_EQ(create_named("new\nline"), 0);
  EXPECT_EQ(create_named(std::string(256, 'x')), ENAMETOOLONG);
  EXPECT_EQ(get_outcome(look_up(kRootInode, std::string(256, 'x'))), ENAMETOOLONG);
  EXPECT_EQ(create_named(""), ENOENT);
  EXPECT_EQ(create_named(".."), EINVAL);
  EXPECT_EQ(create_named("a/b"), EINVAL);
  EXPECT_EQ(get_outcome(look_up(create_file(kRootInode, "file"), "x")), ENOTDIR);
  EXPECT_EQ(get_outcome(look_up(999'999, "x")), ESTALE);
}

TEST_F(OperationsTest, EnforcesLinkRules) {
  const InodeId directory = create_directory(kRootInode, "directory", 1);
  const InodeId file = create_file(kRootInode, "file");
  EXPECT_EQ(link(kRootInode, "alias", directory), EPERM);
  edit_inode(file, [](pb::Inode& inode) { inode.set_link_count(op::kMaxLinkCount); });
  EXPECT_EQ(link(directory, "alias", file), EMLINK);
  edit_inode(file, [](pb::Inode& inode) { inode.set_link_count(1); });
  EXPECT_EQ(remove(kRootInode, "file"), 0);
  EXPECT_EQ(link(directory, "alias", file), ENOENT);
  EXPECT_EQ(rename(kRootInode, "directory", kRootInode, "x", RENAME_WHITEOUT), EINVAL);
  EXPECT_THAT(find_errors(), IsEmpty());
}

TEST_F(OperationsTest, UpdatesTimesOnlyOnSuccess) {
  const InodeId source = create_directory(kRootInode, "source", 1);
  const InodeId target = create_directory(kRootInode, "target", 2);
  const InodeId file = create_file(source, "file");
  const int64_t creation_time = shards.get_wall_time_ns();
  shards.advance_time(1s);
  EXPECT_EQ(rename(source, "file", target, "absent", RENAME_EXCHANGE), ENOENT);
  EXPECT_EQ(get_inode(source).mtime_ns(), creation_time);
  EXPECT_EQ(rename(source, "file", target, "file"), 0);
  for (const InodeId id : {source, target}) {
    EXPECT_EQ(get_inode(id).mtime_ns(), shards.get_wall_time_ns());
    EXPECT_EQ(get_inode(id).ctime_ns(), shards.get_wall_time_ns());
  }
  EXPECT_EQ(get_inode(file).ctime_ns(), shards.get_wall_time_ns());
  EXPECT_EQ(get_inode(file).mtime_ns(), creation_time);
}

TEST_F(OperationsTest, AccessTimeNeverMovesBackOrChangesCtime) {
  const pb::Inode file = get_inode(create_file(kRootInode, "file"));
  shards.advance_time(1s);
  pb::UpdateAccessTimesRequest request;
  for (const int64_t offset : {100, 50}) {
    request.add_inodes(file.id());
    request.add_atime_ns(file.atime_ns() + offset);
  }
  ASSERT_TRUE(call(op::kUpdateAccessTimes, file.id(), request));
  EXPECT_EQ(get_inode(file.id()).atime_ns(), file.atime_ns() + 100);
  EXPECT_EQ(get_inode(file.id()).ctime_ns(), file.ctime_ns());
}

TEST_F(OperationsTest, EntryChangeInvalidatesDirectoryLease) {
  const uint64_t version = get_inode(kRootInode).version();
  shards.invalidated.clear();
  const auto reply = call(op::kCreate, kRootInode, make_create_request(kRootInode, "f", S_IFREG));
  EXPECT_THAT(shards.invalidated, ElementsAre(LeaseKey{kRootInode, "f"}, LeaseKey{kRootInode}));
  EXPECT_THAT(shards.lease_offers, Contains(LeaseKey{reply->inode().id()}));
  ASSERT_EQ(reply->changed_inodes_size(), 1);
  EXPECT_GT(reply->changed_inodes(0).version(), version);
  shards.invalidated.clear();
  EXPECT_EQ(remove(kRootInode, "f"), 0);
  EXPECT_THAT(shards.invalidated, Contains(LeaseKey{reply->inode().id()}));
  EXPECT_THAT(shards.invalidated, Contains(LeaseKey{kRootInode}));
  shards.invalidated.clear();
  create_directory(kRootInode, "d", 1);
  EXPECT_THAT(shards.invalidated, Contains(LeaseKey{kRootInode}));
}

TEST_F(OperationsTest, ListsEachStableEntryOnceUnderConcurrentChange) {
  constexpr int kCount = 2000;
  for (int index = 0; index < kCount; ++index) {
    create_file(kRootInode, fmt::format("stable{}", index));
    create_file(kRootInode, fmt::format("removed{}", index));
  }
  std::multiset<std::string> stable_names;
  uint64_t cookie = 0;
  for (int page_index = 0;; ++page_index) {
    const auto page = read_directory(kRootInode, cookie, 7).value();
    for (const auto& entry : page.entries()) {
      ASSERT_GT(entry.cookie(), std::max<uint64_t>(cookie, 2));
      ASSERT_LE(entry.cookie(), INT64_MAX);
      cookie = entry.cookie();
      if (entry.name().starts_with("stable")) stable_names.insert(entry.name());
    }
    if (!page.has_more()) break;
    ASSERT_EQ(remove(kRootInode, fmt::format("removed{}", page_index)), 0);
    create_file(kRootInode, fmt::format("added{}", page_index));
  }
  EXPECT_EQ(stable_names.size(), kCount);
  EXPECT_EQ(std::set(stable_names.begin(), stable_names.end()).size(), kCount);
}

TEST(EntryBucketTest, CollidingNamesKeepDistinctStableCookies) {
  MemoryStore store;
  const auto assign = [&](const char* name, InodeId inode) {
    EntryBucket bucket(store, kRootInode, 42);
    bucket.edit_entry(name).set_inode(inode);
    bucket.flush(store);
  };
  assign("a", 10);
  assign("b", 11);
  assign("c", 12);
  assign("a", 0);
  assign("d", 13);
  std::vector<std::pair<std::string, uint64_t>> entries;
  scan_entries(store, kRootInode, 0, [&](const pb::DirectoryEntry& entry) {
    entries.emplace_back(entry.name(), entry.cookie());
    return true;
  });
  EXPECT_THAT(entries, ElementsAre(Pair("d", 672), Pair("b", 673), Pair("c", 674)));
}

}  // namespace
}  // namespace exnode::meta
