#include "meta/work/queues/locality.h"

#include "exnode/wait_profile.h"
#include "work_fixture.h"

namespace exnode::meta {
namespace {

class LocalityTest : public WorkTest {
 protected:
  static constexpr const char* kRemoteHost = "host-without-depots";

  /// Creates a file whose extents each have their own segment, and queues it for kCapacity.
  InodeId queue_file(uint64_t extent_count, uint64_t extent_length) {
    const InodeId file = create_file(kRootInode, "file", 0);
    for (uint64_t index = 0; index < extent_count; ++index) {
      write_range(file, index * extent_length, extent_length);
    }
    EXPECT_TRUE(set_policy(file, kCapacity));
    return file;
  }

  pb::Claim take_claim(const std::string& host, bool has_busy_cores = false) {
    pb::TakeClaimRequest request;
    request.set_host(host);
    request.set_has_busy_cores(has_busy_cores);
    Caller caller = get_caller(0);
    caller.name = host;
    return shards_.call(op::kTakeClaim, 0, request, caller).value();
  }

  /// Keeps the migrators on all hosts with a depot known to the shard.
  void send_heartbeats() {
    for (const pb::DepotInfo& depot : shards_.get_cluster().get_map().depots()) {
      Caller caller = get_caller(0);
      caller.name = depot.host();
      ASSERT_TRUE(shards_.call(op::kReportClaims, 0, {}, caller));
    }
  }

