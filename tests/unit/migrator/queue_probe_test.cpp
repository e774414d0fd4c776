#include "migrator/queue_probe.h"

#include "common/metrics.h"
#include "protocol/depot_protocol.h"
#include "unit/rpc/rpc_fixture.h"

namespace exnode::migrator {
namespace {

class QueueProbeTest : public rpc::RpcFixture {};

TEST_F(QueueProbeTest, ReportsAQueueOnceTheRepliesStayDelayed) {
  std::atomic<int> request_count = 0;
  std::atomic<Duration> reply_delay;
  rpc::Server depot(server_runtime_, issue_credentials(rpc::Role::kDepot),
                    {.is_data_channel = true});
  depot.add_handler(
      client::kDepotRead, [&](const rpc::Identity&, const pb::ReadRequest&, const Buffer&,
                              rpc::Responder<pb::ReadReply> responder) {
        ++request_count;
        server_runtime_.post_after(reply_delay, [responder = std::move(responder)]() mutable {
          responder.respond(pb::ReadReply());
        });
      });
  ASSERT_TRUE(depot.listen("127.0.0.2:0"));
  rpc::Runtime runtime;
  QueueProbe probe(runtime, issue_credentials(rpc::Role::kMigrator), /*encrypt_remote_data=*/true);
  const auto probe_until = [&](auto is_done) {
    return rpc::wait_until([&] {
      probe.add_candidate(1, depot.get_address());
      return is_done();
    });
  };
  ASSERT_TRUE(probe_until([&] { return request_count > 10; }));

  const auto& detections = get_counter("exnode_link_shared_queues_total",
                                       "Times that unmarked probes met a standing queue");
  const double initial_count = detections.Value();
  reply_delay = 200ms;
  EXPECT_TRUE(probe_until([&] { return detections.Value() > initial_count; }));
}

}  // namespace
}  // namespace exnode::migrator
