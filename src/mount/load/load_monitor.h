#pragma once

#include "client/meta/meta_client.h"
#include "common/task_pool.h"
#include "mount/load/load_counters.h"
#include "mount/load/user_throttle.h"
#include "rpc/runtime.h"

namespace exnode::mount {

/// Returns SLURM_JOB_ID from the contents of /proc/PID/environ, or an empty string.
std::string parse_job_id(std::string_view environment);

/// Counts and throttles the mount's calls, and reports them to shard 0, whose reply has the users'
/// limits. Thread-safe.
class LoadMonitor {
 public:
  /// Spans one request on the thread that handles it.
  class CallScope {
   public:
    /// Waits while the caller is over a limit. `header` precedes the request's arguments.
    CallScope(LoadMonitor& monitor, const fuse_in_header& header);
    CallScope(const CallScope&) = delete;
    CallScope& operator=(const CallScope&) = delete;
    ~CallScope();

    /// Returns how many of the `length` bytes this thread's COPY_FILE_RANGE may copy.
    static size_t limit_copy_length(size_t length);
    /// Returns the process that sent this thread's WRITE if a limit has delayed that, and else 0.
    static pid_t get_delayed_process() { return current_ != nullptr ? current_->process_ : 0; }
    static void record_copied_bytes(size_t byte_count);
    /// Counts this thread's write-back of mapped pages toward `user` and that user's limit. Other
    /// mounts may be waiting for it, so the user's next transfers and syncs are delayed instead.
    static void charge_write_back(uid_t user);
    /// Counts a call that this thread's control request makes, and waits while its caller is over
    /// a limit.
    static void add_control_call(CallClass call_class, uint64_t byte_count);

   private:
    static inline thread_local CallScope* current_ = nullptr;

    void admit_call(Call& call, uint64_t byte_count);

    LoadMonitor& monitor_;
    const uid_t user_;
    const pid_t thread_;
    const uint64_t node_;
    pid_t process_ = 0;
    bool is_direct_transfer_ = false;
    std::optional<Call> call_;
    TimePoint start_time_;
    size_t admitted_copy_length_ = 0;  ///< Nonzero for a copy under a bandwidth limit.
  };

  /// Called with the node of a request before it waits for the given time. Returns false if the
  /// request must not wait.
  using DelayObserver = std::function<bool(const Call&, uint64_t, Duration)>;

  LoadMonitor(client::MetaClient& meta, rpc::Runtime& runtime, std::string_view version,
              const std::filesystem::path& mount_point, DelayObserver observe_delay);

 private:
  /// Bounds the queue of `job_lookups_`.
  static constexpr int kMaxPendingLookupCount = 4096;

  void look_up_job(uid_t user, pid_t thread);
  void send_report();
  /// Adds `change` to the delayed transfers of `thread`, and returns the new count.
  int count_delayed_transfers(pid_t thread, int change);

  client::MetaClient& meta_;
  const DelayObserver observe_delay_;
  pb::MountDescription description_;
  LoadCounters counters_;
  std::mutex mutex_;
  absl::flat_hash_map<pid_t, int> delayed_transfer_counts_;
  /// A reply to a report may outlive the monitor.
  const std::shared_ptr<UserThrottle> throttle_ = std::make_shared<UserThrottle>();
  TimePoint sample_time_ = Clock::now();
  TimePoint idle_report_time_;  ///< Before it, a report without samples is not sent.
  std::atomic<int> pending_lookup_count_ = 0;
  /// Reading a thread's environment waits for its page fault or execve, and so for its request.
  TaskPool job_lookups_{4, "job-lookup"};
  rpc::Timer timer_;
};

}  // namespace exnode::mount
