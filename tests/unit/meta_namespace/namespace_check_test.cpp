#include "meta/namespace/directory_table.h"
#include "namespace_fixture.h"

namespace exnode::meta {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::UnorderedElementsAre;

class NamespaceCheckTest : public NamespaceFixture {
 protected:
  /// Changes one entry and nothing else.
  void overwrite_entry(InodeId parent, const std::string& name, InodeId inode, uint32_t type) {
    shards.run_command(get_shard(parent), [&](CommandContext& context) {
      EntryBucket bucket(context.store, parent, EntryBucket::hash_name(parent, name));
      bucket.edit_entry(name).set_inode(inode);
      bucket.edit_entry(name).set_type(type);
      bucket.flush(context.store);
    });
  }

  const InodeId outer = create_directory(kRootInode, "outer", 1);
  const InodeId inner = create_directory(outer, "inner", 2);
  const InodeId file = create_file(inner, "file");
};

TEST_F(NamespaceCheckTest, CountsConsistentTree) {
  const auto report = client::check_namespace(client).value();
  EXPECT_EQ(report.inode_count, 4);
  EXPECT_EQ(report.entry_count, 3);
  EXPECT_EQ(report.error_count, 0);
}

TEST_F(NamespaceCheckTest, FindsWrongLinkCountsAndParent) {
  edit_inode(file, [](pb::Inode& inode) { inode.set_link_count(2); });
  edit_inode(inner, [](pb::Inode& inode) { inode.set_parent(kRootInode); });
  edit_inode(outer, [](pb::Inode& inode) { inode.set_link_count(7); });
  EXPECT_THAT(find_errors(),
              UnorderedElementsAre(HasSubstr("link count 2 and 1 names"), HasSubstr("has parent 1"),
                                   HasSubstr("link count 7 and 1 subdirectories")));
}

TEST_F(NamespaceCheckTest, FindsDanglingEntryAndUnreachableInode) {
  overwrite_entry(inner, "file", make_id(3, 999), S_IFREG);
  EXPECT_THAT(find_errors(),
              UnorderedElementsAre(HasSubstr("does not exist"), HasSubstr("unreachable")));
}

TEST_F(NamespaceCheckTest, FindsDetachedCycleWhoseCountsAgree) {
  overwrite_entry(kRootInode, "outer", 0, 0);
  overwrite_entry(inner, "outer", outer, S_IFDIR);
  const auto add_subdirectories = [&](InodeId directory, int count) {
    edit_inode(directory, [&](pb::Inode& inode) {
      inode.set_link_count(inode.link_count() + count);
      inode.set_entry_count(inode.entry_count() + count);
    });
  };
  add_subdirectories(kRootInode, -1);
  add_subdirectories(inner, 1);
  edit_inode(outer, [&](pb::Inode& inode) { inode.set_parent(inner); });
  EXPECT_THAT(find_errors(), ElementsAre(HasSubstr("cycle of 2 directories")));
  EXPECT_THAT(client::resolve_paths(client, std::array{file}).value(), ElementsAre(""));
}

TEST_F(NamespaceCheckTest, ReportsNothingUnderConcurrentChange) {
  std::vector<InodeId> directories = {kRootInode, outer, inner};
  std::vector<InodeId> files = {file};
  std::mt19937 random(1);
  int running_count = 0;
  const auto pick = [&](const auto& ids) { return ids[random() % ids.size()]; };
  // Lost replies keep transactions half finished across the calls of the check.
  shards.call_filter = [&](auto&&...) {
    return random() % 4 == 0 ? TestShards::Delivery::kDropReply : TestShards::Delivery::kDeliver;
  };
  client.before_call = [&] {
    if (random() % 2 == 0) shards.advance_time(kTickInterval);
    if (running_count >= 4) return;
    ++running_count;
    const InodeId directory = pick(directories);
    const std::string name = std::to_string(random() % 4);
    const auto send = [&](const auto& operation, const auto& request, std::vector<InodeId>* ids) {
      shards.call_async(operation, get_shard(directory), request, get_caller(directory),
                        [&, ids](Result<pb::MutationReply> reply) {
                          --running_count;
                          if (reply && ids && ids->size() < 8) ids->push_back(reply->inode().id());
                        });
    };
    switch (random() % 5) {
      case 0:
        return send(op::kCreate, make_create_request(directory, name, S_IFDIR, random() % 5),
                    &directories);
      case 1:
        return send(op::kLink, make_link_request(directory, name, pick(files)), nullptr);
      case 2:
        return send(op::kRemove, make_remove_request(directory, name, random() % 2), nullptr);
      default:
        return send(op::kRename, make_rename_request(directory, name, pick(directories), "0"),
                    nullptr);
    }
  };
  for (int round = 0; round < 20; ++round) ASSERT_THAT(find_errors(), IsEmpty()) << round;
  EXPECT_TRUE(shards.run_until([&] { return running_count == 0; }));
}

TEST_F(NamespaceCheckTest, WaitsForStalledMkdirWhoseInodeHasNoEntryYet) {
  shards.call_filter = [](auto&&...) { return TestShards::Delivery::kDropReply; };
  shards.call_async(op::kCreate, 0, make_create_request(kRootInode, "stalled", S_IFDIR, 3),
                    get_caller(kRootInode), [](auto) {});
  int call_count = 0;
  client.before_call = [&] {
    // A check that does not wait makes fewer calls.
    if (++call_count != 150) return;
    shards.call_filter = nullptr;
    shards.advance_time(kTickInterval);
  };
  EXPECT_THAT(find_errors(), IsEmpty());
  EXPECT_FALSE(has_pending_transactions());
}

TEST_F(NamespaceCheckTest, ResolvesPaths) {
  const InodeId unlinked = create_file(outer, "unlinked");
  ASSERT_EQ(remove(outer, "unlinked"), 0);
  EXPECT_THAT(client::resolve_paths(client, std::array{file, kRootInode, unlinked, inner}).value(),
              ElementsAre("/outer/inner/file", "/", "", "/outer/inner"));
}

}  // namespace
}  // namespace exnode::meta
