#include "mount/request.h"

#include <spdlog/spdlog.h>
#include <sys/syscall.h>

#include <fstream>

#include "client/restrictions.h"
#include "common/text.h"
#include "mount/fuse_channel.h"
#include "mount/root_squash.h"
#include "mount/system_call.h"
#include "mount/thread_status.h"

namespace exnode::mount {
namespace {

constexpr Duration kSignalCheckInterval = 200ms;
/// For a query whose caller has no thread ID, and so unknown signals. Longer than a failover.
constexpr Duration kUnknownSignalDelay = 10s;
/// For the sender of a background request, which need not wait for it.
constexpr Duration kSleepTimeout = 1ms;
constexpr Duration kCallQueryTimeout = 100ms;
constexpr std::array kImplicitCloseCalls{
#ifdef SYS_dup2
    SYS_dup2,
#endif
    SYS_dup3, SYS_close_range, SYS_execve, SYS_execveat};

/// Returns false also if the status of `thread` cannot be read.
bool is_terminating(pid_t thread) {
  std::ifstream file(fmt::format("/proc/{}/status", thread));
  std::string status;
  std::getline(file, status, '\0');
  return has_fatal_signal(status);
}

/// A thread has no code in exit, and none yet in execve. Its `stat` and `syscall` files would block
/// until execve ends (exec_update_lock), which waits for its request.
bool is_in_exit_or_execve(pid_t thread) {
  std::ifstream memory(fmt::format("/proc/{}/statm", thread));
  uint64_t unused = 0;
  uint64_t code_page_count = 0;
  return memory >> unused >> unused >> unused >> code_page_count && code_page_count == 0;
}

/// The kernel reports only a request's first signal, so later ones are found by polling.
void watch_signals(rpc::Runtime& timers, pid_t thread, std::stop_source stop_source,
                   TimePoint deadline) {
  timers.post_after(kSignalCheckInterval, [&timers, thread, stop_source, deadline]() mutable {
    if (stop_source.stop_requested()) return;
    if (Clock::now() >= deadline || is_terminating(thread)) {
      stop_source.request_stop();
    } else {
      watch_signals(timers, thread, stop_source, deadline);
    }
  });
}

fuse_ctx get_caller(fuse_req_t request, bool is_squashed) {
  fuse_ctx caller = *fuse_req_ctx(request);
  if (is_squashed) caller.uid = caller.gid = client::kNobodyId;
  return caller;
}

MountState& get_mount_state(fuse_req_t request) {
  return **static_cast<std::unique_ptr<MountState>*>(fuse_req_userdata(request));
}

}  // namespace

Request::Request(fuse_req_t request)
    : mount(get_mount_state(request)),
      is_squashed(fuse_req_ctx(request)->uid == 0 && squashes_root(mount) &&
                  !mount.self_client.is_own_thread(fuse_req_ctx(request)->pid)),
      caller(get_caller(request, is_squashed)),
      request_(request),
      is_query_(is_query_request()),
      stop_on_shutdown_(mount.shutdown.get_token(), ForwardStop{stop_source_}) {
  fuse_req_interrupt_func(request_, handle_interrupt, this);
}

void Request::handle_interrupt(fuse_req_t /*fuse_request*/, void* argument) {
  auto& request = *static_cast<Request*>(argument);
  request.signal_source_.request_stop();
  if (std::exchange(request.is_interrupted_, true)) return;
  const bool has_deadline = request.caller.pid == 0 && request.is_query_;
  watch_signals(request.mount.timers, request.caller.pid, request.stop_source_,
                has_deadline ? Clock::now() + kUnknownSignalDelay : TimePoint::max());
}

std::stop_token Request::create_signal_token() {
  // Detaching waits for a running handle_interrupt; attaching repeats an earlier one.
  fuse_req_interrupt_func(request_, nullptr, nullptr);
  signal_source_ = std::stop_source();
  signal_on_stop_.emplace(stop_source_.get_token(), ForwardStop{signal_source_});
  fuse_req_interrupt_func(request_, handle_interrupt, this);
  return signal_source_.get_token();
}

std::vector<gid_t> Request::get_supplementary_groups() const {
  if (is_squashed) return {};
  std::vector<gid_t> groups(NGROUPS_MAX);
  const int count = fuse_req_getgroups(request_, static_cast<int>(groups.size()), groups.data());
  groups.resize(std::clamp(count, 0, NGROUPS_MAX));
  return groups;
}

bool Request::is_in_group(gid_t group) const {
  return group == caller.gid || std::ranges::count(get_supplementary_groups(), group) > 0;
}

bool Request::is_caller_terminating() const { return is_terminating(caller.pid); }

bool Request::is_implicit_close() const {
  if (is_in_exit_or_execve(caller.pid)) return true;
  const auto call = find_system_call(caller.pid);
  return call && std::ranges::count(kImplicitCloseCalls, call->number) > 0;
}

bool Request::may_be_unmapping() const {
  if (caller.pid == 0 || is_in_exit_or_execve(caller.pid)) return true;
  // The caller may yet enter execve, so this thread must not read its `syscall` file.
  std::packaged_task<std::optional<int64_t>()> task(
      [thread = caller.pid] { return find_own_call_number(thread, kSleepTimeout); });
  auto result = task.get_future();
  mount.deferred_requests.post(std::move(task));
  if (result.wait_for(kCallQueryTimeout) != std::future_status::ready) return true;
  const int64_t number = result.get().value_or(SystemCall::kRunning);
#ifdef __x86_64__
  // munmap, msync and mremap of 32-bit programs.
  if (number == 91 || number == 144 || number == 163) return true;
#endif
  return number < 0 || number == SYS_munmap || number == SYS_mremap || number == SYS_msync;
}

bool is_thread_of_process(pid_t thread, pid_t process) {
  return thread == process ||
         access(fmt::format("/proc/{}/task/{}", process, thread).c_str(), F_OK) == 0;
}

bool Request::shares_process_with(pid_t thread) const {
  return is_thread_of_process(thread, caller.pid);
}

fuse_req_t Request::prepare_reply() {
  fuse_req_interrupt_func(request_, nullptr, nullptr);
  if (is_interrupted_) stop_source_.request_stop();  // Ends watch_signals.
  return std::exchange(request_, nullptr);
}

void Request::finish(const Status& status) {
  if (request_ == nullptr) return;
  if (!status && status.error().code != ErrorCode::kPosix &&
      status.error().code != ErrorCode::kCancelled) {
    spdlog::warn("a request of process {} failed: {}", caller.pid,
                 escape_text(status.error().message));
  }
  const int error_number = status ? 0 : get_errno(status.error());
  // EINTR would tell a surviving caller that its call has had no effect.
  const bool is_ended_by_shutdown = error_number == EINTR && mount.shutdown.stop_requested();
  fuse_reply_err(prepare_reply(), is_ended_by_shutdown ? ENOTCONN : error_number);
}

}  // namespace exnode::mount
