#include "client/namespace/metadata_cache.h"

#include <gtest/gtest.h>
#include <sys/stat.h>

#include "support/fake_lease_receipt.h"

namespace exnode::client {
namespace {

const FakeLeaseReceipt kGranted(true);
const FakeLeaseReceipt kNotGranted(false);

pb::Inode make_record(InodeId inode, uint64_t version) {
  pb::Inode record;
  record.set_id(inode);
  record.set_mode(S_IFREG | 0644);
  record.set_version(version);
  return record;
}

MetadataCache::Xattrs make_xattrs(uint64_t inode_version) {
  auto xattrs = std::make_shared<pb::GetXattrsReply>();
  xattrs->set_inode_version(inode_version);
  return xattrs;
}

class MetadataCacheTest : public testing::Test {
 protected:
  static constexpr size_t kCapacity = 1024;

  uint64_t epoch_ = 1;
  MetadataCache cache_{[this](const Lease& lease) { return lease.epoch == epoch_ ? 1s : 0s; },
                       kCapacity};
};

TEST_F(MetadataCacheTest, ServesNothingWithoutAGrant) {
  cache_.store_inode(make_record(5, 1), kNotGranted);
  cache_.store_entry({1, "name"}, 5, kNotGranted);
  EXPECT_FALSE(cache_.find_inode(5));
  EXPECT_FALSE(cache_.find_entry({1, "name"}));
}

TEST_F(MetadataCacheTest, ServesPresentAndAbsentEntriesUntilErased) {
  cache_.store_entry({1, "present"}, 5, kGranted);
  cache_.store_entry({1, "absent"}, 0, kGranted);
  EXPECT_EQ(cache_.find_entry({1, "present"}).value().inode, 5);
  EXPECT_EQ(cache_.find_entry({1, "absent"}).value().inode, 0);
  cache_.erase({1, "absent"});
  EXPECT_FALSE(cache_.find_entry({1, "absent"}));
  EXPECT_TRUE(cache_.find_entry({1, "present"}));
}

TEST_F(MetadataCacheTest, ServesNothingAfterTheLeasesEnd) {
  cache_.store_inode(make_record(5, 1), kGranted);
  cache_.store_xattrs(5, make_xattrs(1));
  cache_.store_entry({1, "name"}, 5, kGranted);
  ++epoch_;
  EXPECT_FALSE(cache_.find_inode(5));
  EXPECT_FALSE(cache_.find_xattrs(5));
  EXPECT_FALSE(cache_.find_entry({1, "name"}));
  cache_.store_inode(make_record(5, 2), kNotGranted);
  EXPECT_FALSE(cache_.find_inode(5));
}

TEST_F(MetadataCacheTest, KeepsTheNewestRecordWhenRepliesAreReordered) {
  cache_.store_inode(make_record(5, 3), kGranted);
  cache_.store_inode(make_record(5, 2), kGranted);
  EXPECT_EQ(cache_.find_inode(5).value().record->version(), 3);
  cache_.store_inode(make_record(5, 4), kNotGranted);
  EXPECT_EQ(cache_.find_inode(5).value().record->version(), 4);
}

TEST_F(MetadataCacheTest, ServesXattrsOnlyForTheCachedVersion) {
  cache_.store_inode(make_record(5, 2), kGranted);
  cache_.store_xattrs(5, make_xattrs(1));
  EXPECT_FALSE(cache_.find_xattrs(5));
  cache_.store_xattrs(5, make_xattrs(2));
  EXPECT_TRUE(cache_.find_xattrs(5));
  cache_.store_inode(make_record(5, 3), kGranted);
  EXPECT_FALSE(cache_.find_xattrs(5));
}

TEST_F(MetadataCacheTest, EvictsUnusedRecordsAndKeepsOneInUse) {
  constexpr InodeId kLastInode = 20 * kCapacity;
  for (InodeId inode = 1; inode <= kLastInode; ++inode) {
    cache_.store_inode(make_record(inode, 1), kGranted);
    ASSERT_TRUE(cache_.find_inode(1));
  }
  size_t cached_count = 0;
  for (InodeId inode = 1; inode <= kLastInode; ++inode) {
    cached_count += cache_.find_inode(inode).has_value();
  }
  EXPECT_LE(cached_count, kCapacity);
}

}  // namespace
}  // namespace exnode::client
