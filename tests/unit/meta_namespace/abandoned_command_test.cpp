#include "client/namespace/namespace_client.h"
#include "namespace_fixture.h"

namespace exnode::meta {
namespace {

/// Cancels every call to `unavailable_shard`.
class PartitionedMetaClient : public TestMetaClient {
 public:
  using TestMetaClient::TestMetaClient;

  Result<std::string> call_raw(const op::Descriptor& operation, ShardId shard, std::string body,
                               const client::CallOptions& options) override {
    if (shard == unavailable_shard)
      return make_error(ErrorCode::kCancelled, "the caller has exited");
    return TestMetaClient::call_raw(operation, shard, std::move(body), options);
  }

  std::optional<ShardId> unavailable_shard;
};

using AbandonedCommandTest = NamespaceFixture;

TEST_F(AbandonedCommandTest, TargetWaitsForTheCoordinator) {
  PartitionedMetaClient meta(shards);
  client::PendingEntries pending(meta);
  const LeaseKey source{create_directory(kRootInode, "directory", 1), "source"};
  const LeaseKey target{kRootInode, "target"};
  pending.finish_command(pending.start_command({source, target}), /*is_outcome_known=*/false);

  meta.unavailable_shard = 1;
  EXPECT_FALSE(pending.wait_for_abandoned_command(target, {}));
  EXPECT_TRUE(pending.wait_for_abandoned_command({kRootInode, "other"}, {}));
  meta.unavailable_shard.reset();
  EXPECT_TRUE(pending.wait_for_abandoned_command(target, {}));
  meta.unavailable_shard = 1;
  EXPECT_TRUE(pending.wait_for_abandoned_command(source, {}));
}

}  // namespace
}  // namespace exnode::meta
