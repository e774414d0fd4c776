#include "pacing/device_scheduler.h"

#include <gtest/gtest.h>

#include <future>
#include <latch>
#include <map>
#include <thread>

#include "common/file.h"
#include "pacing/quota_controller.h"
#include "support/temporary_directory.h"

namespace exnode::depot {
namespace {

constexpr BackgroundClass kMigration = BackgroundClass::kMigration;
constexpr size_t kPieceSize = 256 * kKiB;
constexpr size_t kFirstDiskPieceSize = 32 * kKiB;
using Sizes = std::vector<size_t>;

std::unique_ptr<DeviceScheduler> open_device(const PacingConfig& config) {
  return DeviceScheduler::open(config).value();
}

Sizes list_piece_sizes(DeviceScheduler& device, size_t size, Duration piece_duration = {}) {
  Sizes sizes;
  size_t expected_offset = 0;
  EXPECT_TRUE(device.run_transfer(kMigration, size, [&](size_t offset, size_t piece_size) {
    EXPECT_EQ(offset, std::exchange(expected_offset, offset + piece_size));
    sizes.push_back(piece_size);
    std::this_thread::sleep_for(piece_duration);
    return Status();
  }));
  return sizes;
}

TEST(DeviceSchedulerTest, DividesTransfersOnIdleFlashOnlyUnderAFixedWindow) {
  EXPECT_EQ(list_piece_sizes(*open_device({.is_seeking = false}), 4 * kMiB), Sizes{4 * kMiB});
  const auto device = open_device({.fixed_window = 2 * kPieceSize});
  EXPECT_EQ(list_piece_sizes(*device, 2 * kPieceSize + 1), (Sizes{kPieceSize, kPieceSize + 1}));
  EXPECT_EQ(list_piece_sizes(*device, 0), Sizes{0});
}

TEST(DeviceSchedulerTest, ForegroundRequestsLimitEveryDepotOfTheDevice) {
  const TemporaryDirectory directory;
  const PacingConfig config{.state_file = directory.get_path() / "pacing"};
  const auto first = open_device(config);
  const auto second = open_device(config);
  first->finish_request(first->start_request(RequestClass::kLogWrite));
  EXPECT_EQ(list_piece_sizes(*second, kMiB), Sizes{kMiB});
  first->finish_request(first->start_request(RequestClass::kSmall));
  EXPECT_EQ(list_piece_sizes(*second, kMiB), Sizes(4, kPieceSize));
  EXPECT_EQ(list_piece_sizes(*open_device({.is_seeking = false}), kMiB), Sizes{kMiB});
}

TEST(DeviceSchedulerTest, AStoppedHolderDelaysOthersOnlyForItsLease) {
  const auto device = open_device({.is_seeking = true});
  std::latch has_started(1);
  std::latch may_finish(1);
  const TimePoint start_time = Clock::now();
  auto holder = std::async(std::launch::async, [&] {
    return device->run_transfer(kMigration, 1, [&](size_t, size_t) {
      has_started.count_down();
      may_finish.wait();
      return Status();
    });
  });
  has_started.wait();
  EXPECT_EQ(list_piece_sizes(*device, 1).size(), 1);
  EXPECT_GE(Clock::now() - start_time, 1s);
  may_finish.count_down();
  EXPECT_TRUE(holder.get());
}

TEST(DeviceSchedulerTest, AnUnfinishedRequestDefersAPieceOnFlashButDoesNotStarveIt) {
  const auto device = open_device({.is_seeking = false});
  const DeviceScheduler::Request request = device->start_request(RequestClass::kSmall);
  EXPECT_EQ(list_piece_sizes(*device, 1).size(), 1);
  EXPECT_GE(Clock::now() - request.start_time, 4ms);
}

TEST(DeviceSchedulerTest, ABusyDiskServesTheReservationInALargePiece) {
  const auto device = open_device({.is_seeking = true});
  EXPECT_LT(std::ranges::max(list_piece_sizes(*device, 4 * kMiB)), 2 * kPieceSize);
  std::jthread foreground([&](const std::stop_token& stop_token) {
    while (!stop_token.stop_requested()) {
      device->start_request(RequestClass::kLarge);
      std::this_thread::sleep_for(10ms);
    }
  });
  const DeviceScheduler::Request request = device->start_request(RequestClass::kSmall);
  EXPECT_EQ(list_piece_sizes(*device, 4 * kMiB), Sizes{4 * kMiB});
  EXPECT_GE(Clock::now() - request.start_time, 200ms);
}

TEST(DeviceSchedulerTest, ADisksPiecesStartSmallAfterEachSeek) {
  const auto device = open_device({.is_seeking = true});
  Sizes kibibytes;
  EXPECT_TRUE(device->run_transfer(kMigration, 960 * kKiB, [&](size_t /*offset*/, size_t size) {
    kibibytes.push_back(size / kKiB);
    if (kibibytes.size() == 5) device->finish_request(device->start_request(RequestClass::kSmall));
    return Status();
  }));
  EXPECT_EQ(kibibytes, (Sizes{32, 64, 128, 256, 256, 32, 64, 128}));
}

TEST(DeviceSchedulerTest, ASmallOperationWaitsForADisksTransferButOnlyUntilItsTimeout) {
  const auto device = open_device({.is_seeking = true});
  EXPECT_TRUE(device->run_transfer(kMigration, 1, [&](size_t /*offset*/, size_t /*size*/) {
    const TimePoint start_time = Clock::now();
    const Status status = device->run_small_operation([&]() -> Status {
      EXPECT_GE(Clock::now() - start_time, 400ms);
      return make_error(ErrorCode::kIo, "injected");
    });
    EXPECT_EQ(status.error().code, ErrorCode::kIo);
    return Status();
  }));
}

TEST(DeviceSchedulerTest, ASequentialWriteQueuesItsNextPieceAndCoversEachByteOnce) {
  const auto device = open_device({.is_seeking = true});
  std::latch has_two_pieces(2);
  std::mutex mutex;
  std::map<size_t, size_t> pieces;
  EXPECT_TRUE(device->run_sequential_write(kMigration, 4 * kMiB, [&](size_t offset, size_t size) {
    if (offset <= kFirstDiskPieceSize) has_two_pieces.arrive_and_wait();
    const std::lock_guard lock(mutex);
    EXPECT_TRUE(pieces.emplace(offset, size).second);
    return Status();
  }));
  size_t expected_offset = 0;
  for (const auto& [offset, size] : pieces) {
    EXPECT_EQ(offset, std::exchange(expected_offset, offset + size));
  }
  EXPECT_EQ(expected_offset, 4 * kMiB);
}

TEST(DeviceSchedulerTest, ASequentialWriteFailsIfAnyPieceDoes) {
  const auto device = open_device({.is_seeking = true});
  for (size_t failing_offset = 0; failing_offset < kMiB; failing_offset += kPieceSize) {
    EXPECT_FALSE(device->run_sequential_write(kMigration, kMiB, [&](size_t offset, size_t size) {
      const bool should_fail = offset <= failing_offset && failing_offset < offset + size;
      return should_fail ? make_error(ErrorCode::kIo, "injected") : Status();
    }));
  }
}

TEST(DeviceSchedulerTest, AStreamYieldsToSmallRequestsButDoesNotStarve) {
  const auto device = open_device({});
  device->finish_request(device->start_request(RequestClass::kSmall));
  const DeviceScheduler::Request request = device->start_request(RequestClass::kSmall);
  Sizes sizes;
  EXPECT_TRUE(device->run_stream_transfer(2 * kMiB + 1, [&](size_t /*offset*/, size_t size) {
    sizes.push_back(size);
    return Status();
  }));
  EXPECT_EQ(sizes, (Sizes{kMiB, kMiB, 1}));
  EXPECT_GE(Clock::now() - request.start_time, 3ms);
}

TEST(DeviceSchedulerTest, FixedBandwidthSpacesTransfers) {
  const auto device = open_device({.fixed_bandwidth = 100 * kMiB});
  const TimePoint start_time = Clock::now();
  for (int count = 0; count < 6; ++count) list_piece_sizes(*device, kMiB);
  EXPECT_GE(Clock::now() - start_time, 50ms);
}

TEST(DeviceSchedulerTest, DividesNoTransferWhileBypassed) {
  const auto device = open_device({.fixed_window = 2 * kPieceSize});
  device->set_bypassed(true);
  EXPECT_EQ(list_piece_sizes(*device, kMiB).size(), 1);
  device->set_bypassed(false);
  EXPECT_EQ(list_piece_sizes(*device, kMiB).size(), 4);
}

TEST(DeviceSchedulerTest, BypassAppliesToATransferInProgress) {
  const auto device = open_device({.fixed_window = 2 * kPieceSize});
  Sizes sizes;
  EXPECT_TRUE(device->run_transfer(kMigration, kMiB, [&](size_t /*offset*/, size_t size) {
    sizes.push_back(size);
    device->set_bypassed(true);
    return Status();
  }));
  EXPECT_EQ(sizes, (Sizes{kPieceSize, 3 * kPieceSize}));
}

TEST(DeviceSchedulerTest, DetectsSeeksUnlessTheDeviceIsSharedOrConfigured) {
  const TemporaryDirectory directory;
  const auto detects_seeks = [](const PacingConfig& config) {
    const auto device = open_device(config);
    for (int count = 0; count < 4; ++count) list_piece_sizes(*device, kPieceSize, 3ms);
    return device->is_seeking();
  };
  EXPECT_TRUE(detects_seeks({}));
  EXPECT_FALSE(detects_seeks({.is_seeking = false}));
  EXPECT_FALSE(detects_seeks({.state_file = directory.get_path() / "pacing"}));
}

TEST(DeviceSchedulerTest, DoesNotTakeTheStallsOfASharedDeviceForAQuota) {
  const TemporaryDirectory directory;
  const auto device = open_device({.state_file = directory.get_path() / "pacing"});
  // Under a quota, the foreground request would make the transfer one piece.
  const auto list_contended_sizes = [&](size_t size, Duration piece_duration) {
    device->finish_request(device->start_request(RequestClass::kSmall));
    return list_piece_sizes(*device, size, piece_duration);
  };
  for (int index = 0; index < 64; ++index)
    list_contended_sizes(kPieceSize, index % 16 == 0 ? 40ms : 0ms);
  EXPECT_EQ(list_contended_sizes(kMiB, 0ms), Sizes(4, kPieceSize));
}

TEST(DeviceSchedulerTest, RefusesANewerStateFile) {
  const TemporaryDirectory directory;
  const auto path = directory.get_path() / "pacing";
  ASSERT_TRUE(replace_file(path, "\x02"));
  EXPECT_EQ(DeviceScheduler::open({.state_file = path}).error().code,
            ErrorCode::kUnsupportedVersion);
}

TEST(SeekDetectorTest, IgnoresABurstOfContraryPieces) {
  SeekDetector detector;
  const auto record_pieces = [&](int count, Duration duration) {
    while (count-- > 0) detector.record_first_piece(duration);
  };
  record_pieces(100, 250us);
  record_pieces(11, 50ms);
  EXPECT_FALSE(detector.is_seeking());
  record_pieces(100, 12ms);
  record_pieces(11, 250us);
  EXPECT_TRUE(detector.is_seeking());
}

/// Keeps one waiter of each class queued, and returns how often each class starts.
std::map<BackgroundClass, int> count_turns(BackgroundQueue& queue,
                                           const std::vector<BackgroundClass>& classes,
                                           int turn_count) {
  std::vector<BackgroundQueue::Ticket> tickets;
  tickets.reserve(classes.size());
  for (const BackgroundClass work_class : classes) tickets.push_back(queue.add_waiter(work_class));
  std::map<BackgroundClass, int> counts;
  while (turn_count-- > 0) {
    auto& ticket = *std::ranges::find_if(tickets, [&](auto entry) { return queue.is_next(entry); });
    const BackgroundClass work_class = *ticket;
    queue.remove_waiter(ticket);
    ticket = queue.add_waiter(work_class);
    queue.charge_class(work_class, 12ms);
    ++counts[work_class];
  }
  for (const auto ticket : tickets) queue.remove_waiter(ticket);
  return counts;
}

TEST(BackgroundQueueTest, SharesTimeByWeightAndSavesNoCreditWhileIdle) {
  using enum BackgroundClass;
  BackgroundQueue queue;
  count_turns(queue, {kMigration}, 1000);
  auto counts = count_turns(queue, {kRepair, kMigration, kMaintenance, kScrub}, 200);
  EXPECT_NEAR(counts[kRepair], 120, 3);
  EXPECT_NEAR(counts[kMigration], 40, 3);
  EXPECT_NEAR(counts[kMaintenance], 30, 3);
  EXPECT_NEAR(counts[kScrub], 10, 3);
}

class QuotaControllerTest : public testing::Test {
 protected:
  void record_pieces(int count, Duration duration) {
    while (count-- > 0) controller_.record_piece(duration, now_ += duration);
  }

