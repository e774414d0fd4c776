#include <gtest/gtest.h>

#include <future>
#include <latch>
#include <thread>

#include "common/device_pacer.h"
#include "common/file.h"
#include "support/temporary_directory.h"

namespace exnode::depot {
namespace {

constexpr RequestClass kClass = RequestClass::kSmallRead;

std::vector<size_t> list_piece_sizes(DevicePacer& pacer, size_t size) {
  std::vector<size_t> sizes;
  size_t expected_offset = 0;
  EXPECT_TRUE(pacer.run_transfer(size, [&](size_t offset, size_t piece_size) {
    EXPECT_EQ(offset, std::exchange(expected_offset, offset + piece_size));
    sizes.push_back(piece_size);
    return Status();
  }));
  return sizes;
}

TEST(DevicePacerTest, DividesTransfersOnlyUnderAWindow) {
  EXPECT_EQ(list_piece_sizes(*DevicePacer::open({}).value(), 4 * kMiB), std::vector{4 * kMiB});
  const auto pacer = DevicePacer::open({.fixed_window = 256 * kKiB}).value();
  EXPECT_EQ(list_piece_sizes(*pacer, 512 * kKiB + 1),
            (std::vector<size_t>{256 * kKiB, 256 * kKiB + 1}));
  EXPECT_EQ(list_piece_sizes(*pacer, 0), std::vector<size_t>{0});
}

TEST(DevicePacerTest, ForegroundRequestsLimitEveryDepotOfTheDevice) {
  const TemporaryDirectory directory;
  const PacingConfig config{.state_file = directory.get_path() / "pacing"};
  const auto first = DevicePacer::open(config).value();
  const auto second = DevicePacer::open(config).value();
  EXPECT_EQ(second->get_window(), 0);
  first->finish_request(first->start_request(RequestClass::kLogWrite));
  EXPECT_EQ(second->get_window(), 0);
  first->finish_request(first->start_request(kClass));
  EXPECT_EQ(second->get_window(), 256 * kKiB);
  EXPECT_EQ(DevicePacer::open({}).value()->get_window(), 0);
}

TEST(DevicePacerTest, AStoppedHolderDelaysOthersOnlyForItsLease) {
  const auto pacer = DevicePacer::open({.fixed_window = 256 * kKiB}).value();
  std::latch has_started(1);
  std::latch may_finish(1);
  const TimePoint start_time = Clock::now();
  auto holder = std::async(std::launch::async, [&] {
    return pacer->run_transfer(1, [&](size_t, size_t) {
      has_started.count_down();
      may_finish.wait();
      return Status();
    });
  });
  has_started.wait();
  EXPECT_EQ(list_piece_sizes(*pacer, 1).size(), 1);
  EXPECT_GE(Clock::now() - start_time, 100ms);
  may_finish.count_down();
  EXPECT_TRUE(holder.get());
}

TEST(DevicePacerTest, AnUnfinishedRequestDefersAPieceButDoesNotStarveIt) {
  const auto pacer = DevicePacer::open({.fixed_window = 256 * kKiB}).value();
  const DevicePacer::Sample sample = pacer->start_request(kClass);
  EXPECT_EQ(list_piece_sizes(*pacer, 1).size(), 1);
  EXPECT_GE(Clock::now() - sample.start_time, 8ms);
}

TEST(DevicePacerTest, AStreamYieldsToSmallRequestsButDoesNotStarve) {
  const auto pacer = DevicePacer::open({}).value();
  pacer->finish_request(pacer->start_request(kClass));
  const DevicePacer::Sample sample = pacer->start_request(kClass);
  std::vector<size_t> sizes;
  EXPECT_TRUE(pacer->run_stream_transfer(2 * kMiB + 1, [&](size_t /*offset*/, size_t size) {
    sizes.push_back(size);
    return Status();
  }));
  EXPECT_EQ(sizes, (std::vector<size_t>{kMiB, kMiB, 1}));
  EXPECT_GE(Clock::now() - sample.start_time, 3ms);
}

TEST(DevicePacerTest, FixedBandwidthSpacesTransfers) {
  const auto pacer = DevicePacer::open({.fixed_bandwidth = 100 * kMiB}).value();
  const TimePoint start_time = Clock::now();
  for (int count = 0; count < 6; ++count) list_piece_sizes(*pacer, kMiB);
  EXPECT_GE(Clock::now() - start_time, 50ms);
}

TEST(DevicePacerTest, DividesNoTransferWhileBypassed) {
  const auto pacer = DevicePacer::open({.fixed_window = 256 * kKiB}).value();
  pacer->set_bypassed(true);
  EXPECT_EQ(list_piece_sizes(*pacer, kMiB).size(), 1);
  pacer->set_bypassed(false);
  EXPECT_EQ(list_piece_sizes(*pacer, kMiB).size(), 4);
}

TEST(DevicePacerTest, SpreadsPiecesAtTheAdaptiveRate) {
  const auto pacer = DevicePacer::open({}).value();
  const TimePoint start_time = Clock::now();
  pacer->finish_request(pacer->start_request(kClass));
  EXPECT_TRUE(pacer->run_transfer(RateController::kInitialRate / 16, [](size_t, size_t) {
    std::this_thread::sleep_for(600us);  // A faster device's floor would exceed the initial rate.
    return Status();
  }));
  EXPECT_GE(Clock::now() - start_time, 55ms);
}

TEST(DevicePacerTest, EnlargesPiecesOnADeviceWithSlowRequests) {
  const auto pacer = DevicePacer::open({}).value();
  pacer->finish_request(pacer->start_request(kClass));
  size_t max_size = 0;
  EXPECT_TRUE(pacer->run_transfer(12 * kMiB, [&](size_t /*offset*/, size_t size) {
    std::this_thread::sleep_for(5ms);
    max_size = std::max(max_size, size);
    return Status();
  }));
  EXPECT_GE(max_size, kMiB);
}

TEST(DevicePacerTest, RefusesANewerStateFile) {
  const TemporaryDirectory directory;
  const auto path = directory.get_path() / "pacing";
  ASSERT_TRUE(replace_file(path, "\x02"));
  EXPECT_EQ(DevicePacer::open({.state_file = path}).error().code, ErrorCode::kUnsupportedVersion);
}

TEST(DevicePacerTest, BypassAppliesToATransferInProgress) {
  const auto pacer = DevicePacer::open({.fixed_window = 256 * kKiB}).value();
  std::vector<size_t> sizes;
  EXPECT_TRUE(pacer->run_transfer(kMiB, [&](size_t /*offset*/, size_t size) {
    sizes.push_back(size);
    pacer->set_bypassed(true);
    return Status();
  }));
  EXPECT_EQ(sizes, (std::vector<size_t>{256 * kKiB, 768 * kKiB}));
}

}  // namespace
}  // namespace exnode::depot
