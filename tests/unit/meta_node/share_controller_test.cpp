#include "pacing/share_controller.h"

#include <gtest/gtest.h>

#include <random>

namespace exnode::meta {
namespace {

using enum ShareController::RequestKind;
constexpr double kMinShare = ShareController::kMinShare;
constexpr double kMaxShare = ShareController::kMaxShare;

class ShareControllerTest : public testing::Test {
 protected:
  /// Sends 100 commands and 1,000 fast queries a second, and returns the mean share. A share s
  /// multiplies the commands' latency by 1 + s * `sensitivity`.
  double run_requests(Duration duration, double sensitivity, bool has_backlog = true) {
    double share_sum = 0;
    for (int64_t step = 0; step < duration / 1ms; ++step, now_ += 1ms) {
      const double share = controller_.get_share(now_, now_.time_since_epoch()).value_or(kMinShare);
      share_sum += share;
      if (has_backlog) controller_.record_exhaustion(share, now_);
      controller_.record_request(kQuery, now_ - 20us, now_);
      if (step % 10 != 0) continue;
      const auto latency = median_latency_ * noise_(random_) * (1 + share * sensitivity);
      controller_.record_request(kCommand, now_ - duration_cast<Duration>(latency), now_);
    }
    return share_sum / static_cast<double>(duration / 1ms);
  }

  ShareController controller_;
  TimePoint now_{1h};
  Duration median_latency_ = 2ms;
  std::mt19937_64 random_{1};
  std::lognormal_distribution<double> noise_{0, 0.3};
};

TEST_F(ShareControllerTest, ContentionEndsSoonAfterTheLastRequest) {
  controller_.record_request(kQuery, now_, now_);
  EXPECT_TRUE(controller_.get_share(now_, 1s));
  EXPECT_FALSE(controller_.get_share(now_ + ShareController::kContentionStep, 1s));
  run_requests(1s, 0);
  EXPECT_TRUE(controller_.get_share(now_ + ShareController::kContentionStep, 1s));
  EXPECT_FALSE(controller_.get_share(now_ + ShareController::kMaxContentionTime, 1s));
}

TEST_F(ShareControllerTest, UnusedShareDoesNotGrow) {
  EXPECT_LE(run_requests(60s, 0, /*has_backlog=*/false), ShareController::kInitialShare);
}

TEST_F(ShareControllerTest, CompletesAtTheAllowedSlowdownAlthoughQueriesStayFast) {
  run_requests(10s, 0, /*has_backlog=*/false);
  run_requests(30s, 2);
  EXPECT_NEAR(1 + 2 * run_requests(120s, 2), ShareController::kAllowedSlowdown, 0.08);
}

TEST_F(ShareControllerTest, BacksOffWithinASecondAndRecovers) {
  run_requests(60s, 0);
  EXPECT_GT(run_requests(10s, 0), kMaxShare / 2);
  run_requests(1s, 50);
  EXPECT_LT(run_requests(1s, 50), 2 * kMinShare);
  EXPECT_GE(run_requests(1s, 50), kMinShare);
  run_requests(15s, 0);
  EXPECT_GT(run_requests(10s, 0), kMaxShare / 2);
}

TEST_F(ShareControllerTest, ProbesFindASlowdownThatMigrationDidNotCause) {
  run_requests(10s, 0, /*has_backlog=*/false);
  median_latency_ *= 3;
  run_requests(60s, 0);
  EXPECT_GT(run_requests(10s, 0), kMaxShare / 2);
}

}  // namespace
}  // namespace exnode::meta
