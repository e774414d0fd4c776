#include <gtest/gtest.h>

#include "client/access.h"
#include "meta/leader/admission_queue.h"
#include "protocol/operations/cluster.h"
#include "protocol/operations/session.h"

namespace exnode::meta {
namespace {

using Queue = AdmissionQueue<int>;
constexpr uint32_t kOperation = 1;
constexpr TimePoint kNow{1h};

std::vector<int> admit_commands(Queue& queue, TimePoint now) {
  std::vector<int> commands;
  while (const auto admission = queue.admit_command(now)) commands.push_back(admission->command);
  return commands;
}

TEST(AdmissionQueueTest, ForegroundLoadShrinksBudgetButNeverToZero) {
  Queue queue;
  queue.record_cost(kOperation, Queue::kContendedBudget * 2);
  for (int command = 0; command < 100; ++command) {
    queue.push_command(command, pb::PRIORITY_MIGRATION, kOperation, 1, kNow);
  }
  queue.set_share(1);
  queue.start_round();
  EXPECT_EQ(admit_commands(queue, kNow), std::vector{0});
  queue.release_cost(Queue::kContendedBudget * 2);
  queue.set_share(std::nullopt);
  EXPECT_EQ(admit_commands(queue, kNow).size(), Queue::kIdleBudget / (Queue::kContendedBudget * 2));
}

/// Runs a round whose commands of `cost` are applied at once, and returns their number.
size_t run_round(Queue& queue, Duration cost, int round = 0) {
  queue.start_round();
  const size_t count = admit_commands(queue, kNow + round * Queue::kRoundPeriod).size();
  queue.finish_round();
  queue.release_cost(count * cost);
  return count;
}

TEST(AdmissionQueueTest, RoundsBoundTheShareOfApplyTimeUnderForegroundLoad) {
  constexpr int kRoundCount = 12;
  for (const Duration cost : {Queue::kContendedBudget / 4, Queue::kContendedBudget * 3}) {
    Queue queue;
    queue.record_cost(kOperation, cost);
    queue.set_share(1);
    EXPECT_EQ(queue.get_next_round_time(kNow), std::nullopt);
    EXPECT_EQ(run_round(queue, cost), 0);
    for (int command = 0; command < 100; ++command) {
      queue.push_command(command, pb::PRIORITY_MIGRATION, kOperation, 1, kNow);
    }
    EXPECT_TRUE(admit_commands(queue, kNow).empty());
    EXPECT_EQ(queue.get_next_round_time(kNow + 1us), kNow + Queue::kRoundPeriod);

    size_t admitted_count = 0;
    for (int round = 0; round < kRoundCount; ++round)
      admitted_count += run_round(queue, cost, round);
    EXPECT_EQ(admitted_count * cost, kRoundCount * Queue::kContendedBudget);
  }
}

TEST(AdmissionQueueTest, ShareLimitsOnlyMigrationThatIsNotOverdue) {
  constexpr int kRoundCount = Queue::kMaxPacedWait / Queue::kRoundPeriod;
  constexpr Duration kCost = 500us;
  for (const pb::Priority priority : {pb::PRIORITY_MIGRATION, pb::PRIORITY_REPAIR}) {
    Queue queue;
    queue.record_cost(kOperation, kCost);
    queue.set_share(0.02);
    for (int command = 0; command < 2000; ++command) {
      queue.push_command(command, priority, kOperation, 1, kNow);
    }
    size_t admitted_count = 0;
    for (int round = 0; round < kRoundCount; ++round)
      admitted_count += run_round(queue, kCost, round);
    EXPECT_NEAR(admitted_count, priority == pb::PRIORITY_MIGRATION ? 80 : 1000, 1);
    EXPECT_EQ(run_round(queue, kCost, kRoundCount), Queue::kContendedBudget / kCost);
  }
}

TEST(AdmissionQueueTest, RepairGoesFirstWithoutStarvingMigration) {
  Queue queue;
  queue.record_cost(kOperation, 1us);
  for (const int command : {10, 11})
    queue.push_command(command, pb::PRIORITY_MIGRATION, kOperation, 1, kNow);
  for (const int command : {0, 1, 2, 3})
    queue.push_command(command, pb::PRIORITY_REPAIR, kOperation, 1, kNow);
  EXPECT_EQ(admit_commands(queue, kNow), (std::vector{0, 1, 2, 10, 3, 11}));
}

TEST(AdmissionQueueTest, IsBoundedInBytes) {
  Queue queue;
  queue.push_command(0, pb::PRIORITY_MIGRATION, kOperation, Queue::kMaxQueuedBytes, kNow);
  EXPECT_TRUE(queue.is_full());
  admit_commands(queue, kNow);
  EXPECT_FALSE(queue.is_full());
}

bool is_authorized(const op::Descriptor& operation, rpc::Role role,
                   std::optional<uint32_t> user = std::nullopt) {
  return client::check_access(operation, {.role = role, .can_administer = true}, user, {})
      .has_value();
}

TEST(AuthorizationTest, FollowsRoleAndUser) {
  using enum rpc::Role;
  constexpr op::Descriptor kUserOperation{900, "user", op::Kind::kQuery, op::kUser};
  EXPECT_TRUE(is_authorized(kUserOperation, kMount, 1000));
  EXPECT_TRUE(is_authorized(kUserOperation, kAdmin));
  EXPECT_FALSE(is_authorized(kUserOperation, kMount));
  EXPECT_FALSE(is_authorized(kUserOperation, kMigrator, 0));
  EXPECT_TRUE(is_authorized(op::kCreatePolicy, kMount, 0));
  EXPECT_FALSE(is_authorized(op::kCreatePolicy, kMount, 1000));
  EXPECT_TRUE(is_authorized(op::kRegisterDepot, kDepot));
  EXPECT_FALSE(is_authorized(op::kRegisterDepot, kAdmin));
  EXPECT_FALSE(is_authorized(op::kEvictSession, kMeta));
  EXPECT_FALSE(is_authorized(op::kOpenSession, kMount, 1000)) << "a user lacks the mount's rights";
}

TEST(AuthorizationTest, AdministrationNeedsCertificateAndCapability) {
  pb::UserRights rights;
  EXPECT_FALSE(client::check_access(op::kSetDepotDraining, {.can_administer = false}, 0, rights));
  rights.set_lacks_administration(true);
  EXPECT_FALSE(client::check_access(op::kSetDepotDraining, {.can_administer = true}, 0, rights));
  EXPECT_TRUE(client::check_access(op::kListLaggingReplicas, {}, 0, rights));
}

}  // namespace
}  // namespace exnode::meta
