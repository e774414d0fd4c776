#include <gmock/gmock.h>

#include <set>
#include <thread>

#include "client/latency_reporter.h"
#include "protocol/operations/namespace.h"
#include "protocol/operations/pace.h"
#include "support/counter_module.h"
#include "support/meta_node_cluster.h"

namespace exnode::meta {
namespace {

/// Records the tiers under which queries are reported, each of which gets its own baseline.
class ReportRecorder final : public LeaderService {
 public:
  explicit ReportRecorder(LeaderContext& /*context*/) {}
  void tick() override {}

  void record_report(const Caller& /*caller*/, pb::ReportLatenciesRequest request,
                     ReplyCallback<pb::ReportLatenciesReply> callback) {
    callback(pb::ReportLatenciesReply());
    const std::lock_guard lock(mutex_);
    for (const pb::LatencySamples& samples : request.samples()) {
      if (samples.kind() == pb::LatencySamples::KIND_QUERY) tiers_.insert(samples.tier());
    }
  }

  static std::set<std::string> get_query_tiers() {
    const std::lock_guard lock(mutex_);
    return tiers_;
  }

 private:
  static inline std::mutex mutex_;
  static inline std::set<std::string> tiers_;
};

Result<pb::ReadDirectoryReply> read_empty_directory(QueryContext& /*context*/,
                                                    const pb::ReadDirectoryRequest& /*request*/) {
  return pb::ReadDirectoryReply();
}

TEST(LatencyReportTest, ListingsDoNotShareTheBaselineOfOtherQueries) {
  Registry registry = counter::make_registry();
  registry.add_query(op::kReadDirectory, read_empty_directory);
  registry.add_service<ReportRecorder>();
  registry.add_leader_call(op::kReportLatencies, &ReportRecorder::record_report);
  MetaNodeCluster cluster(std::move(registry), /*shard_count=*/1);
  const auto client = cluster.connect_client();
  rpc::Runtime runtime(1);
  const client::LatencyReporter reporter(*client, runtime);

  // A sample or a report may be dropped, so the calls repeat.
  const TimePoint deadline = Clock::now() + 60s;
  while (ReportRecorder::get_query_tiers().size() < 2 && Clock::now() < deadline) {
    ASSERT_TRUE(client->call(counter::kGet, kRootShard, counter::make_request(1)));
    ASSERT_TRUE(client->call(op::kReadDirectory, kRootShard, {}));
    std::this_thread::sleep_for(10ms);
  }
  EXPECT_THAT(ReportRecorder::get_query_tiers(), testing::ElementsAre("", "listing"));
}

}  // namespace
}  // namespace exnode::meta
