#include "namespace_fixture.h"
#include "protocol/operations/quota.h"

namespace exnode::meta {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::Not;

class UnlinkedInodesTest : public NamespaceFixture {
 protected:
  /// Reports as a mount does, until it has seen the whole list, and lets the shard act on it.
  void report(SessionId session, const std::vector<InodeId>& open_inodes = {}) {
    shards.advance_time(500ms);
    send_reports(session, open_inodes);
    shards.advance_time(500ms);
  }

  void send_reports(SessionId session, const std::vector<InodeId>& open_inodes = {}) {
    pb::ReportUnlinkedRequest request;
    request.mutable_open_inodes()->Add(open_inodes.begin(), open_inodes.end());
    while (true) {
      const auto reply = shards.call(op::kReportUnlinked, 0, request, {session}).value();
      if (reply.inodes().empty()) break;
      request.set_cursor(reply.cursor());
    }
  }

  InodeId create_unlinked_file() {
    const InodeId file = create_file(kRootInode, "file");
    EXPECT_EQ(remove(kRootInode, "file"), 0);
    return file;
  }

  void set_user_quota(uint32_t user) {
    pb::Quota quota;
    quota.set_subject(make_user_subject(user));
    quota.mutable_limits()->set_inodes(100);
    ASSERT_TRUE(call(op::kSetQuota, kRootInode, quota));
    shards.advance_time(1s);
  }

  /// Does not advance the time.
  void start_quota_refresh() {
    shards.call_async(op::kRefreshQuotas, 0, pb::Empty(), {},
                      [this](const auto& reply) { is_refreshed_ = reply.has_value(); });
    shards.run_until_idle();
  }

  bool is_refreshed_ = false;
};

TEST_F(UnlinkedInodesTest, WaitsForEveryMountButNoMigrator) {
  const SessionId silent_mount = shards.open_session(0);
  const SessionId migrator = shards.open_session(0, false);
  const InodeId file = create_unlinked_file();
  report(sessions[0]);
  EXPECT_EQ(get_inode(file).link_count(), 0);
  EXPECT_THAT(shards.signals, Contains(std::pair(silent_mount, op::Signal::kUnlinkedInodes)));
  EXPECT_THAT(shards.signals, Not(Contains(std::pair(migrator, op::Signal::kUnlinkedInodes))));
  shards.close_session(silent_mount);
  shards.advance_time(500ms);
  EXPECT_THAT(deleted_inodes, ElementsAre(file));
  EXPECT_FALSE(has_inode(file));
}

TEST_F(UnlinkedInodesTest, KeepsOpenInodeThroughFailover) {
  const InodeId open_file = create_unlinked_file();
  const InodeId closed_file = create_unlinked_file();
  report(sessions[0], {open_file});
  EXPECT_THAT(deleted_inodes, ElementsAre(closed_file));
  shards.restart_leader(0);
  shards.advance_time(10s);
  report(sessions[0], {open_file});
  EXPECT_TRUE(has_inode(open_file));
  report(sessions[0]);
  EXPECT_THAT(deleted_inodes, ElementsAre(closed_file, open_file));
  shards.signals.clear();
  shards.advance_time(10s);
  EXPECT_THAT(shards.signals, IsEmpty());
}

TEST_F(UnlinkedInodesTest, QuotaRefreshWaitsForNoInodeWithoutAQuota) {
  const InodeId file = create_unlinked_file();
  set_user_quota(get_inode(file).uid() + 1);
  start_quota_refresh();
  EXPECT_TRUE(is_refreshed_);
  EXPECT_TRUE(has_inode(file));
}

TEST_F(UnlinkedInodesTest, QuotaRefreshEndsWithTheLastReportAndWaitsForNoTick) {
  const SessionId other_mount = shards.open_session(0);
  const InodeId file = create_unlinked_file();
  set_user_quota(get_inode(file).uid());
  start_quota_refresh();
  send_reports(sessions[0]);
  shards.run_until_idle();
  EXPECT_FALSE(is_refreshed_);
  send_reports(other_mount);
  shards.run_until_idle();
  EXPECT_TRUE(is_refreshed_);
  EXPECT_FALSE(has_inode(file));
}

TEST_F(UnlinkedInodesTest, DeletesListLongerThanItsWindow) {
  constexpr size_t kCount = 70'000;
  for (size_t index = 0; index < kCount; ++index) create_unlinked_file();
  report(sessions[0]);
  report(sessions[0]);
  EXPECT_EQ(deleted_inodes.size(), kCount);
}

}  // namespace
}  // namespace exnode::meta
