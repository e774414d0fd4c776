#include "mount/fuse/fuse_channel.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <linux/fuse.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <cstring>
#include <thread>

#include "common/file.h"

namespace exnode::mount {
namespace {

constexpr fuse_entry_out kEntry{.nodeid = 5, .entry_valid_nsec = 250, .attr_valid_nsec = 250};

/// A pipe stands in for /dev/fuse.
class FuseChannelTest : public testing::Test {
 protected:
  void SetUp() override {
    std::array<int, 2> ends{};
    ASSERT_EQ(pipe(ends.data()), 0);
    read_end_ = FileDescriptor(ends[0]);
    write_end_ = FileDescriptor(ends[1]);
  }

  void receive_request(uint32_t opcode) {
    struct {
      fuse_in_header header;
      fuse_read_in body;  // Of a listing.
    } request{.header = {.opcode = opcode, .unique = 1}, .body = {}};
    ASSERT_EQ(write(write_end_.get(), &request, sizeof request), sizeof request);
    ASSERT_EQ(read_request(read_end_.get(), &request, sizeof request, nullptr), sizeof request);
  }

  template <typename Body>
  void send_reply(Body body, uint64_t request_id = 1) {
    fuse_out_header header{.unique = request_id};
    std::array<iovec, 2> parts{{{&header, sizeof header}, {&body, sizeof body}}};
    EXPECT_EQ(write_message(write_end_.get(), parts.data(), parts.size(), nullptr),
              sizeof header + sizeof body);
  }

  template <typename Body>
  Body read_reply() {
    fuse_out_header header{};
    Body body{};
    EXPECT_EQ(read(read_end_.get(), &header, sizeof header), sizeof header);
    EXPECT_EQ(read(read_end_.get(), &body, sizeof body), sizeof body);
    return body;
  }

  FileDescriptor read_end_;
  FileDescriptor write_end_;
};

TEST_F(FuseChannelTest, TimelyReplyKeepsItsTimeouts) {
  receive_request(FUSE_LOOKUP);
  set_reply_deadline(Clock::now() + 1h);
  send_reply(kEntry);
  EXPECT_EQ(read_reply<fuse_entry_out>().entry_valid_nsec, 250);
}

TEST_F(FuseChannelTest, LateReplyLosesItsTimeouts) {
  receive_request(FUSE_GETATTR);
  set_reply_deadline(Clock::now());
  set_reply_deadline(Clock::now() + 1h);
  send_reply(fuse_attr_out{.attr_valid_nsec = 250});
  EXPECT_EQ(read_reply<fuse_attr_out>().attr_valid_nsec, 0);
}

TEST_F(FuseChannelTest, ReplyToAnotherRequestLeavesTheDeadline) {
  receive_request(FUSE_GETATTR);
  set_reply_deadline(Clock::now());
  send_reply(fuse_attr_out{.attr_valid_nsec = 250}, /*request_id=*/3);
  EXPECT_EQ(read_reply<fuse_attr_out>().attr_valid_nsec, 250);
  send_reply(fuse_attr_out{.attr_valid_nsec = 250});
  EXPECT_EQ(read_reply<fuse_attr_out>().attr_valid_nsec, 0);
}

TEST_F(FuseChannelTest, LateListingLosesTheTimeoutsOfEveryEntry) {
  using Entry = std::array<char, FUSE_NAME_OFFSET_DIRENTPLUS + 8>;
  Entry entry{};
  std::memcpy(entry.data(), &kEntry, sizeof kEntry);
  entry[offsetof(fuse_direntplus, dirent.namelen)] = 3;
  receive_request(FUSE_READDIRPLUS);
  set_reply_deadline(Clock::now());
  send_reply(std::array{entry, entry});
  for (const Entry& received : read_reply<std::array<Entry, 2>>()) {
    fuse_entry_out reply{};
    std::memcpy(&reply, received.data(), sizeof reply);
    EXPECT_EQ(reply.nodeid, kEntry.nodeid);
    EXPECT_EQ(reply.entry_valid_nsec + reply.attr_valid_nsec, 0);
  }
}

TEST_F(FuseChannelTest, ReplyThatIsPausedAfterTheClockCheckLosesItsTimeouts) {
#ifdef __SANITIZE_THREAD__
  GTEST_SKIP() << "ThreadSanitizer defers signal handlers until the write has returned";
#endif
  receive_request(FUSE_LOOKUP);
  // A full pipe holds the write back until the child has been stopped beyond the deadline.
  std::string filler(fcntl(write_end_.get(), F_GETPIPE_SZ), 0);
  ASSERT_EQ(write(write_end_.get(), filler.data(), filler.size()), filler.size());
  const pid_t child = fork();
  if (child == 0) {
    const TimePoint deadline = Clock::now() + 50ms;
    set_reply_deadline(deadline);
    const std::jthread stopper([] {
      std::this_thread::sleep_for(20ms);
      kill(getpid(), SIGSTOP);
    });
    send_reply(kEntry);
    _exit(0);
  }
  ASSERT_EQ(waitpid(child, nullptr, WUNTRACED), child);
  std::this_thread::sleep_for(100ms);
  ASSERT_EQ(read(read_end_.get(), filler.data(), filler.size()), filler.size());
  kill(child, SIGCONT);
  const auto reply = read_reply<fuse_entry_out>();
  EXPECT_EQ(reply.nodeid, kEntry.nodeid);
  EXPECT_EQ(reply.entry_valid_nsec + reply.attr_valid_nsec, 0);
  EXPECT_EQ(waitpid(child, nullptr, 0), child);
}

}  // namespace
}  // namespace exnode::mount
