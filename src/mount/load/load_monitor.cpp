#include "mount/load/load_monitor.h"

#include <sys/utsname.h>

#include <thread>

#include "common/file.h"
#include "mount/fuse/fuse_channel.h"
#include "mount/process/caller_inspector.h"

namespace exnode::mount {
namespace {

constexpr size_t kMaxJobIdLength = 32;
/// The size of a READ or WRITE. A longer copy could exceed what the longest delay pays for.
constexpr uint64_t kMaxLimitedCopyLength = uint64_t{1} << 20;
constexpr Duration kMaxWriteBackDebt = 10s;
constexpr Duration kReportTimeout = op::kLoadReportInterval;

uint64_t get_requested_bytes(const fuse_in_header& header) {
  if (header.opcode == FUSE_READ) return reinterpret_cast<const fuse_read_in*>(&header + 1)->size;
  if (header.opcode == FUSE_WRITE) return reinterpret_cast<const fuse_write_in*>(&header + 1)->size;
  return 0;
}

/// Returns false for the fill or write-back of a page, which has no lock owner.
bool is_direct_transfer(const fuse_in_header& header) {
  if (header.opcode == FUSE_READ)
    return (reinterpret_cast<const fuse_read_in*>(&header + 1)->read_flags & FUSE_READ_LOCKOWNER) !=
           0;
  return header.opcode == FUSE_WRITE &&
         (reinterpret_cast<const fuse_write_in*>(&header + 1)->write_flags &
          FUSE_WRITE_LOCKOWNER) != 0;
}

}  // namespace

std::string parse_job_id(std::string_view environment) {
  constexpr std::string_view kPrefix = "SLURM_JOB_ID=";
  while (!environment.empty()) {
    const std::string_view variable = environment.substr(0, environment.find('\0'));
    if (variable.starts_with(kPrefix))
      return std::string(variable.substr(kPrefix.size(), kMaxJobIdLength));
    environment.remove_prefix(std::min(variable.size() + 1, environment.size()));
  }
  return {};
}

LoadMonitor::CallScope::CallScope(LoadMonitor& monitor, const fuse_in_header& header)
    : monitor_(monitor),
      user_(header.uid),
      thread_(static_cast<pid_t>(header.pid)),
      node_(header.nodeid) {
  current_ = this;
  const auto call_class = classify_call(header.opcode);
  if (!call_class) return;
  start_time_ = Clock::now();
  Call& call = call_.emplace(Call{*call_class, user_, thread_, get_requested_bytes(header)});
  call.opcode = header.opcode;
  if (monitor.counters_.add_thread(call.user, call.thread))
    monitor.look_up_job(call.user, call.thread);
  // Other users may be waiting for the lock that such a call releases.
  if (call.call_class == CallClass::kLock || header.opcode == FUSE_FLUSH) return;
  if (header.opcode == FUSE_COPY_FILE_RANGE && monitor.throttle_->has_byte_limit(call.user)) {
    const auto& copy = *reinterpret_cast<const fuse_copy_file_range_in*>(&header + 1);
    admitted_copy_length_ = std::min(copy.len, kMaxLimitedCopyLength);
  }
  is_direct_transfer_ = thread_ != 0 && is_direct_transfer(header);
  // A copied byte is read and written. One byte makes an msync wait for its write-back's tokens.
  admit_call(call, header.opcode == FUSE_FSYNC ? 1 : call.byte_count + 2 * admitted_copy_length_);
}

void LoadMonitor::CallScope::admit_call(Call& call, uint64_t byte_count) {
  UserThrottle& throttle = *monitor_.throttle_;
  // Only asynchronous transfers overlap, and those hold no kernel lock while they wait.
  const bool is_counted = is_direct_transfer_ && throttle.has_limit(call.user);
  const int transfer_count = is_counted ? monitor_.count_delayed_transfers(thread_, 1) : 1;
  const auto delay = throttle.acquire_tokens(call.user, byte_count, start_time_,
                                             transfer_count * UserThrottle::kMaxDelay);
  call.exceeds_operation_limit = delay.for_operations > Duration::zero();
  call.exceeds_byte_limit = delay.for_bytes > Duration::zero();
  // The thread of an asynchronous write can exit during the delay.
  if (is_counted && call.call_class == CallClass::kWrite &&
      (call.exceeds_operation_limit || call.exceeds_byte_limit)) {
    process_ = CallerInspector(thread_).get_process_id();
  }
  for (Duration remainder = std::max(delay.for_operations, delay.for_bytes);
       remainder > Duration::zero() && throttle.has_limit(call.user);
       remainder -= UserThrottle::kMaxDelay) {
    const Duration duration = std::min(remainder, UserThrottle::kMaxDelay);
    if (!monitor_.observe_delay_(call, node_, duration)) break;
    std::this_thread::sleep_for(duration);
  }
  if (is_counted) monitor_.count_delayed_transfers(thread_, -1);
}

int LoadMonitor::count_delayed_transfers(pid_t thread, int change) {
  const std::lock_guard lock(mutex_);
  const int count = delayed_transfer_counts_[thread] += change;
  if (count == 0) delayed_transfer_counts_.erase(thread);
  return count;
}

LoadMonitor::CallScope::~CallScope() {
  current_ = nullptr;
  if (!call_) return;
  if (admitted_copy_length_ > call_->copied_byte_count) {
    monitor_.throttle_->return_bytes(call_->user,
                                     2 * (admitted_copy_length_ - call_->copied_byte_count));
  }
  if (call_->call_class == CallClass::kRead) {
    const uint64_t unread_bytes =
        call_->byte_count - std::min<uint64_t>(call_->byte_count, get_reply_size());
    if (unread_bytes != 0) monitor_.throttle_->return_bytes(call_->user, unread_bytes);
    call_->byte_count -= unread_bytes;
  }
  call_->latency = Clock::now() - start_time_;
  monitor_.counters_.add_call(*call_);
}

size_t LoadMonitor::CallScope::limit_copy_length(size_t length) {
  if (current_ == nullptr || current_->admitted_copy_length_ == 0) return length;
  return std::min(length, current_->admitted_copy_length_);
}

void LoadMonitor::CallScope::record_copied_bytes(size_t byte_count) {
  if (current_ != nullptr && current_->call_) current_->call_->copied_byte_count = byte_count;
}

void LoadMonitor::CallScope::charge_write_back(uid_t user) {
  if (current_ == nullptr || !current_->call_) return;
  Call& call = *current_->call_;
  call.user = user;
  const auto delay = current_->monitor_.throttle_->acquire_tokens(user, call.byte_count,
                                                                  Clock::now(), kMaxWriteBackDebt);
  call.exceeds_operation_limit = delay.for_operations > Duration::zero();
  call.exceeds_byte_limit = delay.for_bytes > Duration::zero();
}

void LoadMonitor::CallScope::add_control_call(CallClass call_class, uint64_t byte_count) {
  CallScope& scope = *current_;
  Call call{call_class, scope.user_, scope.thread_, byte_count};
  if (scope.monitor_.counters_.add_thread(call.user, call.thread))
    scope.monitor_.look_up_job(call.user, call.thread);
  scope.start_time_ = Clock::now();
  scope.admit_call(call, byte_count);
  call.latency = Clock::now() - scope.start_time_;
  scope.monitor_.counters_.add_call(call);
}

LoadMonitor::LoadMonitor(client::MetaClient& meta, rpc::Runtime& runtime, std::string_view version,
                         const std::filesystem::path& mount_point, DelayObserver observe_delay)
    : meta_(meta), observe_delay_(std::move(observe_delay)) {
  utsname system{};
  CHECK(uname(&system) == 0);
  description_.set_version(std::string(version));
  description_.set_format_version(op::kFormatVersion);
  description_.set_host(system.nodename);
  description_.set_kernel_release(system.release);
  description_.set_mount_point(mount_point.native());
  send_report();
  timer_ = runtime.start_periodic_timer(op::kLoadReportInterval, [this] { send_report(); });
}

void LoadMonitor::look_up_job(uid_t user, pid_t thread) {
  if (pending_lookup_count_ >= kMaxPendingLookupCount) return;
  ++pending_lookup_count_;
  job_lookups_.post([this, user, thread] {
    if (const auto environment = read_file(fmt::format("/proc/{}/environ", thread)))
      counters_.set_job(user, thread, parse_job_id(*environment));
    --pending_lookup_count_;
  });
}

void LoadMonitor::send_report() {
  const TimePoint now = Clock::now();
  pb::ReportLoadRequest request;
  request.set_duration_ms(std::max<int64_t>((now - std::exchange(sample_time_, now)) / 1ms, 1));
  for (pb::LoadSample& sample :
       counters_.take_samples([&](uid_t user) { return throttle_->has_limit(user); }))
    *request.add_samples() = std::move(sample);
  if (request.samples().empty() && now < idle_report_time_) return;
  // The first empty report after a busy one returns this mount's share of the limits.
  idle_report_time_ = request.samples().empty() ? now + op::kIdleLoadReportInterval : now;
  *request.mutable_mount() = description_;
  meta_.call_async(op::kReportLoad, kRootShard, request, {.timeout = kReportTimeout},
                   [throttle = throttle_](const Result<pb::ReportLoadReply>& reply) {
                     if (reply && reply->has_mount_limits())
                       throttle->set_limits(reply->mount_limits());
                   });
}

}  // namespace exnode::mount
