#include "client/namespace/namespace_client.h"

#include <gtest/gtest.h>
#include <sys/stat.h>

namespace exnode::client {
namespace {

TEST(IsRedundantTest, RequiresEqualValuesAndRecentChangeTime) {
  constexpr int64_t kGranularityNs = std::chrono::nanoseconds(kChangeTimeGranularity).count();
  pb::Inode record;
  record.set_mode(S_IFREG | 0644);
  pb::SetAttributesRequest change;
  change.set_mode(0644);
  change.set_uid(0);
  change.set_gid(0);
  change.set_mtime_ns(0);
  EXPECT_TRUE(is_redundant(change, record, kGranularityNs - 1));
  EXPECT_FALSE(is_redundant(change, record, kGranularityNs));
  std::vector changes(5, change);
  changes[0].set_mode(S_ISUID | 0644);
  changes[1].set_uid(1);
  changes[2].set_gid(1);
  changes[3].set_mtime_ns(1);
  changes[4].set_atime_ns(0);
  for (const auto& other : changes) EXPECT_FALSE(is_redundant(other, record, 0));
  record.set_mode(S_IFDIR | 0644);
  EXPECT_TRUE(is_redundant(change, record, 0));
}

TEST(IsRedundantTest, AcceptsOnlyAccessAclThatRepeatsTheMode) {
  using namespace std::string_literals;
  pb::Inode record;
  record.set_mode(S_IFREG | 0640);
  pb::SetXattrRequest change;
  change.set_name("system.posix_acl_access");
  change.set_value(
      "\2\0\0\0\1\0\6\0\377\377\377\377\4\0\4\0\377\377\377\377 \0\0\0\377\377\377\377"s);
  EXPECT_TRUE(is_redundant(change, record, 0));
  EXPECT_FALSE(is_redundant(change, record, 1'000'000'000));
  record.set_mode(S_IFREG | 0644);
  EXPECT_FALSE(is_redundant(change, record, 0));
  change.clear_value();
  EXPECT_TRUE(is_redundant(change, record, 0));
  record.set_has_xattrs(true);
  EXPECT_FALSE(is_redundant(change, record, 0));
}

}  // namespace
}  // namespace exnode::client
