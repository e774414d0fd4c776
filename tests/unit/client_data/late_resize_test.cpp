#include "file_fixture.h"
#include "protocol/operations/layout.h"

namespace exnode::client {
namespace {

using LateResizeTest = FileTest;

TEST_F(LateResizeTest, ExtensionOfChangedFileNeedsSecondCommand) {
  const pb::Inode inode = cluster.create_file(kDefaultPolicy);
  pb::ResizeRequest request;
  request.set_inode(inode.id());
  request.set_mode(pb::ResizeRequest::MODE_EXTEND);
  request.set_offset(100);
  uint64_t size_after_first_command = 0;
  cluster.access_state([&](TestCluster::State& state) {
    state.on_request = [&](const op::Descriptor& operation) {
      if (operation.id != op::kResize.id) return;
      if (cluster.get_call_count(operation) > 1) {
        size_after_first_command = cluster.get_record(inode.id()).size();
        return;
      }
      pb::ResizeRequest truncation = request;
      truncation.set_mode(pb::ResizeRequest::MODE_TRUNCATE);
      truncation.set_offset(5);
      cluster.call_as_root(op::kResize, truncation);
    };
  });
  EXPECT_EQ(client->resize(request, {}).value().size(), 100);
  EXPECT_EQ(size_after_first_command, 5);
}

}  // namespace
}  // namespace exnode::client
