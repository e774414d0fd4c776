#include "common/buffer.h"

#include <gtest/gtest.h>
#include <unistd.h>

namespace exnode {
namespace {

size_t simulated_page_size = 0;

TEST(BufferTest, OwnsWholePagesOfAKernelWithLargePages) {
  simulated_page_size = 64 * kKiB;
  BufferList buffers;
  for (int index = 0; index < 16; ++index) {
    buffers.push_back(Buffer::copy_from(std::string(68 * kKiB, 'x')));
    EXPECT_EQ(reinterpret_cast<uintptr_t>(buffers.back().data()) % simulated_page_size, 0);
  }
  simulated_page_size = 0;
}

}  // namespace
}  // namespace exnode

/// Takes precedence over the definition in the C library. ThreadSanitizer calls it before its
/// own state exists, so it must not be instrumented.
extern "C" [[gnu::no_sanitize("thread")]] int getpagesize() noexcept {
  const size_t size = exnode::simulated_page_size;
  return size != 0 ? static_cast<int>(size) : static_cast<int>(sysconf(_SC_PAGESIZE));
}
