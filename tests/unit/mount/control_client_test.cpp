#include "mount/control/control_client.h"

#include <gmock/gmock.h>

namespace exnode::mount {
namespace {

TEST(ControlClientTest, RejectsAPathOnAnotherFileSystem) {
  const auto client = ControlClient::connect("/proc");
  ASSERT_FALSE(client);
  EXPECT_EQ(client.error().message, "/proc is not on an exnode mount");
}

TEST(ControlClientTest, NamesAMissingPath) {
  const auto client = ControlClient::connect("/proc/missing");
  ASSERT_FALSE(client);
  EXPECT_THAT(client.error().message, testing::HasSubstr("/proc/missing: No such file"));
}

}  // namespace
}  // namespace exnode::mount
