#include <fcntl.h>

#include "meta/namespace/retired_operations.h"
#include "namespace_fixture.h"

namespace exnode::meta {
namespace {

class FileLocksTest : public NamespaceFixture {
 protected:
  pb::LockRequest make_request(uint32_t type, uint64_t start, uint64_t end, bool is_flock = false) {
    pb::LockRequest request;
    request.set_inode(file);
    pb::FileLock& lock = *request.mutable_lock();
    lock.set_type(type);
    lock.set_start(start);
    lock.set_end(end);
    lock.set_is_flock(is_flock);
    return request;
  }
  bool try_lock(SessionId session, const pb::LockRequest& request) {
    return !shards.call(op::kSetLock, 0, request, {session}).value().has_conflict();
  }

  /// Starts a wait, whose errno value (0 for a wake-up) later appears in `outcomes`.
  void start_wait(SessionId session, uint64_t byte, uint64_t waited_us = 0) {
    outcomes.erase(session);
    pb::LockRequest request = make_request(F_WRLCK, byte, byte);
    request.set_waited_us(waited_us);
    shards.call_async(op::kWaitForLock, 0, request, {session}, [this, session](auto reply) {
      outcomes[session] = reply ? 0 : reply.error().posix_errno;
    });
    shards.advance_time(1ms);
  }

  pb::LockDelegation make_delegation() const {
    pb::LockDelegation request;
    request.set_inode(file);
    return request;
  }
  pb::LockDelegation delegate_locks(SessionId session) {
    return shards.call(op::kDelegateLocks, 0, make_delegation(), {session}).value();
  }

