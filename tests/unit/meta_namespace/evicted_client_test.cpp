#include "client/namespace/namespace_client.h"
#include "namespace_fixture.h"

namespace exnode::meta {
namespace {

/// Loses its session while it waits for each reply.
class EvictedMetaClient : public TestMetaClient {
 public:
  using TestMetaClient::TestMetaClient;

  Result<std::string> call_raw(const op::Descriptor& /*operation*/, ShardId /*shard*/,
                               std::string /*body*/, const client::CallOptions&) override {
    return make_error(ErrorCode::kSessionExpired, "the session has ended");
  }
};

using EvictedClientTest = NamespaceFixture;

// ESTALE would make the kernel repeat a call that may have taken effect (I8).
TEST_F(EvictedClientTest, UnknownOutcomeIsAnIoError) {
  EvictedMetaClient meta(shards);
  client::NamespaceClient names(meta);
  const auto get_error = [](const auto& result) { return result ? 0 : get_errno(result.error()); };
  EXPECT_EQ(get_error(names.create(make_create_request(kRootInode, "a", S_IFREG), {})), EIO);
  EXPECT_EQ(get_error(names.link(make_link_request(kRootInode, "b", 2), {})), EIO);
  EXPECT_EQ(get_error(names.rename(make_rename_request(kRootInode, "a", kRootInode, "b"), {})),
            EIO);
  EXPECT_EQ(get_error(names.remove(make_remove_request(kRootInode, "a", false), {})), EIO);
}

}  // namespace
}  // namespace exnode::meta
