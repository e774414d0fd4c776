#include <gmock/gmock.h>

#include <latch>

#include "depot/disk_probe.h"
#include "depot/identity.h"
#include "depot/scheduler.h"
#include "store_fixture.h"

namespace exnode::depot {
namespace {

using Health = pb::DepotHealth;

constexpr TimePoint kStart(1h);

TEST(HealthStateTest, DelayIsAHangOnlyWithoutProgress) {
  HealthState state;
  state.record_delay("a write", 1s, 1s, Health::CONDITION_UNWRITABLE, kStart);
  EXPECT_EQ(state.get_health(kStart).condition(), Health::CONDITION_OK);
  state.record_delay("a write", 10min, 1s, Health::CONDITION_UNWRITABLE, kStart);
  EXPECT_EQ(state.get_health(kStart).condition(), Health::CONDITION_IMPAIRED);
  state.record_delay("a write", 6s, 6s, Health::CONDITION_UNWRITABLE, kStart);
  EXPECT_EQ(state.get_health(kStart).condition(), Health::CONDITION_UNWRITABLE);
}

TEST(HealthStateTest, FaultKeepsItsFirstCauseAndEndsAfterItsLastObservation) {
  HealthState state;
  state.record_fault({Health::CONDITION_FAILED, "first"}, kStart);
  state.record_fault({Health::CONDITION_FAILED, "second"}, kStart + 1s);
  const TimePoint end_time = kStart + 1s + HealthState::kHoldDuration;
  EXPECT_EQ(state.get_health(end_time - 1ms).cause(), "first");
  EXPECT_EQ(state.get_health(end_time).condition(), Health::CONDITION_OK);
}

TEST(SchedulerDelayTest, StallGrowsOnlyWhileNoJobOfTheClassEnds) {
  std::latch started(1);
  std::latch unblocked(1);
  Scheduler scheduler(0, [] {});
  EXPECT_EQ(scheduler.measure_delay(pb::PRIORITY_FOREGROUND).stall, 0s);
  scheduler.submit({.run = [&](TimePoint) {
    started.count_down();
    unblocked.wait();
  }});
  started.wait();
  std::this_thread::sleep_for(50ms);
  EXPECT_GE(scheduler.measure_delay(pb::PRIORITY_FOREGROUND).stall, 50ms);
  EXPECT_EQ(scheduler.measure_delay(pb::PRIORITY_REPAIR).stall, 0s);

  // The second of these starts after the first has ended.
  const TimePoint submission_time = Clock::now();
  std::latch finished(2);
  for (int count = 0; count < 2; ++count) {
    scheduler.submit({.exclusive_allocation = 1, .run = [&](TimePoint) { finished.count_down(); }});
  }
  finished.wait();
  const Duration stall = scheduler.measure_delay(pb::PRIORITY_FOREGROUND).stall;
  EXPECT_LE(stall, Clock::now() - submission_time);
  unblocked.count_down();
  scheduler.stop();
}

class DiskProbeTest : public StoreFixture {
 protected:
  DiskProbeTest() {
    CHECK(save_identity(get_directory(), {.disk_id = 1}));
    for (AllocationId id = 1; id <= 20; ++id) CHECK(append(id, 0, 100));
  }

  /// Probes until `predicate` accepts the health, and returns it.
  Health probe_until(const std::function<bool(const Health&)>& predicate) {
    DiskProbe probe(get_directory(), *store_);
    HealthState state;
    const TimePoint deadline = Clock::now() + 60s;
    while (true) {
      const TimePoint now = Clock::now();
      probe.record_faults(state, now);
      if (predicate(state.get_health(now)) || now > deadline) return state.get_health(now);
      std::this_thread::sleep_for(1ms);
    }
  }
  static bool is_failed(const Health& health) {
    return health.condition() == Health::CONDITION_FAILED;
  }
};

TEST_F(DiskProbeTest, AbsentDirectoryFailsTheDiskButDamagesNoAllocation) {
  reopen_store();
  std::filesystem::rename(get_directory() / "allocations", get_directory() / "moved");
  EXPECT_THAT(probe_until(is_failed).cause(), testing::HasSubstr("No such file"));
  EXPECT_FALSE(sync(1));
  EXPECT_FALSE(store_->find_allocation(1).value().is_damaged);
}

TEST_F(DiskProbeTest, ReplacedJournalFailsTheDisk) {
  ASSERT_TRUE(replace_file(get_directory() / "journal.1", ""));
  EXPECT_THAT(probe_until(is_failed).cause(), testing::HasSubstr("journal.1 was replaced"));
}

TEST_F(DiskProbeTest, DeletedFilesAreFoundWithoutARead) {
  for (AllocationId id = 1; id <= 20; ++id) std::filesystem::remove(get_file_path(id));
  const auto count_damaged = [&] {
    return std::ranges::count(store_->list_allocations(0, 0, 100), true,
                              &AllocationInfo::is_damaged);
  };
  probe_until([&](const Health&) { return count_damaged() == 20; });
  EXPECT_EQ(count_damaged(), 20);
}

}  // namespace
}  // namespace exnode::depot