  void report_wait(const std::vector<pb::Claim>& claims, Resource resource, double seconds) {
    pb::ReportClaimsRequest request;
    for (const pb::Claim& claim : claims) request.add_active(claim.id());
    pb::QueueWaits& report = *request.add_queue_waits();
    report.set_queue(claims.front().copy().queue());
    *report.add_waits() = make_wait(resource, "subject", {}, seconds);
    for (int count = 0; count < 6; ++count) {
      shards_.advance_time(1s);
      call(op::kReportClaims, 0, request);
      send_heartbeats();
    }
    // An idle migrator's poll replaces the offers that have expired meanwhile.
    shards_.call_async(op::kWaitForWork, 0, {}, get_caller(0),
                       [](const Result<pb::WaitForWorkReply>&) {});
    shards_.advance_time(2 * kTickInterval);
  }
};

TEST_F(LocalityTest, EachOrderOfAScatteredFileIsLocalToAHostAndEachByteIsCopiedOnce) {
  const InodeId file = queue_file(100, 4 * kMiB);

  for (pb::Claim claim; (claim = take_claim(kRemoteHost)).id() != 0;) {
    std::map<DepotId, int> segment_counts;
    for (const pb::Segment& segment : claim.copy().segments()) {
      for (const pb::Fragment& fragment : segment.fragments()) ++segment_counts[fragment.depot()];
    }
    if (copied_bytes_ < 360 * kMiB) {
      EXPECT_THAT(segment_counts,
                  testing::Contains(testing::Pair(testing::_, claim.copy().segments_size())));
    }
    execute_claim(0, claim);
  }

  EXPECT_TRUE(is_migrated(file, kCapacity));
  EXPECT_EQ(copied_bytes_, 400 * kMiB);
}

TEST_F(LocalityTest, JobEndsDespiteChangesToFilesWithDeferredRanges) {
  std::mt19937 random(1);
  for (int round = 0; round < 20; ++round) {
    SCOPED_TRACE(round);
    const InodeId directory = create_directory(kRootInode, std::to_string(round), 0);
    std::map<std::string, InodeId> files;
    for (int index = 0; index < 30; ++index) {
      const std::string name = std::to_string(index);
      const InodeId file = files[name] = create_file(directory, name, 0);
      for (uint64_t offset = 0; offset == 0 || random() % 2 == 0; offset += 8 * kMiB) {
        write_range(file, offset, (4 * kKiB) << random() % 12);
      }
    }
    const uint64_t job = start_job(directory, kCapacity);
    const bool is_cancelled = round % 4 == 0;
    for (int step = 0; step < 400 && !has_ended(get_job(job)); ++step) {
      const pb::Claim claim = take_claim(fmt::format("ssd{}", random() % 7));
      // The other claims expire.
      if (claim.id() != 0 && random() % 4 != 0) execute_claim(0, claim);
      if (step == 2 && is_cancelled) set_job_state(job, pb::Job::STATE_CANCELLED);
      if (const auto file = files.find(std::to_string(random() % 90)); file != files.end()) {
        remove_file(directory, file->first);
        files.erase(file);
      }
      shards_.advance_time(kTickInterval);
    }

    ASSERT_EQ(get_job(job).state(),
              is_cancelled ? pb::Job::STATE_CANCELLED : pb::Job::STATE_SUCCEEDED);
    ASSERT_TRUE(shards_.run_until([&] { return count_tasks(0) == 0; }));
    for (const auto& [name, file] : files)
      EXPECT_TRUE(is_cancelled || is_migrated(file, kCapacity));
  }
}

TEST_F(LocalityTest, ExpiredOrderIsPlannedAgainBetweenItsDeferredRanges) {
  const InodeId file = queue_file(40, 3 * kMiB);
  for (int count = 0; count < 3; ++count) ASSERT_NE(take_claim(kRemoteHost).id(), 0);

  run_migrator_for(5s);

  EXPECT_TRUE(is_migrated(file, kCapacity));
  EXPECT_EQ(copied_bytes_, 120 * kMiB);
}

TEST_F(LocalityTest, RemoteMigratorGetsOrdersOnlyIfItAddsAScarceResource) {
  for (const pb::DepotInfo& depot : shards_.get_cluster().get_map().depots()) {
    take_claim(depot.host());
  }
  const pb::Segment source = get_segment(list_extents(queue_file(64, 16 * kMiB)).front().segment);
  std::vector claims{
      take_claim(shards_.get_cluster().find_depot(source.fragments(0).depot())->host())};
  ASSERT_NE(claims.front().id(), 0);
  EXPECT_EQ(take_claim(kRemoteHost).id(), 0);

  report_wait(claims, pb::ResourceWait::RESOURCE_MIGRATOR_CORES, 1);
  EXPECT_EQ(take_claim(kRemoteHost, /*has_busy_cores=*/true).id(), 0);
  EXPECT_NE(claims.emplace_back(take_claim(kRemoteHost)).id(), 0);

  report_wait(claims, pb::ResourceWait::RESOURCE_NETWORK, 10);
  EXPECT_NE(claims.emplace_back(take_claim(kRemoteHost, /*has_busy_cores=*/true)).id(), 0);

  report_wait(claims, pb::ResourceWait::RESOURCE_DESTINATION_DEPOTS, 100);
  EXPECT_EQ(take_claim(kRemoteHost).id(), 0);

  // The migrators on the source hosts have died.
  for (const pb::Claim& claim : claims) execute_claim(0, claim);
  shards_.advance_time(1s);
  EXPECT_NE(take_claim(kRemoteHost).id(), 0);
}

TEST_F(LocalityTest, PollsAloneReserveTheFirstOrderForItsSourceHosts) {
  for (const pb::DepotInfo& depot : shards_.get_cluster().get_map().depots()) {
    pb::WaitForWorkRequest request;
    request.set_host(depot.host());
    Caller caller = get_caller(0);
    caller.name = depot.host();
    shards_.call_async(op::kWaitForWork, 0, request, caller,
                       [](const Result<pb::WaitForWorkReply>&) {});
  }
  const pb::Segment source = get_segment(list_extents(queue_file(1, 16 * kMiB)).front().segment);

  EXPECT_EQ(take_claim(kRemoteHost).id(), 0);
  EXPECT_NE(take_claim(shards_.get_cluster().find_depot(source.fragments(0).depot())->host()).id(),
            0);
}

TEST_F(LocalityTest, SourceHostsOfACodeHoldItsDataFragments) {
  pb::CopyOrder order;
  const pb::Segment& segment = *order.add_segments() = reserve_segment(0, kCapacity);
  pb::Extent& source = *order.add_ranges()->mutable_source();
  source.set_segment(segment.id());
  source.set_length(16 * kMiB);
  std::vector<std::string> expected_hosts(segment.data_count());
  for (int index = 0; index < std::ssize(expected_hosts); ++index) {
    expected_hosts[index] =
        shards_.get_cluster().find_depot(segment.fragments(index).depot())->host();
  }

  EXPECT_THAT(find_source_hosts(order, shards_.get_cluster()),
              testing::UnorderedElementsAreArray(expected_hosts));
}

}  // namespace
}  // namespace exnode::meta
