#pragma once

#include "client/file/file_table.h"
#include "test_cluster.h"

namespace exnode::client {

/// Two clients of one TestCluster.
class FileTest : public testing::Test {
 protected:
  explicit FileTest(uint32_t format_version = op::kFormatVersion) : cluster(format_version) {}

  std::unique_ptr<FileIo> create_client(Duration write_timeout = 20s,
                                        uint64_t dirty_limit_bytes = 64 * kMiB) {
    MountConfig config;
    config.write_timeout = write_timeout;
    config.dirty_limit_bytes = dirty_limit_bytes;
    return create_file_io(cluster, cluster, config, cluster.get_runtime(),
                          cluster.get_credentials());
  }

  static std::string read_range(FileHandle& handle, uint64_t offset, size_t length) {
    const auto bytes = handle.read(offset, length, {});
    EXPECT_TRUE(bytes) << bytes.error().message;
    return bytes ? join_to_string(*bytes) : std::string();
  }

  /// Returns the committed contents, as the other client reads them.
  std::string read_saved(const pb::Inode& inode) {
    return read_range(*other_client->open(inode).value(), 0, 256 * kMiB);
  }

  uint64_t get_visible_size(const pb::Inode& inode) {
    pb::Inode record = cluster.get_inode(inode.id(), {}).value();
    client->overlay_attributes(record);
    return record.size();
  }

  void close_reservations() { cluster.close_reservations(cluster.list_open_reservations()); }

  /// Makes the `append_number`th append from now on fail on `depot`.
  void fail_append(DepotId depot, size_t append_number) {
    cluster.get_depot(depot).access_state([&](FakeDepot::State& state) {
      state.failing_append_number = state.append_count + append_number;
    });
  }

  TestCluster cluster;
  std::unique_ptr<FileIo> client = create_client();
  std::unique_ptr<FileIo> other_client = create_client();
};

}  // namespace exnode::client
