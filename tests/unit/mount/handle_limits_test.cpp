#include <gtest/gtest.h>

#include "mount/cache/directory_pages.h"
#include "mount/fuse/request_admission.h"
#include "mount/handles.h"

namespace exnode::mount {
namespace {

TEST(HandleTableTest, UserAtTheLimitLeavesHandlesForOthers) {
  constexpr size_t kCapacity = 1000;
  HandleTable table(kCapacity);
  std::vector<fuse_file_info> handles;
  while (table.check_capacity(1) && handles.size() < kCapacity) {
    table.create_handle<OpenDirectory>(handles.emplace_back(), 1);
  }
  ASSERT_LT(handles.size(), kCapacity);
  EXPECT_GT(handles.size(), kCapacity / 2);
  EXPECT_EQ(table.check_capacity(1).error().posix_errno, ENFILE);
  EXPECT_TRUE(table.check_capacity(2));
  table.destroy_handle(handles.back());
  EXPECT_TRUE(table.check_capacity(1));
}

TEST(RequestAdmissionTest, BlockedRequestsOfOneUserLeaveThreadsForOthers) {
  RequestAdmission admission(/*thread_count=*/100, /*own_user=*/0);
  const fuse_in_header read{.opcode = FUSE_READ, .uid = 1};
  for (int count = 0; count < 75; ++count) ASSERT_TRUE(admission.start_request(read));
  const auto is_admitted = [&](const fuse_in_header& header) {
    const bool result = admission.start_request(header);
    admission.finish_request(header);
    return result;
  };
  EXPECT_FALSE(is_admitted(read));
  EXPECT_TRUE(is_admitted({.opcode = FUSE_RELEASE, .uid = 1}));
  EXPECT_TRUE(is_admitted({.opcode = FUSE_READ, .uid = 2}));
  admission.finish_request(read);
  EXPECT_TRUE(is_admitted(read));
}

TEST(DirectoryPagesTest, EvictsTheLeastRecentlyUsedPage) {
  DirectoryPages::Page page;
  page.listing.add_entries()->set_name(std::string(10 * kKiB, 'x'));
  DirectoryPages pages(25 * kKiB);
  pages.store_page(1, page);
  const auto evicted_page = pages.store_page(2, page);
  EXPECT_TRUE(pages.find_page(1));
  pages.store_page(3, page);
  pages.store_page(3, page);
  EXPECT_FALSE(pages.find_page(2));
  EXPECT_EQ(evicted_page->listing.entries_size(), 1);
  pages.erase_page(3);
  pages.store_page(4, page);
  EXPECT_FALSE(pages.find_page(3));
  EXPECT_TRUE(pages.find_page(1));
}

}  // namespace
}  // namespace exnode::mount
