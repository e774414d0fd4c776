#include "meta/namespace/usage.h"
#include "namespace_fixture.h"

namespace exnode::meta {
namespace {

using testing::ElementsAre;
using testing::FieldsAre;
using testing::IsEmpty;

constexpr uint32_t kUid = 1000;
constexpr uint32_t kGid = 50;

class QuotasTest : public NamespaceFixture {
 protected:
  Result<pb::Inode> create_owned_file(InodeId directory) {
    auto request = make_create_request(directory, std::to_string(++file_count_), S_IFREG);
    request.set_uid(kUid);
    request.set_gid(kGid);
    return create(request);
  }

  void set_quota(QuotaSubject subject, std::optional<uint64_t> bytes,
                 std::optional<uint64_t> inodes) {
    pb::Quota quota;
    quota.set_subject(subject);
    if (bytes) quota.mutable_limits()->set_bytes(*bytes);
    if (inodes) quota.mutable_limits()->set_inodes(*inodes);
    ASSERT_TRUE(call(op::kSetQuota, kRootInode, quota));
    shards.advance_time(1s);
  }

  /// Returns (policy, bytes, inodes) on shard 0.
  std::vector<std::tuple<uint32_t, uint64_t, uint64_t>> get_usage(QuotaSubject subject) {
    pb::GetUsageRequest request;
    request.add_subjects(subject);
    const auto reply = shards.call(op::kGetUsage, 0, request).value();
    std::vector<std::tuple<uint32_t, uint64_t, uint64_t>> rows;
    for (const auto& part : reply.usages(0).policies()) {
      rows.emplace_back(part.policy(), part.bytes(), part.inodes());
    }
    return rows;
  }

 private:
  int file_count_ = 0;
};

TEST_F(QuotasTest, UsageFollowsWritesPolicyOwnerAndDeletion) {
  const InodeId file = create_owned_file(kRootInode).value().id();
  edit_inode(file, [](pb::Inode& inode) { inode.set_mapped_bytes(700); });
  EXPECT_THAT(get_usage(make_user_subject(kUid)), ElementsAre(FieldsAre(1, 700, 1)));
  shards.run_command(0, [&](CommandContext& context) {
    pb::Inode inode = load_inode(context.store, file).value();
    PolicyUsageEditor usage;
    usage.set_policy(context, inode, 3);
    usage.set_policy(context, inode, 2);
    store_inode_policy(context, inode);
    usage.flush(context.store);
  });
  pb::SetAttributesRequest request;
  request.set_inode(file);
  request.set_uid(7);
  ASSERT_TRUE(call(op::kSetAttributes, file, request));
  EXPECT_THAT(get_usage(make_user_subject(kUid)), IsEmpty());
  EXPECT_THAT(get_usage(make_user_subject(7)), ElementsAre(FieldsAre(2, 700, 1)));
  EXPECT_THAT(get_usage(make_group_subject(kGid)), ElementsAre(FieldsAre(2, 700, 1)));
  ASSERT_EQ(remove(kRootInode, "1"), 0);
  shards.close_session(sessions[0]);
  shards.advance_time(1s);
  EXPECT_THAT(get_usage(make_group_subject(kGid)), IsEmpty());
}

TEST_F(QuotasTest, InodeQuotaCountsAllShardsAndCanBeRemoved) {
  const InodeId remote = create_directory(kRootInode, "remote", 3);
  set_quota(make_group_subject(kGid), std::nullopt, 3);
  ASSERT_TRUE(create_owned_file(kRootInode));
  ASSERT_TRUE(create_owned_file(kRootInode));
  shards.restart_leader(0);
  shards.advance_time(1s);
  EXPECT_TRUE(create_owned_file(remote));
  EXPECT_EQ(get_outcome(create_owned_file(remote)), EDQUOT);
  auto request = make_create_request(kRootInode, "directory", S_IFDIR, 3);
  request.set_gid(kGid);
  EXPECT_EQ(get_outcome(create(request)), EDQUOT);
  set_quota(make_group_subject(kGid), std::nullopt, std::nullopt);
  EXPECT_TRUE(create(request));
}

TEST_F(QuotasTest, ByteQuotaRefusesOnlyGrowth) {
  const pb::Inode file = create_owned_file(kRootInode).value();
  edit_inode(file.id(), [](pb::Inode& inode) { inode.set_mapped_bytes(700); });
  set_quota(make_user_subject(kUid), 1000, std::nullopt);
  const auto check_growth = [&](ShardId shard, uint64_t byte_count) {
    Status status;
    shards.run_command(
        shard, [&](CommandContext& context) { status = check_quota(context, file, byte_count); });
    return status;
  };
  for (const ShardId shard : {0, 1}) {
    EXPECT_TRUE(check_growth(shard, 300));
    EXPECT_EQ(get_outcome(check_growth(shard, 301)), EDQUOT);
  }
  set_quota(make_user_subject(kUid), 10, std::nullopt);
  EXPECT_TRUE(check_growth(0, 0));
}

TEST_F(QuotasTest, HidesOtherUsersAndGroups) {
  ASSERT_TRUE(create_owned_file(kRootInode));
  Caller member{.user = kUid};
  member.rights.add_groups(kGid);
  const auto reply = shards.call(op::kGetUsage, 0, {}, member).value();
  std::vector<QuotaSubject> subjects;
  for (const auto& usage : reply.usages()) subjects.push_back(usage.subject());
  EXPECT_THAT(subjects, ElementsAre(make_user_subject(kUid), make_group_subject(kGid)));
  for (const QuotaSubject subject : {make_user_subject(0), make_group_subject(0)}) {
    pb::GetUsageRequest request;
    request.add_subjects(subject);
    EXPECT_FALSE(shards.call(op::kGetUsage, 0, request, member));
  }
}

}  // namespace
}  // namespace exnode::meta
