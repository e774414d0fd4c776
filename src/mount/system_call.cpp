#include "mount/system_call.h"

#include <fmt/format.h>
#include <sys/syscall.h>

#include <algorithm>
#include <fstream>
#include <thread>

namespace exnode::mount {

bool SystemCall::is_blocking_write() const {
  constexpr std::array kSynchronousCalls{SYS_write,   SYS_pwrite64,       SYS_writev,
                                         SYS_pwritev, SYS_pwritev2,       SYS_sendfile,
                                         SYS_splice,  SYS_copy_file_range};
  return !is_kernel_worker && std::ranges::count(kSynchronousCalls, number) > 0;
}

bool SystemCall::submits_asynchronous_io() const {
  return is_kernel_worker || number == SYS_io_submit || number == SYS_io_uring_enter;
}

int SystemCall::get_target_descriptor() const {
  const bool has_source_first = number == SYS_splice || number == SYS_copy_file_range;
  return static_cast<int>(arguments[has_source_first ? 2 : 0]);
}

std::optional<SystemCall> find_system_call(pid_t thread, Duration timeout) {
  SystemCall call;
  for (const TimePoint deadline = Clock::now() + timeout;; std::this_thread::sleep_for(100us)) {
    const bool is_last_attempt = Clock::now() >= deadline;
    std::ifstream file(fmt::format("/proc/{}/syscall", thread));
    std::string number;
    if (!(file >> number)) return std::nullopt;
    if (number != "running") {
      call.number = std::stoll(number);
      for (uint64_t& argument : call.arguments) file >> std::hex >> argument;
      uint64_t stack_pointer = 0;
      call.is_kernel_worker = file >> stack_pointer && stack_pointer == 0;
      return call;
    }
    if (is_last_attempt) return call;
  }
}

std::optional<int64_t> find_own_call_number(pid_t thread, Duration timeout) {
  const auto call = find_system_call(thread, timeout);
  return call && !call->is_kernel_worker ? std::optional(call->number) : std::nullopt;
}

pid_t get_process_id(pid_t thread) {
  std::ifstream status(fmt::format("/proc/{}/status", thread));
  for (std::string line; std::getline(status, line);) {
    if (line.starts_with("Tgid:")) return std::stoi(line.substr(line.find(':') + 1));
  }
  return 0;
}

std::optional<uint64_t> find_file_position(pid_t thread, int descriptor, InodeId inode) {
  std::ifstream file(fmt::format("/proc/{}/fdinfo/{}", thread, descriptor));
  const std::string expected_line = fmt::format("ino:\t{}", inode);
  std::string line;
  uint64_t position = 0;
  for (file >> line >> position; std::getline(file, line);) {
    if (line == expected_line) return position;
  }
  return std::nullopt;
}

bool is_descriptor_of(pid_t thread, int descriptor, InodeId inode) {
  return find_file_position(thread, descriptor, inode).has_value();
}

}  // namespace exnode::mount
