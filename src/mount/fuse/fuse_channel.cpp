#include "mount/fuse/fuse_channel.h"

#include <fcntl.h>
#include <linux/fuse.h>
#include <poll.h>
#include <sys/uio.h>
#include <sys/utsname.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <cstring>
#include <ctime>
#include <optional>
#include <utility>

#include "mount/fuse/request_sequencer.h"

namespace exnode::mount {
namespace {

constexpr int kFlags2Shift = 32;

RequestSequencer append_sequencer;        // By offset.
RequestSequencer page_write_sequencer;    // By request ID.
RequestSequencer direct_write_sequencer;  // By make_owner_position.

std::atomic<bool> has_extended_setxattr = false;
std::atomic<int> device_descriptor = -1;
/// By thread ID, up to PID_MAX_LIMIT. Only the pages of IDs that have sent requests take memory.
std::array<std::atomic<uint64_t>, size_t{1} << 22> last_request_ids;

thread_local uint32_t request_opcode = 0;
thread_local size_t reply_size = 0;
thread_local uint32_t setxattr_flags = 0;
thread_local uint32_t listing_flags = 0;
thread_local KernelFeatures kernel_features;
thread_local std::optional<RequestSequencer::Position> request_append;
thread_local RequestSequencer::Position request_position;
thread_local RequestSequencer::Position request_owner_position;
thread_local bool is_page_write = false;
thread_local bool is_query = false;
thread_local std::optional<TimePoint> reply_deadline;
/// The body of the reply that this thread is about to write, for the signal handler.
thread_local std::atomic<const iovec*> guarded_body = nullptr;

void clear_entry_timeouts(fuse_entry_out& entry) {
  entry.entry_valid = entry.attr_valid = 0;
  entry.entry_valid_nsec = entry.attr_valid_nsec = 0;
}

/// Async-signal-safe.
void clear_timeouts(const iovec& body) {
  if (request_opcode == FUSE_GETATTR) {
    auto& reply = *static_cast<fuse_attr_out*>(body.iov_base);
    reply.attr_valid = reply.attr_valid_nsec = 0;
  } else if (request_opcode == FUSE_READDIRPLUS) {
    for (size_t offset = 0; offset < body.iov_len;) {
      auto* entry = reinterpret_cast<fuse_direntplus*>(static_cast<char*>(body.iov_base) + offset);
      clear_entry_timeouts(entry->entry_out);
      offset += FUSE_DIRENTPLUS_SIZE(entry);
    }
  } else {
    clear_entry_timeouts(*static_cast<fuse_entry_out*>(body.iov_base));
  }
}

void handle_deadline_signal(int /*signal*/) {
  if (const iovec* body = guarded_body) clear_timeouts(*body);
}

/// Signals its thread at a deadline. A thread that was stopped, frozen or swapped out meanwhile
/// runs the handler before its next instruction, which no check of the clock can achieve.
class DeadlineTimer {
 public:
  DeadlineTimer() {
    struct sigaction action{};
    action.sa_handler = handle_deadline_signal;
    action.sa_flags = SA_RESTART;
    CHECK(sigaction(SIGRTMIN, &action, nullptr) == 0);
    sigevent event{.sigev_signo = SIGRTMIN, .sigev_notify = SIGEV_THREAD_ID};
    event._sigev_un._tid = gettid();
    is_created_ = timer_create(Clock::kId, &event, &timer_) == 0;
  }
  DeadlineTimer(const DeadlineTimer&) = delete;
  DeadlineTimer& operator=(const DeadlineTimer&) = delete;
  ~DeadlineTimer() {
    if (is_created_) timer_delete(timer_);
  }

