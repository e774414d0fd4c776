#include <latch>
#include <thread>

#include "file_fixture.h"

namespace exnode::client {
namespace {

/// Files whose uploads are all shorter than a stripe.
class PackingTest : public FileTest {
 protected:
  static constexpr uint64_t kStripeSize = 512 * kKiB;
  static constexpr size_t kFileCount = 96;
  static constexpr uint64_t kFileSize = 200'001;

  PackingTest() {
    cluster.update_map([](pb::ClusterMap& map) {
      for (pb::Policy& policy : *map.mutable_policies()) policy.set_cell_size(kStripeSize / 4);
    });
  }

  /// Writes the files, and flushes them at once.
  void write_files() {
    // The writes wait for `all_prepared`, or old ones would be uploaded singly in the background.
    std::latch all_prepared(kFileCount + 1);
    std::latch all_written(kFileCount);
    std::latch all_flushing(kFileCount);
    std::vector<std::jthread> threads;
    threads.reserve(kFileCount);
    for (size_t index = 0; index < kFileCount; ++index) {
      threads.emplace_back([&, inode = inodes.emplace_back(cluster.create_file(kCodedPolicy))] {
        const auto handle = client->open(inode).value();
        const std::string bytes = generate_bytes(kFileSize, inode.id());
        all_prepared.arrive_and_wait();
        EXPECT_TRUE(handle->write(0, bytes, {}));
        all_written.arrive_and_wait();
        all_flushing.count_down();
        EXPECT_TRUE(handle->flush({}));
      });
    }
    set_depots_paused(true);
    all_prepared.arrive_and_wait();
    all_flushing.wait();
    std::this_thread::sleep_for(1s);  // The workers start the uploads.
    set_depots_paused(false);
  }

  void set_depots_paused(bool is_paused) {
    for (DepotId id = 1; id <= kTestDepotCount; ++id) cluster.get_depot(id).set_paused(is_paused);
  }

  void check_files() {
    for (const pb::Inode& inode : inodes) {
      EXPECT_TRUE(read_saved(inode) == generate_bytes(kFileSize, inode.id())) << inode.id();
    }
  }

  uint64_t count_staged_bytes(const pb::Inode& inode) {
    uint64_t byte_count = 0;
    for (const Extent& extent : cluster.list_extents(inode.id())) {
      if (cluster.get_segment(extent.segment).is_staged()) byte_count += extent.length;
    }
    return byte_count;
  }

  std::vector<pb::Inode> inodes;
};

TEST_F(PackingTest, ConcurrentShortUploadsShareStripesThatSurviveTwoLostDepots) {
  write_files();

  uint64_t staged_bytes = 0;
  for (const pb::Inode& inode : inodes) staged_bytes += count_staged_bytes(inode);
  EXPECT_LT(staged_bytes, kFileCount * kFileSize / 2);
  cluster.get_depot(1).kill();
  cluster.get_depot(2).kill();
  check_files();
}

TEST_F(PackingTest, PackedUploadsSurviveFailedAppends) {
  for (DepotId id = 1; id <= 3; ++id) fail_append(id, 2 * size_t{id});
  write_files();
  check_files();
}

TEST_F(PackingTest, SingleShortUploadAfterABurstIsStaged) {
  write_files();
  const pb::Inode inode = cluster.create_file(kCodedPolicy);
  const auto handle = client->open(inode).value();

  ASSERT_TRUE(handle->write(0, generate_bytes(kStripeSize - 1, 1), {}));
  ASSERT_TRUE(handle->flush({}));

  EXPECT_EQ(count_staged_bytes(inode), kStripeSize - 1);
}

TEST_F(PackingTest, LaterBurstContinuesAnIncompleteStripe) {
  write_files();
  write_files();
  check_files();
}

}  // namespace
}  // namespace exnode::client
