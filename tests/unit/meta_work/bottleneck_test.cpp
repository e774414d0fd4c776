#include <cmath>

#include "exnode/space.h"
#include "exnode/wait_profile.h"
#include "work_fixture.h"

namespace exnode::meta {
namespace {

using BottleneckTest = WorkTest;
using Wait = pb::ResourceWait;

TEST_F(BottleneckTest, ResourceWithTheMostTimeIsNamedUntilReportsEnd) {
  const uint64_t job = start_job(create_file(kRootInode, "file", 100 * kMiB), kCapacity);
  pb::ReportClaimsRequest request;
  pb::QueueWaits& report = *request.add_queue_waits();
  report.set_queue(poll_claim(0).copy().queue());
  *report.add_waits() = make_wait(Wait::RESOURCE_NETWORK, "host", {}, 4);
  *report.add_waits() = make_wait(Wait::RESOURCE_SOURCE_DEPOTS, "a", "ssd", 2);
  *report.add_waits() = make_wait(Wait::RESOURCE_SOURCE_DEPOTS, "b", "ssd", 3);
  *report.add_waits() = make_wait(Wait::RESOURCE_METADATA, "0", {}, INFINITY);
  *report.add_waits() = make_wait(Wait::RESOURCE_UNKNOWN, {}, {}, 100);

  call(op::kReportClaims, 0, request);
  shards_.advance_time(500ms);

  for (const Wait& bottleneck : {get_job(job).bottleneck(), get_status(0).bottleneck()}) {
    EXPECT_EQ(bottleneck.resource(), Wait::RESOURCE_SOURCE_DEPOTS);
    EXPECT_EQ(bottleneck.subject(), "b");
    EXPECT_EQ(bottleneck.tier(), "ssd");
  }
  shards_.advance_time(5s);
  EXPECT_FALSE(get_job(job).has_bottleneck());
}

TEST_F(BottleneckTest, OrdersGrowOnlyWhileTheDestinationIsTheBottleneck) {
  const InodeId file = create_file(kRootInode, "file", 0);
  for (uint64_t index = 0; index < 32; ++index) write_range(file, index * 64 * kMiB, 64 * kMiB);
  start_job(file, kCapacity);
  const uint64_t queue = poll_claim(0).copy().queue();
  const auto measure_order = [&](Resource resource, double wait_seconds) {
    pb::ReportClaimsRequest request;
    pb::QueueWaits& report = *request.add_queue_waits();
    report.set_queue(queue);
    *report.add_waits() = make_wait(resource, "subject", {}, wait_seconds);
    call(op::kReportClaims, 0, request);
    const pb::Claim claim = poll_claim(0);
    uint64_t length = 0;
    for (const pb::CopyRange& range : claim.copy().ranges()) length += range.source().length();
    return length;
  };

  EXPECT_EQ(measure_order(Wait::RESOURCE_DESTINATION_DEPOTS, 1), 96 * kMiB);
  EXPECT_LE(measure_order(Wait::RESOURCE_NETWORK, 10), 64 * kMiB);
}

TEST_F(BottleneckTest, LimitedJobPacesItsOrdersAndNamesItsLimit) {
  pb::StartJobRequest request =
      make_job_request(create_file(kRootInode, "file", 100 * kMiB), kCapacity);
  request.set_is_recursive(false);
  request.set_bandwidth_limit(12 * kMiB);
  const uint64_t job = call(op::kStartJob, 0, request).id();

  const pb::Claim claim = poll_claim(0);
  EXPECT_EQ(claim.copy().duration_ms(),
            1000 * claim.copy().ranges(0).source().length() / (12 * kMiB));
  execute_claim(0, claim);
  run_migrator_for(2s);

  EXPECT_EQ(get_job(job).bottleneck().resource(), Wait::RESOURCE_BANDWIDTH_LIMIT);
  EXPECT_FALSE(run_job(job).has_bottleneck());
}

TEST_F(BottleneckTest, ExhaustedSpaceBudgetIsNamed) {
  const pb::ClusterMap map = shards_.get_cluster().get_map();
  const std::string tier = shards_.get_cluster().find_policy(kCapacity)->tier();
  const InodeId file = create_file(kRootInode, "file", 100 * kMiB);
  for (const pb::DepotInfo& depot : map.depots()) {
    edit_depot(depot.id(), [](pb::DepotInfo& info) {
      info.set_free_bytes(get_reserved_bytes(info, SpaceClass::kMigration) + 8 * kMiB);
    });
  }
  const uint64_t job = start_job(file, kCapacity);

  while (poll_claim(0).id() != 0) {
  }

  EXPECT_EQ(get_job(job).bottleneck().resource(), Wait::RESOURCE_SPACE);
  EXPECT_EQ(get_job(job).bottleneck().tier(), tier);
}

}  // namespace
}  // namespace exnode::meta
