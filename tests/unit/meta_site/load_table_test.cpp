#include "meta/load/load_table.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "common/latency_histogram.h"

namespace exnode::meta {
namespace {

pb::LoadSample& add_sample(pb::ReportLoadRequest& report, uint32_t uid, const std::string& job,
                           uint32_t operation_count, Duration latency = 1ms) {
  report.set_duration_ms(1000);
  pb::LoadSample& sample = *report.add_samples();
  sample.set_uid(uid);
  sample.set_job(job);
  sample.set_operations(operation_count);
  sample.add_latency_buckets(LatencyHistogram::get_bucket_index(latency));
  sample.add_latency_counts(operation_count);
  return sample;
}

pb::GetLoadReply compute_load(const LoadTable& table, pb::GetLoadRequest::Order order = {}) {
  pb::GetLoadRequest request;
  request.set_row_count(10);
  request.set_order(order);
  return table.compute_load(request);
}

TEST(FairShareTest, GivesThrottledMountsWhatTheOthersLeave) {
  EXPECT_EQ(compute_fair_share(100, {}), 100);
  EXPECT_EQ(compute_fair_share(100, {{10, false}, {30, false}}), 90);
  EXPECT_EQ(compute_fair_share(100, {{500, false}, {500, false}}), 50);
  EXPECT_EQ(compute_fair_share(100, {{5, true}, {20, false}, {5, true}}), 40);
  EXPECT_EQ(compute_fair_share(0, {{5, false}, {20, false}}), 0);
}

TEST(LoadTableTest, SumsMountsAndForgetsSilentOnes) {
  LoadTable table;
  pb::ReportLoadRequest report;
  add_sample(report, 1, "77", 980);
  add_sample(report, 1, "", 20, 100ms);
  add_sample(report, 2, "", 5).set_read_bytes(4096);
  for (const SessionId session : {1, 2, 2})
    ASSERT_TRUE(table.add_report(session, fmt::format("node{}", session), report, TimePoint()));

  const pb::GetLoadReply load = compute_load(table);
  EXPECT_EQ(load.users(0).uid(), 1);
  EXPECT_EQ(load.users(0).operations_per_second(), 2000);
  EXPECT_NEAR(load.users(0).p99_seconds(), 0.1, 0.01);
  EXPECT_EQ(load.clients(1).operations_per_second(), 1005);
  ASSERT_EQ(load.jobs_size(), 1);
  EXPECT_NEAR(load.jobs(0).p99_seconds(), 0.001, 0.0001);
  EXPECT_EQ(compute_load(table, pb::GetLoadRequest::ORDER_BYTES).users(0).read_bytes_per_second(),
            8192);
  table.expire_reports(TimePoint() + 4s);
  EXPECT_EQ(compute_load(table).users_size(), 0);
}

TEST(LoadTableTest, RefusesMalformedReports) {
  LoadTable table;
  pb::ReportLoadRequest report;
  EXPECT_FALSE(table.add_report(1, "node", report, TimePoint()));
  add_sample(report, 1, "", 1).add_latency_buckets(3);
  EXPECT_FALSE(table.add_report(1, "node", report, TimePoint()));
}

TEST(LoadTableTest, HoldsFullReportsOf2000MountsAnd4000UsersInBoundedMemory) {
  constexpr SessionId kMountCount = 2000;
  LoadTable table;
  for (SessionId session = 0; session < kMountCount; ++session) {
    pb::ReportLoadRequest report;
    for (uint32_t index = 0; index < op::kMaxLoadSampleCount; ++index) {
      const uint32_t uid = (session * op::kMaxLoadSampleCount + index) % 4000;
      add_sample(report, uid, fmt::format("{}.{}", session, index), 1 + uid);
    }
    for (size_t count = 0; count <= LoadTable::kReportCount; ++count)
      ASSERT_TRUE(table.add_report(session, std::to_string(session), report, TimePoint()));
    EXPECT_EQ(table.find_mount(session)->reports.size(), LoadTable::kReportCount);
  }
  const pb::GetLoadReply load = compute_load(table);
  EXPECT_EQ(load.users(0).uid(), 3999);
  EXPECT_NEAR(load.users(0).operations_per_second(), 32 * 4000, 1);
  EXPECT_EQ(load.jobs_size(), 10);
}

}  // namespace
}  // namespace exnode::meta