  void exhaust_quota() {
    for (int count = 0; count < 5; ++count) {
      record_pieces(19, 250us);
      record_pieces(1, 95ms);
    }
  }

  /// The stalls return whenever the limit ends.
  void confirm_quota() {
    for (int count = 0; count < 3; ++count) {
      while (controller_.has_quota(now_)) record_pieces(1, 10ms);
      exhaust_quota();
    }
  }

  QuotaController controller_;
  TimePoint now_{1h};
};

TEST_F(QuotaControllerTest, IgnoresOneStallOfAFastDevice) {
  record_pieces(5, 50ms);
  record_pieces(500, 250us);
  EXPECT_FALSE(controller_.has_quota(now_));
}

TEST_F(QuotaControllerTest, CountsAStopOfTheProcessOnceForAllPiecesInFlight) {
  record_pieces(31, 250us);
  record_pieces(1, 500ms);
  controller_.record_piece(500ms, now_);
  record_pieces(500, 250us);
  EXPECT_FALSE(controller_.has_quota(now_));
}

TEST_F(QuotaControllerTest, IgnoresStallsOfPiecesThatAreTooRareToExhaustAQuota) {
  for (int index = 0; index < 500; ++index, now_ += 100ms) {
    record_pieces(1, index % 20 == 0 ? 95ms : 250us);
    ASSERT_FALSE(controller_.has_quota(now_)) << index;
  }
}

TEST_F(QuotaControllerTest, SuspendsALimitThatDoesNotPreventStalls) {
  exhaust_quota();
  for (int count = 0; count < 10; ++count, now_ += 2s) record_pieces(1, 95ms);
  exhaust_quota();
  EXPECT_FALSE(controller_.has_quota(now_));
  now_ += 2min;
  exhaust_quota();
  EXPECT_TRUE(controller_.has_quota(now_));
}

TEST_F(QuotaControllerTest, HasNoQuotaJustAfterABoot) {
  EXPECT_FALSE(controller_.has_quota(TimePoint(10s)));
}

TEST_F(QuotaControllerTest, EndsTheLimitSecondsAfterEachBurstOfStalls) {
  for (int burst_index = 0; burst_index < 5; ++burst_index) {
    exhaust_quota();
    ASSERT_TRUE(controller_.has_quota(now_));
    now_ += 5s;
    ASSERT_FALSE(controller_.has_quota(now_)) << burst_index;
    record_pieces(2000, 250us);
  }
}

TEST_F(QuotaControllerTest, RemembersAnExhaustedQuota) {
  confirm_quota();
  record_pieces(500, 250us);
  EXPECT_TRUE(controller_.has_quota(now_ + 1min));
  EXPECT_FALSE(controller_.has_quota(now_ + 1h));
}

TEST_F(QuotaControllerTest, AStallLowersTheRateAndSuspendsItsGrowth) {
  confirm_quota();
  const uint64_t initial_rate = controller_.get_rate();
  now_ += 2s;
  record_pieces(1, 95ms);
  const uint64_t rate = controller_.get_rate();
  EXPECT_LT(rate, initial_rate);
  now_ += 29s;
  record_pieces(100, 250us);
  EXPECT_EQ(controller_.get_rate(), rate);
  now_ += 2s;
  record_pieces(100, 250us);
  EXPECT_GT(controller_.get_rate(), rate);
  for (int count = 0; count < 100; ++count, now_ += 5s) record_pieces(1, 95ms);
  EXPECT_TRUE(controller_.has_quota(now_));
  EXPECT_EQ(controller_.get_rate(), QuotaController::kMinRate);
}

}  // namespace
}  // namespace exnode::depot