  /// The clock's epoch stops the timer. Returns false if RLIMIT_SIGPENDING allowed no timer.
  bool set_deadline(TimePoint deadline) {
    const auto [seconds, nanoseconds] =
        std::div(std::chrono::nanoseconds(deadline.time_since_epoch()).count(), 1'000'000'000L);
    const itimerspec setting{.it_value = {seconds, nanoseconds}};
    return is_created_ && timer_settime(timer_, TIMER_ABSTIME, &setting, nullptr) == 0;
  }

 private:
  timer_t timer_{};
  bool is_created_ = false;
};

ssize_t write_before(TimePoint deadline, int descriptor, const iovec* parts, int count) {
  thread_local DeadlineTimer timer;
  guarded_body = &parts[1];
  if (!timer.set_deadline(deadline) || Clock::now() >= deadline) clear_timeouts(parts[1]);
  const ssize_t result = writev(descriptor, parts, count);
  const int write_errno = errno;
  timer.set_deadline(TimePoint());
  guarded_body = nullptr;
  errno = write_errno;
  return result;
}

KernelFeatures parse_init(const fuse_in_header& header) {
  const auto& init = *reinterpret_cast<const fuse_init_in*>(&header + 1);
  const uint64_t flags2 = init.flags & FUSE_INIT_EXT ? init.flags2 : 0;
  has_extended_setxattr = (init.flags & FUSE_SETXATTR_EXT) != 0;
  utsname system{};
  CHECK(uname(&system) == 0);
  return KernelFeatures::detect(init.flags | flags2 << kFlags2Shift, system.release);
}

/// Sets the flags that libfuse 3.14 omits from the INIT reply, even if `want` has them.
void add_init_flags(fuse_init_out& reply) {
  reply.flags |= kernel_features.init_flags & (FUSE_PARALLEL_DIROPS | FUSE_SETXATTR_EXT);
  // Otherwise the kernel clears setuid bits with a mode that may predate another mount's chmod.
  reply.flags |= FUSE_HANDLE_KILLPRIV;
  if (kernel_features.has_shared_mappings) reply.flags2 |= kDirectIoAllowMmap >> kFlags2Shift;
}

/// Removes the fields that libfuse does not know from a SETXATTR request, and returns its new size.
ssize_t extract_setxattr_flags(fuse_in_header& header) {
  constexpr size_t kExtensionSize = sizeof(fuse_setxattr_in) - FUSE_COMPAT_SETXATTR_IN_SIZE;
  auto* arguments = reinterpret_cast<fuse_setxattr_in*>(&header + 1);
  setxattr_flags = arguments->setxattr_flags;
  char* name = reinterpret_cast<char*>(arguments + 1);
  std::memmove(name - kExtensionSize, name, header.len - sizeof(header) - sizeof(*arguments));
  return header.len -= kExtensionSize;
}

const fuse_write_in& get_write(const fuse_in_header& header) {
  return *reinterpret_cast<const fuse_write_in*>(&header + 1);
}

bool only_reads_state(const fuse_in_header& header) {
  static constexpr auto kQueryOpcodes = std::to_array<uint32_t>(
      {FUSE_LOOKUP, FUSE_GETATTR, FUSE_READLINK, FUSE_OPEN, FUSE_STATFS, FUSE_GETXATTR,
       FUSE_LISTXATTR, FUSE_OPENDIR, FUSE_READDIR, FUSE_READDIRPLUS, FUSE_GETLK});
  if (header.opcode != FUSE_READ) return std::ranges::count(kQueryOpcodes, header.opcode) > 0;
  // A page fill has no lock owner, and its failure would be EFAULT or SIGBUS.
  return (reinterpret_cast<const fuse_read_in*>(&header + 1)->read_flags & FUSE_READ_LOCKOWNER) !=
         0;
}

/// libfuse passes the flags of a READ on, but not those of a listing.
void record_listing_flags(const fuse_in_header& header) {
  if (header.opcode == FUSE_READDIR || header.opcode == FUSE_READDIRPLUS)
    listing_flags = reinterpret_cast<const fuse_read_in*>(&header + 1)->flags;
}

bool writes_pages(const fuse_in_header& header) {
  return header.opcode == FUSE_WRITE && (get_write(header).write_flags & FUSE_WRITE_CACHE);
}

std::optional<RequestSequencer::Position> parse_append(const fuse_in_header& header) {
  if (header.opcode != FUSE_WRITE || writes_pages(header)) return std::nullopt;
  return RequestSequencer::Position(header.nodeid, get_write(header).offset);
}

/// A collision of two files and owners only adds a wait.
RequestSequencer::Position make_owner_position(InodeId inode, uint64_t owner, uint64_t request_id) {
  return {inode ^ owner, request_id};
}

void record_request_id(const fuse_in_header& header) {
  if (header.pid == 0 || header.pid >= last_request_ids.size()) return;
  std::atomic<uint64_t>& last_id = last_request_ids[header.pid];
  for (uint64_t id = last_id; id < header.unique;) {
    if (last_id.compare_exchange_weak(id, header.unique)) return;
  }
}

}  // namespace

Status install_channel(fuse_session* session) {
  device_descriptor = fuse_session_fd(session);
  const fuse_custom_io io{.writev = write_message, .read = read_request};
  if (fuse_session_custom_io(session, &io, fuse_session_fd(session)) == 0) return {};
  return make_error(ErrorCode::kIo, "cannot set the I/O functions of the FUSE session");
}

KernelFeatures get_kernel_features() { return kernel_features; }

bool must_clear_setgid() { return (setxattr_flags & FUSE_SETXATTR_ACL_KILL_SGID) != 0; }

uint32_t get_listing_flags() { return listing_flags; }

bool is_query_request() { return is_query; }

bool is_lookup_request() { return request_opcode == FUSE_LOOKUP; }

bool follows_earlier_replies() {
  // The opcode is 0 on the thread of a deferred request.
  static constexpr auto kUnorderedOpcodes =
      std::to_array<uint32_t>({0, FUSE_READ, FUSE_WRITE, FUSE_RELEASE, FUSE_RELEASEDIR});
  return std::ranges::count(kUnorderedOpcodes, request_opcode) == 0;
}

uint64_t get_request_id() { return request_position.second; }

size_t get_reply_size() { return reply_size; }

uint64_t get_request_node() { return request_position.first; }

bool is_last_request_of(pid_t thread, uint64_t request_id) {
  return thread > 0 && thread < std::ssize(last_request_ids) &&
         last_request_ids[thread] == request_id;
}

bool has_received_all_requests() {
  pollfd device{.fd = device_descriptor, .events = POLLIN};
  if (poll(&device, 1, 0) != 0) return false;
  append_sequencer.wait_for_receivers();
  return true;
}

bool is_connection_aborted() {
  pollfd device{.fd = device_descriptor};
  return poll(&device, 1, 0) > 0;  // fuse_dev_poll (fs/fuse/dev.c) then gives POLLERR.
}

void set_reply_deadline(TimePoint deadline) {
  if (!reply_deadline) reply_deadline = deadline;
}

bool wait_for_earlier_appends() {
  return append_sequencer.wait_for_predecessors(request_append.value());
}

bool is_write_pending(InodeId inode, uint64_t offset) {
  return append_sequencer.is_pending({inode, offset});
}

void wait_for_earlier_page_writes() {
  page_write_sequencer.wait_for_predecessors(request_position);
}

bool wait_for_earlier_direct_writes(InodeId inode, uint64_t owner, uint64_t request_id,
                                    Duration timeout) {
  return direct_write_sequencer.wait_for_predecessors_until(
      make_owner_position(inode, owner, request_id), Clock::now() + timeout);
}

WritePosition detach_write() {
  return {std::exchange(request_append, {}).value(), std::exchange(request_position, {}),
          request_owner_position};
}

void attach_write(const WritePosition& position) {
  request_append = position.by_offset;
  request_position = position.by_request_id;
  request_owner_position = position.by_owner;
}

void attach_request(const fuse_in_header& header) {
  request_position = {header.nodeid, header.unique};
  request_opcode = header.opcode;
  reply_size = 0;
  is_query = only_reads_state(header);
  record_listing_flags(header);
}

ssize_t read_request(int descriptor, void* buffer, size_t size, void* /*user_data*/) {
  const auto& header = *static_cast<const fuse_in_header*>(buffer);
  ssize_t result = 0;
  const auto receive_page_write = [&]() -> std::optional<RequestSequencer::Position> {
    result = read(descriptor, buffer, size);
    if (result <= 0) return std::nullopt;
    request_position = {header.nodeid, header.unique};
    record_request_id(header);
    return writes_pages(header) ? std::optional(request_position) : std::nullopt;
  };
  const auto receive_append = [&] {
    is_page_write = page_write_sequencer.receive_request(receive_page_write).has_value();
    return result > 0 ? parse_append(header) : std::nullopt;
  };
  direct_write_sequencer.receive_request([&] {
    request_append = append_sequencer.receive_request(receive_append);
    if (!request_append) return std::optional<RequestSequencer::Position>();
    request_owner_position =
        make_owner_position(header.nodeid, get_write(header).lock_owner, header.unique);
    return std::optional(request_owner_position);
  });
  if (result > 0 && header.opcode == FUSE_SYNCFS) {
    static_assert(sizeof(fuse_syncfs_in) == sizeof(fuse_access_in));
    static_cast<fuse_in_header*>(buffer)->opcode = FUSE_ACCESS;
  }
  if (result > 0) request_opcode = header.opcode;
  reply_size = 0;
  is_query = result > 0 && only_reads_state(header);
  if (result > 0) record_listing_flags(header);
  if (result > 0 && header.opcode == FUSE_INIT) kernel_features = parse_init(header);
  if (result > 0 && header.opcode == FUSE_SETXATTR && has_extended_setxattr) {
    result = extract_setxattr_flags(*static_cast<fuse_in_header*>(buffer));
  }
  return result;
}

ssize_t write_message(int descriptor, iovec* parts, int count, void* /*user_data*/) {
  // libfuse may first answer an earlier INTERRUPT on this thread. A notification has ID 0.
  const uint64_t request_id = static_cast<const fuse_out_header*>(parts[0].iov_base)->unique;
  const bool is_reply = request_id != 0 && request_id == request_position.second;
  const auto deadline = is_reply ? std::exchange(reply_deadline, std::nullopt) : std::nullopt;
  if (is_reply && request_append) {
    append_sequencer.finish_request(*std::exchange(request_append, {}));
    direct_write_sequencer.finish_request(request_owner_position);
  }
  if (is_reply && std::exchange(is_page_write, false))
    page_write_sequencer.finish_request(request_position);
  if (!is_reply || count < 2) return writev(descriptor, parts, count);
  for (int index = 1; index < count; ++index) reply_size += parts[index].iov_len;
  if (request_opcode == FUSE_INIT) add_init_flags(*static_cast<fuse_init_out*>(parts[1].iov_base));
  return deadline ? write_before(*deadline, descriptor, parts, count)
                  : writev(descriptor, parts, count);
}

}  // namespace exnode::mount
