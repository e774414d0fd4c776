#include "mount/process/system_call.h"

#include <gtest/gtest.h>
#include <linux/sched.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <list>
#include <thread>

#include "common/file.h"

namespace exnode::mount {
namespace {

/// A process that echoes a socket. It reads first `first_length` bytes, and each time one more.
class SocketReader {
 public:
  /// A nonzero `pid` is the ID that the process must get, which needs CAP_SYS_ADMIN.
  explicit SocketReader(size_t first_length, pid_t pid = 0) {
    std::array<int, 2> ends{};
    CHECK(socketpair(AF_UNIX, SOCK_STREAM, 0, ends.data()) == 0);
    const FileDescriptor child_socket(ends[0]);
    socket_ = FileDescriptor(ends[1]);
    clone_args arguments{
        .exit_signal = SIGCHLD, .set_tid = reinterpret_cast<uintptr_t>(&pid), .set_tid_size = 1};
    pid_ =
        pid == 0 ? fork() : static_cast<pid_t>(syscall(SYS_clone3, &arguments, sizeof arguments));
    if (pid_ != 0) return;
    close(socket_.get());
    std::array<char, 256> buffer{};
    while (read(child_socket.get(), buffer.data(), first_length++) > 0 &&
           write(child_socket.get(), buffer.data(), 1) == 1) {
    }
    _exit(0);
  }
  SocketReader(const SocketReader&) = delete;
  SocketReader& operator=(const SocketReader&) = delete;
  ~SocketReader() {
    if (pid_ < 0) return;
    kill(pid_, SIGKILL);
    waitpid(pid_, nullptr, 0);
  }

  pid_t get_pid() const { return pid_; }

  /// Returns once the current read has ended. Until then, it can sleep again, as in a page fault.
  void finish_read() const {
    char byte = 'x';
    CHECK(write(socket_.get(), &byte, 1) == 1 && read(socket_.get(), &byte, 1) == 1);
  }

  /// Returns the length of the read in which the process sleeps next, or 0 if its call is unknown.
  uint64_t wait_for_read() const {
    for (;; std::this_thread::yield()) {
      const auto call = read_system_call(pid_);
      if (!call) return 0;
      if (call->number == SYS_read) return call->arguments[2];
    }
  }

 private:
  FileDescriptor socket_;
  pid_t pid_ = -1;
};

TEST(SystemCallTest, ReturnsCurrentCallOfEachThread) {
  constexpr size_t kReaderCount = 70;  // Exceeds the number of files that stay open.
  std::list<SocketReader> readers;
  for (size_t length = 1; length <= kReaderCount; ++length) readers.emplace_back(length);
  size_t expected_length = 1;
  for (const SocketReader& reader : readers) {
    EXPECT_EQ(reader.wait_for_read(), expected_length);
    reader.finish_read();
    EXPECT_EQ(reader.wait_for_read(), ++expected_length);
  }
}

TEST(SystemCallTest, ReturnsNoCallOfExitedThread) {
  std::optional<SocketReader> reader(1);
  const pid_t pid = reader->get_pid();
  EXPECT_EQ(reader->wait_for_read(), 1);
  reader.reset();
  EXPECT_FALSE(read_system_call(pid));
}

TEST(SystemCallTest, ReturnsCallOfThreadWithReusedId) {
  std::optional<SocketReader> reader(1);
  const pid_t pid = reader->get_pid();
  EXPECT_EQ(reader->wait_for_read(), 1);
  reader.emplace(2, pid);
  if (reader->get_pid() < 0) GTEST_SKIP() << "clone3 cannot set the process ID " << pid;
  EXPECT_EQ(reader->wait_for_read(), 2);
}

}  // namespace
}  // namespace exnode::mount
