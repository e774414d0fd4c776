#include "mount/fuse/kernel_features.h"

#include <gmock/gmock.h>
#include <linux/fuse.h>

namespace exnode::mount {
namespace {

/// The flags up to FUSE_HAS_INODE_DAX, FUSE_HAS_EXPIRE_ONLY, FUSE_DIRECT_IO_ALLOW_MMAP and
/// FUSE_HAS_RESEND.
constexpr uint64_t kFlagsWithoutExpiry = (uint64_t{1} << 34) - 1;
constexpr uint64_t kFlagsWithExpiry = (uint64_t{1} << 36) - 1;
constexpr uint64_t kFlagsWithMappings = (uint64_t{1} << 37) - 1;
constexpr uint64_t kFlagsWithResend = (uint64_t{1} << 40) - 1;

TEST(KernelFeaturesTest, FollowsFlagsWhateverTheRelease) {
  for (const char* release : {"5.14.0-570.el9", "6.1.0-40-amd64", "6.6.30", "7.0.0", ""}) {
    SCOPED_TRACE(release);
    EXPECT_TRUE(KernelFeatures::detect(kFlagsWithoutExpiry, release).check_requirements());
    EXPECT_FALSE(KernelFeatures::detect(kFlagsWithoutExpiry, release).can_cache_entries);
    EXPECT_FALSE(KernelFeatures::detect(kFlagsWithExpiry, release).can_cache_entries);
    EXPECT_TRUE(KernelFeatures::detect(kFlagsWithMappings, release).can_cache_entries);
    EXPECT_FALSE(KernelFeatures::detect(kFlagsWithExpiry, release).has_shared_mappings);
    EXPECT_TRUE(KernelFeatures::detect(kFlagsWithResend, release).has_shared_mappings);
  }
}

TEST(KernelFeaturesTest, RefusesSharedMappingsWhereMsyncFails) {
  for (const char* release : {"6.6.0", "6.6.3", "6.6.23-1", "6.7.9", "6.8.2", "6.8.0-31-generic"}) {
    EXPECT_FALSE(KernelFeatures::detect(kFlagsWithMappings, release).has_shared_mappings)
        << release;
  }
  for (const char* release : {"6.6.24", "6.6.100-1", "6.7.12+bpo-amd64", "6.8.3", "6.8.12"}) {
    EXPECT_TRUE(KernelFeatures::detect(kFlagsWithMappings, release).has_shared_mappings) << release;
  }
}

TEST(KernelFeaturesTest, NamesAMissingRequiredFlag) {
  const Status status =
      KernelFeatures::detect(kFlagsWithResend ^ FUSE_POSIX_ACL, "7.0.0").check_requirements();
  ASSERT_FALSE(status);
  EXPECT_THAT(status.error().message, testing::HasSubstr("FUSE_POSIX_ACL"));
}

}  // namespace
}  // namespace exnode::mount
