#include <gtest/gtest.h>

#include <fstream>
#include <thread>

#include "raft/log/log_device.h"
#include "support/temporary_directory.h"

namespace exnode::raft {
namespace {

TEST(LogDirectory, OutlivesAnEarlierFailureToPrepareAFile) {
  constexpr size_t kFileSize = 65536;
  const ::exnode::TemporaryDirectory directory;
  std::ofstream(directory.get_path() / "000000000001.log").close();
  const auto device = open_log_directory(directory.get_path(), kFileSize);
  ASSERT_TRUE(device);
  ASSERT_TRUE((*device)->release_file(1));

  // File 2 reuses file 1, and the next file cannot be prepared while a directory has its name.
  const std::filesystem::path spare_path = directory.get_path() / "new.spare";
  std::filesystem::create_directory(spare_path);
  ASSERT_TRUE((*device)->add_file(2));
  std::this_thread::sleep_for(std::chrono::milliseconds(100));
  std::filesystem::remove(spare_path);

  ASSERT_TRUE((*device)->add_file(3));
  EXPECT_EQ((*device)->get_file_size(3).value_or(0), kFileSize);
}

}  // namespace
}  // namespace exnode::raft
