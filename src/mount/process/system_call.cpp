#include "mount/process/system_call.h"

#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdlib>
#include <cstring>
#include <mutex>

#include "common/file.h"
#include "mount/process/i386_calls.h"

namespace exnode::mount {
namespace {

/// Keeps /proc/TID/syscall open for recent threads, as each extending write reads it, and the open
/// costs twice as much as the read. The kernel checks the right to trace at each read, and fails
/// the read once the thread has exited, even if another has its ID. Thread-safe.
class CallFileCache {
 public:
  /// Returns an empty string if the file cannot be read.
  std::string read_text(pid_t thread) {
    Entry entry;
    swap_entry(thread, entry);  // No lock is held during the read, which can wait for an execve.
    std::string text = entry.thread == thread ? read_line(entry.file) : "";
    if (text.empty()) {
      auto file = open_file(fmt::format("/proc/{}/syscall", thread), O_RDONLY);
      if (!file) return {};
      entry = {thread, std::move(*file)};
      text = read_line(entry.file);
    }
    if (!text.empty()) swap_entry(thread, entry);
    return text;
  }

 private:
  static constexpr size_t kEntryCount = 32;
  /// Exceeds the length of a call's number and eight hexadecimal words.
  static constexpr size_t kMaxLineLength = 256;

  struct Entry {
    pid_t thread = -1;
    FileDescriptor file;
  };

  static std::string read_line(const FileDescriptor& file) {
    std::string line(kMaxLineLength, '\0');
    line.resize(std::max<ssize_t>(pread(file.get(), line.data(), line.size(), 0), 0));
    return line;
  }

  void swap_entry(pid_t thread, Entry& entry) {
    const std::lock_guard lock(mutex_);
    std::swap(entries_[static_cast<size_t>(thread) % kEntryCount], entry);
  }

  std::mutex mutex_;
  std::array<Entry, kEntryCount> entries_;
};

/// The auxiliary vector starts with a small type and a nonzero value, each as wide as a pointer.
std::optional<bool> is_32_bit_program(pid_t thread) {
  const auto vector = read_file(fmt::format("/proc/{}/auxv", thread));
  uint64_t first_word = 0;
  if (!vector || vector->size() < sizeof first_word) return std::nullopt;
  std::memcpy(&first_word, vector->data(), sizeof first_word);
  return first_word > UINT32_MAX;
}

}  // namespace

bool SystemCall::submits_asynchronous_io() const {
  return is_kernel_worker || number == SYS_io_submit || number == SYS_io_uring_enter;
}

std::optional<SystemCall> read_system_call(pid_t thread) {
  static CallFileCache files;
  std::string text = files.read_text(thread);
  if (text.empty()) return std::nullopt;
  SystemCall call;
  if (text.starts_with("running")) return call;
  char* cursor = text.data();
  call.number = std::strtoll(cursor, &cursor, 10);
  if (call.number < 0) return SystemCall{.number = -1};  // Such as in a page fault.
  for (uint64_t& argument : call.arguments) argument = std::strtoull(cursor, &cursor, 16);
  const uint64_t stack_pointer = std::strtoull(cursor, &cursor, 16);
  call.return_address = std::strtoull(cursor, &cursor, 16);
  call.is_kernel_worker = stack_pointer == 0;
  if (call.is_kernel_worker || (stack_pointer | call.return_address) > UINT32_MAX) return call;
  const auto is_32_bit = is_32_bit_program(thread);
  if (!is_32_bit) return std::nullopt;
  return *is_32_bit ? translate_i386_call(call) : call;
}

}  // namespace exnode::mount
