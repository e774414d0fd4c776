// A piece that is late for lack of a core says nothing about the device.
#include <gtest/gtest.h>

#include "common/buffer.h"
#include "pacing/device_scheduler.h"

namespace exnode {
namespace {

/// Returns the piece count of a transfer whose thread stays runnable for `duration` in each piece.
int count_pieces(DeviceScheduler& device, size_t size, Duration duration) {
  device.finish_request(device.start_request(RequestClass::kSmall));
  int piece_count = 0;
  EXPECT_TRUE(device.run_transfer(BackgroundClass::kMigration, size, [&](size_t, size_t) {
    for (const TimePoint end_time = Clock::now() + duration; Clock::now() < end_time;) {
    }
    ++piece_count;
    return Status();
  }));
  return piece_count;
}

TEST(BusyCoresTest, AreNotTakenForAQuota) {
  const auto device = DeviceScheduler::open({.is_seeking = false}).value();
  for (int index = 0; index < 64; ++index)
    count_pieces(*device, 256 * kKiB, index % 16 == 0 ? 40ms : 0ms);
  // Under a quota the transfer is one piece.
  EXPECT_GT(count_pieces(*device, kMiB, 0ms), 1);
}

TEST(BusyCoresTest, AreNotTakenForSeeks) {
  const auto device = DeviceScheduler::open({}).value();
  for (int index = 0; index < 4; ++index) count_pieces(*device, 256 * kKiB, 3ms);
  EXPECT_FALSE(device->is_seeking());
}

}  // namespace
}  // namespace exnode
