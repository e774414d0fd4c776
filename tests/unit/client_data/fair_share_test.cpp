#include "client/file/fair_share.h"

#include <gtest/gtest.h>

#include <list>

namespace exnode::client {
namespace {

class FairShareTest : public testing::Test {
 protected:
  static constexpr uint64_t kLimit = 1024;

  /// Returns how many units `account` obtained.
  uint64_t take_all_units(Account account, FairShare::Demand demand = FairShare::Demand::kSmall) {
    FairShare::Charge& charge = charges.emplace_back(share);
    uint64_t count = 0;
    while (share.has_capacity(account, demand)) charge.set_amount(account, ++count);
    return count;
  }

  FairShare share{kLimit};
  std::list<FairShare::Charge> charges;
};

TEST_F(FairShareTest, EachLevelLeavesAFractionToLaterArrivals) {
  EXPECT_EQ(take_all_units({1, 1}, FairShare::Demand::kBulk), 588);
  EXPECT_EQ(take_all_units({1, 1}), 84);
  EXPECT_EQ(take_all_units({1, 2}), 168);
  EXPECT_EQ(take_all_units({2, 1}), 121);
}

TEST_F(FairShareTest, AnyNumberOfOwnersLeavesAnEighthToOtherPolicies) {
  for (uint32_t owner = 0; owner < 1000; ++owner) take_all_units({1, owner});
  EXPECT_EQ(share.get_total_usage(), kLimit * 7 / 8);
}

TEST_F(FairShareTest, EveryPolicyIsAdmittedAndExceedsTheLimitByAtMostOneRequest) {
  constexpr PolicyId kPolicyCount = 40;
  for (PolicyId policy = 1; policy <= kPolicyCount; ++policy) {
    EXPECT_GE(take_all_units({policy, 1}), 1);
  }
  EXPECT_LE(share.get_total_usage(), kLimit + kPolicyCount);
}

TEST_F(FairShareTest, ChargeMovesToAnotherAccountAndEndsWithItsObject) {
  const uint64_t amount = take_all_units({1, 1});
  charges.front().set_amount({2, 1}, amount);
  EXPECT_TRUE(share.has_capacity({1, 1}));
  EXPECT_FALSE(share.has_capacity({2, 1}));
  EXPECT_FALSE(share.wait_until_unused(0s));
  charges.clear();
  EXPECT_TRUE(share.wait_until_unused(0s));
}

}  // namespace
}  // namespace exnode::client