  std::map<SessionId, int> outcomes;
  const InodeId file = create_file(kRootInode, "file");
  const SessionId holder = shards.open_session(0);
  const SessionId other = shards.open_session(0);
};

TEST_F(FileLocksTest, SplitsAndMergesLikePerByteModel) {
  constexpr uint64_t kSize = 24;
  std::vector<uint32_t> types(kSize, F_UNLCK);
  std::mt19937 random(1);
  for (int step = 0; step < 500; ++step) {
    const uint32_t type = std::array{F_RDLCK, F_WRLCK, F_UNLCK}[random() % 3];
    const uint64_t start = random() % kSize;
    const uint64_t end = std::min(kSize - 1, start + random() % 8);
    ASSERT_TRUE(try_lock(holder, make_request(type, start, end)));
    std::fill(types.begin() + start, types.begin() + end + 1, type);
    for (uint64_t byte = 0; byte < kSize; ++byte) {
      const auto reply = shards.call(op::kTestLock, 0, make_request(F_WRLCK, byte, byte), {other});
      ASSERT_EQ(reply->has_conflict(), types[byte] != F_UNLCK);
      if (!reply->has_conflict()) continue;
      const pb::FileLock& lock = reply->conflict();
      ASSERT_EQ(lock.type(), types[byte]);
      ASSERT_TRUE(lock.start() == 0 || types[lock.start() - 1] != lock.type());
      ASSERT_TRUE(lock.end() == kSize - 1 || types[lock.end() + 1] != lock.type());
    }
  }
}

TEST_F(FileLocksTest, SurvivesFailoverAndEndsWithSession) {
  ASSERT_TRUE(try_lock(holder, make_request(F_WRLCK, 0, UINT64_MAX)));
  shards.restart_leader(0);
  EXPECT_FALSE(try_lock(other, make_request(F_RDLCK, 5, 5)));
  EXPECT_TRUE(try_lock(other, make_request(F_WRLCK, 0, 0, true)));
  shards.close_session(holder);
  EXPECT_TRUE(try_lock(other, make_request(F_RDLCK, 5, 5)));
}

TEST_F(FileLocksTest, DelegationBlocksOtherSessionsUntilItsLocksAreReturned) {
  ASSERT_TRUE(try_lock(holder, make_request(F_WRLCK, 0, 0)));
  EXPECT_FALSE(delegate_locks(other).has_locks());
  pb::LockDelegation delegation = delegate_locks(holder);
  ASSERT_EQ(delegation.locks_size(), 1);
  shards.restart_leader(0);
  EXPECT_FALSE(try_lock(other, make_request(F_RDLCK, 5, 5)));
  EXPECT_FALSE(try_lock(other, make_request(F_RDLCK, 0, 0, true)));
  delegation.set_inode(file);
  *delegation.mutable_locks(0) = make_request(F_WRLCK, 1, 1).lock();
  ASSERT_TRUE(shards.call(op::kReturnLocks, 0, delegation, {other}));  // Has no effect.
  EXPECT_FALSE(try_lock(other, make_request(F_WRLCK, 0, 0)));
  ASSERT_TRUE(shards.call(op::kReturnLocks, 0, delegation, {holder}));
  EXPECT_TRUE(try_lock(other, make_request(F_WRLCK, 0, 0)));
  EXPECT_FALSE(try_lock(other, make_request(F_RDLCK, 1, 1)));
}

TEST_F(FileLocksTest, UnusedDelegationKeepsLocksAndEndsWithSession) {
  ASSERT_TRUE(try_lock(holder, make_request(F_WRLCK, 0, 0)));
  start_wait(other, 0);
  ASSERT_TRUE(delegate_locks(holder).has_locks());
  shards.advance_time(1ms);
  EXPECT_FALSE(outcomes.contains(other));
  ASSERT_TRUE(shards.call(op::kReturnLocks, 0, make_delegation(), {holder}));
  EXPECT_FALSE(try_lock(other, make_request(F_RDLCK, 0, 0)));
  ASSERT_TRUE(delegate_locks(holder).has_locks());
  shards.close_session(holder);
  EXPECT_TRUE(try_lock(other, make_request(F_WRLCK, 0, 0)));
}

TEST_F(FileLocksTest, FailedFlockUpgradeDropsSharedLock) {
  ASSERT_TRUE(try_lock(holder, make_request(F_RDLCK, 0, 0, true)));
  ASSERT_TRUE(try_lock(other, make_request(F_RDLCK, 0, 0, true)));
  EXPECT_FALSE(try_lock(holder, make_request(F_WRLCK, 0, 0, true)));
  EXPECT_TRUE(try_lock(other, make_request(F_WRLCK, 0, 0, true)));
}

TEST_F(FileLocksTest, WakesWaiterOnReleaseOrTimeout) {
  ASSERT_TRUE(try_lock(holder, make_request(F_WRLCK, 0, 9)));
  int wake_count = 0;
  for (const uint64_t byte : {0, 9}) {
    shards.call_async(op::kWaitForLock, 0, make_request(F_RDLCK, byte, byte), {other},
                      [&](auto reply) { wake_count += reply.has_value(); });
  }
  shards.advance_time(300ms);
  EXPECT_EQ(wake_count, 0);
  ASSERT_TRUE(try_lock(holder, make_request(F_UNLCK, 0, 4)));
  EXPECT_EQ(wake_count, 1);
  shards.advance_time(700ms);
  EXPECT_EQ(wake_count, 2);
}

TEST_F(FileLocksTest, WakesConflictingWaitersOneAtATimeByAge) {
  shards.advance_time(1s);  // The term is older than all waits.
  const std::array sessions{other, shards.open_session(0), shards.open_session(0)};
  ASSERT_TRUE(try_lock(holder, make_request(F_WRLCK, 0, 0)));
  start_wait(sessions[1], 0);
  start_wait(sessions[2], 0);
  start_wait(sessions[0], 0, /*waited_us=*/900'000);
  SessionId previous_session = holder;
  for (const SessionId session : sessions) {
    ASSERT_TRUE(try_lock(previous_session, make_request(F_UNLCK, 0, 0)));
    if (previous_session == holder) start_wait(holder, 0);  // The range is free, but not its turn.
    EXPECT_EQ(std::exchange(outcomes, {}), (std::map<SessionId, int>{{session, 0}}));
    ASSERT_TRUE(try_lock(session, make_request(F_WRLCK, 0, 0)));
    previous_session = session;
  }
}

TEST_F(FileLocksTest, UnusedTurnPassesToTheNextWaiter) {
  start_wait(holder, 0);
  start_wait(other, 0);
  EXPECT_FALSE(outcomes.contains(other));
  shards.advance_time(250ms);
  EXPECT_TRUE(outcomes.contains(other));
}

TEST_F(FileLocksTest, FailsTheWaitThatClosesACycle) {
  const std::array sessions{holder, other, shards.open_session(0)};
  for (uint64_t index = 0; index < sessions.size(); ++index) {
    ASSERT_TRUE(try_lock(sessions[index], make_request(F_WRLCK, index, index)));
  }
  start_wait(sessions[0], 1);
  start_wait(sessions[1], 2);
  EXPECT_TRUE(outcomes.empty());
  start_wait(sessions[2], 0);
  EXPECT_EQ(outcomes, (std::map<SessionId, int>{{sessions[0], 0}, {sessions[1], 0}}));
  start_wait(sessions[0], 1, /*waited_us=*/3000);
  start_wait(sessions[1], 2, /*waited_us=*/3000);
  EXPECT_EQ(outcomes, (std::map<SessionId, int>{{sessions[2], EDEADLK}}));
}

TEST_F(FileLocksTest, NewLeaderGivesTheFirstTurnToTheOldestWaiter) {
  start_wait(other, 0, /*waited_us=*/5'000'000);
  start_wait(holder, 0, /*waited_us=*/6'000'000);
  EXPECT_TRUE(outcomes.empty());
  shards.advance_time(550ms);
  EXPECT_EQ(outcomes, (std::map<SessionId, int>{{holder, 0}}));
}

TEST_F(FileLocksTest, AbandonedWaitIsNoDeadlock) {
  ASSERT_TRUE(try_lock(holder, make_request(F_WRLCK, 0, 0)));
  ASSERT_TRUE(try_lock(other, make_request(F_WRLCK, 1, 1)));
  start_wait(holder, 1);
  start_wait(other, 0);
  shards.advance_time(1s);
  EXPECT_EQ(outcomes.at(other), 0);
}

}  // namespace
}  // namespace exnode::meta
