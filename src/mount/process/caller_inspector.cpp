#include "mount/process/caller_inspector.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <sched.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <algorithm>
#include <sstream>
#include <thread>

#include "common/file.h"
#include "mount/fuse/fuse_channel.h"
#include "mount/process/i386_calls.h"
#include "mount/process/thread_status.h"

namespace exnode::mount {
namespace {

constexpr Duration kPollInterval = 100us;
/// Bounds the wait for a thread that is blocked on a lock whose holder waits for the request.
constexpr Duration kConfirmationTimeout = 2s;
constexpr std::array kImplicitCloseCalls{
#ifdef SYS_dup2
    SYS_dup2,
#endif
    SYS_dup3, SYS_close_range, SYS_execve, SYS_execveat};

/// Returns the rest of the line of `text` that starts with `label`, without leading whitespace, or
/// an empty string. Ignores the first line.
std::string get_field(std::string_view text, std::string_view label) {
  const size_t index = text.find(fmt::format("\n{}", label));
  if (index == std::string_view::npos) return {};
  text.remove_prefix(index + 1 + label.size());
  return std::string(
      absl::StripLeadingAsciiWhitespace(std::string(text.substr(0, text.find('\n')))));
}

}  // namespace

const std::optional<SystemCall>& CallerInspector::get_current_call(Duration timeout) const {
  const auto is_running = [&] { return call_ && call_->number == SystemCall::kRunning; };
  if (!is_running()) return call_;
  for (const TimePoint deadline = Clock::now() + timeout;;
       std::this_thread::sleep_for(kPollInterval)) {
    const bool is_last_attempt = Clock::now() >= deadline;
    call_ = read_system_call(thread_);
    if (!is_running() || is_last_attempt) return call_;
  }
}

std::optional<int64_t> CallerInspector::get_call_number(Duration timeout) const {
  const auto& call = get_current_call(timeout);
  return call && !call->is_kernel_worker ? std::optional(call->number) : std::nullopt;
}

std::optional<TransferCall> CallerInspector::find_transfer(const Transfer& transfer,
                                                           Duration timeout) const {
  const auto& call = get_current_call(timeout);
  if (!call) return std::nullopt;
  auto decoded = decode_blocking_transfer(thread_, *call, transfer.direction);
  if (!decoded || !matches_transfer(*decoded, transfer)) return std::nullopt;
  return decoded;
}

std::vector<TransferCall> CallerInspector::find_aio_writes(const Transfer& transfer) const {
  const auto& call = get_current_call(0s);
  if (!call) return {};
  std::vector<TransferCall> writes = decode_aio_writes(thread_, *call);
  std::erase_if(writes, [&](const auto& write) { return !matches_transfer(write, transfer); });
  return writes;
}

bool CallerInspector::matches_transfer(const TransferCall& call, const Transfer& transfer) const {
  return call.contains_transfer(transfer) &&
         find_descriptor_status(call.descriptor, transfer.inode);
}

// A blocking read or write has one request at a time, and sleeps interruptibly until its reply
// (request_wait_answer in fs/fuse/dev.c). Its waits for locks and pages are uninterruptible. So a
// thread that sleeps interruptibly in such a call waits for the last request that it has sent.
// After a signal that wait is uninterruptible too, but then the kernel names the request.
bool CallerInspector::is_waiting_for_reply(uint64_t request_id,
                                           const std::function<bool()>& is_interrupted) const {
  bool has_slept = false;
  for (const TimePoint deadline = Clock::now() + kConfirmationTimeout;
       is_last_request_of(thread_, request_id); std::this_thread::sleep_for(kPollInterval)) {
    const bool is_last_attempt = Clock::now() >= deadline;
    if (is_interrupted()) return true;
    has_slept = has_slept || get_field(read_entry("status"), "State:").starts_with('S');
    const std::optional<SystemCall> call = read_system_call(thread_);
    if (!call || (call != call_ && call->number != SystemCall::kRunning)) return false;
    has_slept = has_slept && call == call_;
    if (has_slept && has_received_all_requests()) return is_last_request_of(thread_, request_id);
    if (is_last_attempt) break;
  }
  return false;
}

bool CallerInspector::has_sent_request_after(uint64_t request_id) const {
  const TimePoint deadline = Clock::now() + kConfirmationTimeout;
  while (!has_received_all_requests() && Clock::now() < deadline)
    std::this_thread::sleep_for(kPollInterval);
  return !is_last_request_of(thread_, request_id);
}

std::optional<uint64_t> CallerInspector::count_returned_writes() const {
  if (is_in_exit_or_execve()) return std::nullopt;
  const std::string count = get_field(read_entry(fmt::format("task/{}/io", thread_)), "syscw:");
  return count.empty() ? std::nullopt : std::optional<uint64_t>(std::stoull(count));
}

std::optional<std::string> CallerInspector::read_source(const TransferCall& call) const {
  return read_buffers(thread_, call.buffers);
}

bool CallerInspector::is_cut_short(std::span<const iovec> buffers, uint64_t length,
                                   uint64_t end_offset) const {
  return !allows_file_size(end_offset + 1) || is_unreadable(thread_, buffers, length);
}

std::vector<MappedPart> CallerInspector::list_mapped_parts(const TransferCall& call) const {
  return find_mapped_parts(thread_, call.buffers, device_);
}

bool CallerInspector::is_truncating(InodeId inode, uint64_t size) const {
  const auto& call = get_current_call();
  if (!call || call->is_kernel_worker) return false;
  if (call->number == SYS_ftruncate)
    return call->arguments[1] == size && find_descriptor_argument(inode);
  return size == 0 && (find_open_flags(*call).value_or(0) & O_TRUNC) != 0;
}

std::optional<int> CallerInspector::find_descriptor_argument(InodeId inode) const {
  const auto& call = get_current_call();
  if (!call || call->is_kernel_worker || call->number < 0) return std::nullopt;
  const auto descriptor = static_cast<int>(call->arguments[0]);
  return find_descriptor_status(descriptor, inode) ? std::optional(descriptor) : std::nullopt;
}

std::optional<struct stat> CallerInspector::find_descriptor_status(int descriptor,
                                                                   InodeId inode) const {
  const std::string path = fmt::format("/proc/{}/fd/{}", thread_, descriptor);
  struct stat status{};
  // Sends no request. Another mount of the cluster has the same inode IDs, on another device.
  if (fstatat(AT_FDCWD, path.c_str(), &status, AT_STATX_DONT_SYNC) != 0 ||
      status.st_dev != device_ || status.st_ino != inode) {
    return std::nullopt;
  }
  return status;
}

std::optional<SystemCall> CallerInspector::find_path_call() const {
  const auto& call = get_current_call();
  if (!call || call->is_kernel_worker || call->number == SystemCall::kRunning) return std::nullopt;
  constexpr std::string_view kI386Instruction = "\xcd\x80";  // int $0x80
  const bool is_i386 = !call->is_32_bit && call->number >= 0 &&
                       read_memory(thread_, call->return_address - kI386Instruction.size(),
                                   kI386Instruction.size()) == kI386Instruction;
  return is_i386 ? translate_i386_call(*call) : call;
}

std::optional<CallerPath> CallerInspector::find_path(const SystemCall& call, size_t index,
                                                     bool follows_descriptor) const {
  auto path = read_path(thread_, call.arguments[index]);
  // For this process, such a path would name its own descriptors and directories.
  if (!path || path->starts_with("/proc/") || path->starts_with("/dev/fd/")) return std::nullopt;
  return CallerPath{thread_,
                    follows_descriptor ? static_cast<int>(call.arguments[index - 1]) : AT_FDCWD,
                    std::move(*path)};
}

std::optional<uint64_t> CallerInspector::find_open_flags(const SystemCall& call) const {
#ifdef SYS_open
  if (call.number == SYS_open) return call.arguments[1];
  if (call.number == SYS_creat) return O_CREAT | O_WRONLY | O_TRUNC;
#endif
  if (call.number == SYS_openat || call.number == SYS_open_by_handle_at) return call.arguments[2];
  if (call.number != SYS_openat2) return std::nullopt;
  // The flags are the first field of struct open_how.
  const auto flags = read_words(thread_, call.arguments[2], 1, /*is_32_bit=*/false);
  return flags.empty() ? std::nullopt : std::optional(flags[0]);
}

bool CallerInspector::is_in_exit_or_execve() const {
  // A thread has no code in exit, and none yet in execve.
  std::istringstream memory(read_entry("statm"));
  uint64_t unused = 0;
  uint64_t code_page_count = 0;
  return memory >> unused >> unused >> unused >> code_page_count && code_page_count == 0;
}

bool CallerInspector::is_in_exit() const {
  return read_entry("statm").starts_with("0 ");  // It has no memory.
}

bool CallerInspector::is_in_execve() const { return is_in_exit_or_execve() && !is_in_exit(); }

bool CallerInspector::is_implicit_close() const {
  if (is_in_exit_or_execve()) return true;
  const auto& call = get_current_call();
  return call && std::ranges::count(kImplicitCloseCalls, call->number) > 0;
}

bool CallerInspector::is_terminating() const { return has_fatal_signal(read_entry("status")); }

bool CallerInspector::is_asleep() const {
  if (thread_ == 0) return false;
  const std::string state = get_field(read_entry("status"), "State:");
  // /proc can also hide a thread that exists.
  if (state.empty()) return sched_getscheduler(thread_) < 0 && errno == ESRCH;
  return !state.starts_with('R') && !state.starts_with('D');
}

bool CallerInspector::shares_process_with(pid_t thread) const {
  return thread == thread_ ||
         access(fmt::format("/proc/{}/task/{}", thread_, thread).c_str(), F_OK) == 0;
}

pid_t CallerInspector::get_process_id() const {
  const std::string id = get_field(read_entry("status"), "Tgid:");
  return id.empty() ? 0 : std::stoi(id);
}

std::optional<CallerInspector::Process> CallerInspector::find_process() const {
  constexpr size_t kStartTimeIndex = 19;  // Field 22 of proc_pid_stat(5), counted from field 3.
  Process process{get_process_id()};
  const std::string text = CallerInspector(process.id).read_entry("stat");
  const size_t name_start = text.find('(') + 1;
  const size_t name_end = text.rfind(") ");
  if (process.id == 0 || name_end == std::string::npos) return std::nullopt;
  const std::vector<std::string> fields = absl::StrSplit(text.substr(name_end + 2), ' ');
  process.start_ticks = std::stoull(fields.at(kStartTimeIndex));
  process.name = text.substr(name_start, name_end - name_start);
  return process;
}

bool CallerInspector::has_file_system_user(uid_t user) const {
  // It is the last of the four IDs.
  return get_field(read_entry("status"), "Uid:").ends_with(fmt::format("\t{}", user));
}

bool CallerInspector::allows_file_size(uint64_t size) const {
  const std::string limits = get_field(read_entry("limits"), "Max file size");
  return !limits.empty() && (limits.starts_with("unlimited") || size <= std::stoull(limits));
}

bool CallerInspector::shares_user_namespace() const {
  std::error_code error;
  return std::filesystem::equivalent(fmt::format("/proc/{}/ns/user", thread_), "/proc/self/ns/user",
                                     error);
}

bool CallerInspector::is_id_mapped(std::string_view map_name, uint64_t id) const {
  std::istringstream map(read_entry(map_name));
  for (uint64_t inner_id = 0, outer_id = 0, count = 0; map >> inner_id >> outer_id >> count;) {
    if (outer_id <= id && id < outer_id + count) return true;
  }
  return false;
}

bool CallerInspector::has_only_read_only_mounts() const {
  const std::string device_field = fmt::format("{}:{}", major(device_), minor(device_));
  std::istringstream table(read_entry("mountinfo"));
  bool has_mount = false;
  for (std::string line; std::getline(table, line);) {
    // The options of the mount are the sixth field, and those of the file system the last.
    const std::vector<std::string> fields = absl::StrSplit(line, ' ');
    if (fields.size() < 6 || fields[2] != device_field) continue;
    if (fields[5].starts_with("rw") && fields.back().starts_with("rw")) return false;
    has_mount = true;
  }
  return has_mount;
}

std::string CallerInspector::read_entry(std::string_view name) const {
  return read_file(fmt::format("/proc/{}/{}", thread_, name)).value_or("");
}

}  // namespace exnode::mount
