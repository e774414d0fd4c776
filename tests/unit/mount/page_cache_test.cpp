#include "mount/cache/page_cache.h"

#include <gtest/gtest.h>
#include <linux/fuse.h>
#include <sys/eventfd.h>
#include <sys/uio.h>

#include <future>
#include <latch>

#include "common/file.h"

namespace exnode::mount {
namespace {

using Ranges = std::vector<std::pair<uint64_t, uint64_t>>;
constexpr InodeId kInode = 7;
constexpr uint64_t kEnd = INT64_MAX;
constexpr std::chrono::seconds kTimeout{60};

/// A kernel in which the drop of a whole file sleeps until unlock_page.
class PageCacheTest : public testing::Test {
 protected:
  PageCacheTest() {
    const fuse_custom_io io{.writev = write_message,
                            .read = [](int, void*, size_t, void*) { return ssize_t{0}; }};
    CHECK(fuse_session_custom_io(session.get(), &io, eventfd(0, 0)) == 0);
    struct {
      fuse_in_header header{
          .len = sizeof(fuse_in_header) + sizeof(fuse_init_in), .opcode = FUSE_INIT, .unique = 2};
      fuse_init_in body{.major = FUSE_KERNEL_VERSION, .minor = FUSE_KERNEL_MINOR_VERSION};
    } request;
    const fuse_buf buffer{.size = sizeof request, .mem = &request};
    fuse_session_process_buf(session.get(), &buffer);
    CHECK(eventfd_write(page_lock.get(), UINT64_MAX - 1) == 0);
    pages.open_file(kInode, {.can_read = true});
    pages.start_fill(kInode, {0, 4096}, 1).reset();
  }
  void TearDown() override { unlock_page(); }

  static ssize_t write_message(int /*descriptor*/, iovec* parts, int /*count*/, void* user_data) {
    auto& test = *static_cast<PageCacheTest*>(user_data);
    const auto& header = *static_cast<const fuse_out_header*>(parts[0].iov_base);
    if (header.unique != 0) return header.len;
    const auto& drop = *static_cast<const fuse_notify_inval_inode_out*>(parts[1].iov_base);
    if (drop.len == kEnd) {
      test.drop_started.count_down();
      uint64_t increment = 1;
      const iovec part{&increment, sizeof increment};
      CHECK(writev(test.page_lock.get(), &part, 1) > 0);
    } else {
      test.dropped_ranges.emplace_back(drop.off, drop.off + drop.len);
    }
    return header.len;
  }
  fuse_session* create_session() {
    std::string program = "test";
    char* value = program.data();
    fuse_args arguments = FUSE_ARGS_INIT(1, &value);
    const fuse_lowlevel_ops operations{};
    fuse_session* result = fuse_session_new(&arguments, &operations, sizeof operations, this);
    fuse_opt_free_args(&arguments);
    return result;
  }
  std::future<void> start_blocked_drop() {
    auto drop = std::async(std::launch::async, [this] { pages.drop_pages(kInode); });
    drop_started.wait();
    return drop;
  }
  void unlock_page() {
    eventfd_t value = 0;
    if (std::exchange(is_locked, false)) CHECK(eventfd_read(page_lock.get(), &value) == 0);
  }

  const FileDescriptor page_lock{eventfd(0, 0)};
  bool is_locked = true;
  std::latch drop_started{1};
  Ranges dropped_ranges;
  const std::unique_ptr<fuse_session, void (*)(fuse_session*)> session{create_session(),
                                                                       fuse_session_destroy};
  DirectoryNodes nodes;
  PageCache pages{session.get(), nodes};
};

TEST_F(PageCacheTest, SkipsThePagesOfReadsThatAlreadyWait) {
  EXPECT_FALSE(pages.run_repeatable_read(kInode, {16384, 20480}, 0s, [&] {
    EXPECT_FALSE(
        pages.run_repeatable_read(kInode, {0, 8192}, 0s, [&] { pages.drop_pages(kInode); }));
  }));
  EXPECT_EQ(dropped_ranges, (Ranges{{8192, 16384}, {20480, kEnd}}));
  EXPECT_TRUE(pages.find_open_file(kInode).value_or(PageCache::CachedFile()).has_pages());
}

TEST_F(PageCacheTest, StopEndsTheWaitForAnotherReadValidation) {
  auto validation = pages.start_read_validation(kInode, {});
  ASSERT_TRUE(validation);
  const std::stop_source stop_source;
  auto waiter = std::async(std::launch::async, [&] {
    return pages.start_read_validation(kInode, stop_source.get_token()).has_value();
  });
  EXPECT_EQ(waiter.wait_for(20ms), std::future_status::timeout);
  stop_source.request_stop();
  EXPECT_EQ(waiter.wait_for(kTimeout), std::future_status::ready);
  validation = std::nullopt;
  EXPECT_FALSE(waiter.get());
}

TEST_F(PageCacheTest, CompletesWhenTheBlockingReadStartsToWait) {
  const auto drop = start_blocked_drop();
  EXPECT_FALSE(pages.run_repeatable_read(kInode, {4096, 8192}, 0s, [&] {
    EXPECT_EQ(drop.wait_for(kTimeout), std::future_status::ready);
  }));
  EXPECT_EQ(dropped_ranges, (Ranges{{0, 4096}, {8192, kEnd}}));
  unlock_page();
}

TEST_F(PageCacheTest, WaitsForItsOwnDropIfNoReadOfTheFileWaits) {
  EXPECT_TRUE(pages.run_repeatable_read(kInode, {0, 4096}, 0s, [] {}));
  const auto drop = start_blocked_drop();
  EXPECT_TRUE(pages.run_repeatable_read(kInode + 1, {0, 4096}, 0s, [&] {
    EXPECT_EQ(drop.wait_for(20ms), std::future_status::timeout);
  }));
  unlock_page();
  EXPECT_EQ(drop.wait_for(kTimeout), std::future_status::ready);
  EXPECT_TRUE(dropped_ranges.empty());
}

}  // namespace
}  // namespace exnode::mount
