#include "mount/request.h"

#include <spdlog/spdlog.h>

#include "client/restrictions.h"
#include "common/text.h"
#include "mount/fuse/fuse_channel.h"
#include "mount/permissions/root_squash.h"

namespace exnode::mount {
namespace {

constexpr Duration kSignalCheckInterval = 200ms;
/// For a query whose caller has no thread ID, and so unknown signals. Longer than a failover.
constexpr Duration kUnknownSignalDelay = 10s;

/// The kernel reports only a request's first signal, so later ones are found by polling.
void watch_signals(rpc::Runtime& timers, pid_t thread, std::stop_source stop_source,
                   TimePoint deadline) {
  timers.post_after(kSignalCheckInterval, [&timers, thread, stop_source, deadline]() mutable {
    if (stop_source.stop_requested()) return;
    if (Clock::now() >= deadline || CallerInspector(thread).is_terminating()) {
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
      inspector(caller.pid, mount.device),
      request_(request),
      id_(get_request_id()),
      is_query_(is_query_request()),
      stop_on_shutdown_(mount.shutdown.get_token(), ForwardStop{stop_source_}) {
  fuse_req_interrupt_func(request_, handle_interrupt, this);
  if (follows_earlier_replies()) mount.pending_grants.confirm_thread(caller.pid);
  // The store can wait for the SelfClient's requests.
  if (mount.append_buffer.has_records() && !is_internal())
    mount.append_buffer.store_returned_record(get_request_node());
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

bool Request::has_known_groups() const {
  return is_squashed || fuse_req_getgroups(request_, 0, nullptr) >= 0;
}

bool Request::is_caller_waiting() const {
  return inspector.is_waiting_for_reply(id_, [&] { return fuse_req_interrupted(request_) != 0; });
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
