#include "client/namespace/namespace_client.h"
#include "namespace_fixture.h"

namespace exnode::meta {
namespace {

class EmptyReceipt : public client::LeaseReceipt {
 public:
  std::optional<client::Lease> accept(const LeaseKey&) const override { return std::nullopt; }
};

/// Runs `before_command` ahead of each command, and cancels the command if that returns false.
class InterceptingMetaClient : public TestMetaClient {
 public:
  using TestMetaClient::TestMetaClient;

  Result<std::string> call_raw(const op::Descriptor& operation, ShardId shard, std::string body,
                               const client::CallOptions& options) override {
    if (options.receipt != nullptr) *options.receipt = std::make_unique<EmptyReceipt>();
    if (operation.kind == op::Kind::kCommand && !before_command())
      return make_error(ErrorCode::kCancelled, "the mount has stopped");
    return TestMetaClient::call_raw(operation, shard, std::move(body), options);
  }

  std::function<bool()> before_command;
};

class ObservedStateTest : public NamespaceFixture {
 protected:
  /// The next command follows `change`, and its mount sends no other.
  void delay_command(const std::function<void()>& change) {
    meta_.before_command = [change, is_stopped = false]() mutable {
      if (std::exchange(is_stopped, true)) return false;
      change();
      return true;
    };
  }
  void extend_file() {
    edit_inode(file_, [](pb::Inode& inode) { inode.set_size(inode.size() + 1); });
  }

  InterceptingMetaClient meta_{shards};
  client::NamespaceClient names_{meta_};
  InodeId file_ = create_file(kRootInode, "file");
};

TEST_F(ObservedStateTest, LateRemovalKeepsChangedFile) {
  delay_command([&] { extend_file(); });
  EXPECT_FALSE(names_.remove(make_remove_request(kRootInode, "file", false), {}));
  EXPECT_EQ(look_up(kRootInode, "file").value(), file_);
}

TEST_F(ObservedStateTest, LateRemovalKeepsReplacement) {
  const InodeId replacement = create_file(kRootInode, "new");
  delay_command([&] { rename(kRootInode, "new", kRootInode, "file"); });
  EXPECT_FALSE(names_.remove(make_remove_request(kRootInode, "file", false), {}));
  EXPECT_EQ(look_up(kRootInode, "file").value(), replacement);
}

TEST_F(ObservedStateTest, LateRenameKeepsChangedTargetOnThirdShard) {
  const InodeId source_directory = create_directory(kRootInode, "source", 1);
  const InodeId target_directory = create_directory(kRootInode, "target", 2);
  create_file(source_directory, "a");
  ASSERT_EQ(rename(kRootInode, "file", target_directory, "b"), 0);
  delay_command([&] { extend_file(); });
  // Without a session, the reply precedes the transaction.
  std::ignore =
      names_.rename(make_rename_request(source_directory, "a", target_directory, "b"), {});
  shards.run_until_idle();
  EXPECT_EQ(look_up(target_directory, "b").value(), file_);
  EXPECT_FALSE(has_pending_transactions());
}

TEST_F(ObservedStateTest, RunningMountRenamesThroughSlowShard) {
  const InodeId source_directory = create_directory(kRootInode, "source", 1);
  const InodeId source = create_file(source_directory, "a");
  meta_.before_command = [&] {
    shards.advance_time(5s);
    return true;
  };
  EXPECT_TRUE(names_.rename(make_rename_request(source_directory, "a", kRootInode, "file"), {}));
  shards.run_until_idle();
  EXPECT_EQ(look_up(kRootInode, "file").value(), source);
}

TEST_F(ObservedStateTest, LateChmodKeepsNewerMode) {
  pb::SetAttributesRequest request;
  request.set_inode(file_);
  request.set_mode(0777);
  delay_command([&] { edit_inode(file_, [](pb::Inode& inode) { inode.set_mode(S_IFREG); }); });
  EXPECT_FALSE(names_.set_attributes(request, {}));
  EXPECT_EQ(get_inode(file_).mode(), S_IFREG);
}

TEST_F(ObservedStateTest, LateRetryKeepsChangedFile) {
  meta_.before_command = [&, command_count = 0]() mutable {
    if (++command_count == 2) shards.advance_time(100ms);
    extend_file();
    return command_count <= 2;
  };
  EXPECT_FALSE(names_.remove(make_remove_request(kRootInode, "file", false), {}));
  EXPECT_EQ(look_up(kRootInode, "file").value(), file_);
}

TEST_F(ObservedStateTest, ToleranceAppliesOnlyToItsLeader) {
  auto request = make_remove_request(kRootInode, "file", false);
  pb::ObservedState& state = *request.mutable_preconditions()->mutable_observed_state();
  state = client::make_inode_scope(get_inode(file_)).state;
  state.set_tolerance_ns(1'000'000'000);
  ASSERT_TRUE(client::add_leader_times(meta_, state, {}));
  extend_file();
  auto foreign_request = request;
  auto& foreign_state = *foreign_request.mutable_preconditions()->mutable_observed_state();
  foreign_state.mutable_leader_times(0)->set_epoch_nonce(1);
  EXPECT_EQ(shards.call(op::kRemove, kRootShard, foreign_request).error().code,
            ErrorCode::kOutdatedState);
  EXPECT_TRUE(shards.call(op::kRemove, kRootShard, request));
}

TEST_F(ObservedStateTest, RunningMountRemovesFileThatKeepsChanging) {
  meta_.before_command = [&] {
    extend_file();
    return true;
  };
  EXPECT_TRUE(names_.remove(make_remove_request(kRootInode, "file", false), {}));
  EXPECT_EQ(look_up(kRootInode, "file").value(), 0);
}

}  // namespace
}  // namespace exnode::meta
