#include "meta/leader/large_commit_queue.h"

#include <gmock/gmock.h>

namespace exnode::meta {
namespace {

using testing::ElementsAre;

class LargeCommitQueueTest : public testing::Test {
 protected:
  ~LargeCommitQueueTest() override {
    while (!tickets_.empty()) finish_oldest_commit();
  }

  void submit_commit(SessionId session, size_t request_bytes) {
    queue_->submit_commit(session, request_bytes, [this, session](LargeCommitQueue::Ticket ticket) {
      admitted_sessions_.push_back(session);
      tickets_.push_back(std::move(ticket));
    });
  }

  void finish_oldest_commit() {
    const LargeCommitQueue::Ticket ticket = std::move(tickets_.front());
    tickets_.pop_front();
  }

  std::shared_ptr<LargeCommitQueue> queue_ = std::make_shared<LargeCommitQueue>();
  std::vector<SessionId> admitted_sessions_;
  std::deque<LargeCommitQueue::Ticket> tickets_;
};

TEST_F(LargeCommitQueueTest, SessionsTakeTurnsWithOneLargeCommitInFlight) {
  for (const SessionId session : {1, 1, 1, 1, 2, 3}) submit_commit(session, 20000);

  while (!tickets_.empty()) {
    EXPECT_EQ(tickets_.size(), 1);
    finish_oldest_commit();
  }

  EXPECT_THAT(admitted_sessions_, ElementsAre(1, 1, 2, 3, 1, 1));
}

TEST_F(LargeCommitQueueTest, StopDropsQueuedAndLaterCommits) {
  for (const SessionId session : {1, 2}) submit_commit(session, 20000);

  queue_->stop();
  finish_oldest_commit();
  submit_commit(3, 20000);

  EXPECT_THAT(admitted_sessions_, ElementsAre(1));
}

TEST_F(LargeCommitQueueTest, SmallerCommitsShareTheLimit) {
  for (SessionId session = 1; session <= 6; ++session) submit_commit(session, 1024);

  EXPECT_THAT(admitted_sessions_, ElementsAre(1, 2, 3, 4));
}

TEST_F(LargeCommitQueueTest, FullQueueOfFailingCommitsDrainsWithoutRecursion) {
  submit_commit(1, 20000);
  size_t pending_count = 0;
  for (; !queue_->is_full(); ++pending_count) {
    queue_->submit_commit(2, 1024, [&](const LargeCommitQueue::Ticket&) { --pending_count; });
  }

  finish_oldest_commit();

  EXPECT_EQ(pending_count, 0);
  EXPECT_FALSE(queue_->is_full());
}

}  // namespace
}  // namespace exnode::meta
