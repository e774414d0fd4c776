#pragma once

#include <sys/stat.h>

#include <functional>
#include <string>

#include "common/clock.h"
#include "mount/process/caller_memory.h"
#include "mount/process/caller_paths.h"
#include "mount/process/transfer_calls.h"

namespace exnode::mount {

/// Finds in /proc what a FUSE request omits about the thread that sent it.
///
/// That thread need not be in the call that caused the request: it does not wait for an
/// asynchronous read or write, and io_uring runs requests on the return path of any call. So the
/// find functions return a call only if it matches the request. Any other result is an unknown
/// caller, for which the handler must wait or fail. A thread is also unknown if this process may
/// not trace it. Not thread-safe.
class CallerInspector {
 public:
  static constexpr Duration kSleepTimeout = 1s;

  /// `device` is the `st_dev` of the mount's files. Without it, no descriptor matches.
  explicit CallerInspector(pid_t thread, dev_t device = 0) : thread_(thread), device_(device) {}

  /// Waits up to `timeout` for the thread to sleep, and decodes its call once. Returns nullopt if
  /// the thread cannot be traced. The call is not compared with the request, so this suits only a
  /// request whose sender always waits for the reply.
  const std::optional<SystemCall>& get_current_call(Duration timeout = kSleepTimeout) const;
  /// Returns the `number` of that call, or nullopt also for a kernel worker.
  std::optional<int64_t> get_call_number(Duration timeout = kSleepTimeout) const;

  /// Returns the thread's blocking call if it has the file and the direction of `transfer`, and
  /// contains its range. An append contains any offset. An earlier asynchronous request can match
  /// too; is_waiting_for_reply excludes that.
  std::optional<TransferCall> find_transfer(const Transfer& transfer,
                                            Duration timeout = kSleepTimeout) const;
  /// As find_transfer, for the requests of the thread's io_submit.
  std::vector<TransferCall> find_aio_writes(const Transfer& transfer) const;
  /// Returns true only if the decoded call waits for the reply to the unanswered request
  /// `request_id`. `is_interrupted` returns whether the kernel has sent an INTERRUPT for it.
  bool is_waiting_for_reply(uint64_t request_id, const std::function<bool()>& is_interrupted) const;
  /// Waits until the mount has received the queued requests, and returns whether the thread has
  /// sent one after `request_id`.
  bool has_sent_request_after(uint64_t request_id) const;
  /// Returns the number of blocking writes from which the thread has returned, which tells two
  /// calls with equal arguments apart. Returns nullopt also once the thread is in exit or execve.
  std::optional<uint64_t> count_returned_writes() const;
  /// Returns the bytes in the buffers of `call`, if all are readable.
  std::optional<std::string> read_source(const TransferCall& call) const;
  /// Returns whether the kernel will end the write of `buffers` after its first `length` bytes,
  /// which end at `end_offset`: at an unreadable buffer, or at RLIMIT_FSIZE.
  bool is_cut_short(std::span<const iovec> buffers, uint64_t length, uint64_t end_offset) const;
  /// Returns the parts of the buffers of `call` that map files of the mount.
  std::vector<MappedPart> list_mapped_parts(const TransferCall& call) const;

  /// Returns whether the call is an ftruncate of `inode` to `size`, or an open that truncates.
  bool is_truncating(InodeId inode, uint64_t size) const;
  /// Returns the call's first argument if that is a descriptor of `inode`.
  std::optional<int> find_descriptor_argument(InodeId inode) const;
  /// Returns the attributes that the kernel holds for `descriptor`, if it refers to `inode`.
  std::optional<struct stat> find_descriptor_status(int descriptor, InodeId inode) const;

  /// For a request of a path walk. Unlike get_current_call, also recognizes the i386 call of a
  /// 64-bit program, and returns nullopt for a running thread and a kernel worker.
  std::optional<SystemCall> find_path_call() const;
  /// Returns the path in argument `index` of `call`. With `follows_descriptor`, the preceding
  /// argument is its directory descriptor.
  std::optional<CallerPath> find_path(const SystemCall& call, size_t index,
                                      bool follows_descriptor) const;
  /// Returns the flags of `call` if it opens a file.
  std::optional<uint64_t> find_open_flags(const SystemCall& call) const;

  /// Returns whether a FLUSH comes from exit, execve, dup2 or close_range, which discard its
  /// result.
  bool is_implicit_close() const;

  // These need no right to trace the thread.

  bool is_in_exit() const;
  /// For a FLUSH. Until that call ends, any inspection of the thread's call blocks.
  bool is_in_execve() const;
  /// Returns whether a signal will end the thread before it can see a reply.
  bool is_terminating() const;
  /// Returns whether the thread has exited or stopped, or sleeps interruptibly.
  bool is_asleep() const;
  bool shares_process_with(pid_t thread) const;
  /// Returns the ID of the first thread of the process, which outlasts the others, or 0.
  pid_t get_process_id() const;
  struct Process {
    pid_t id;
    uint64_t start_ticks;  ///< Tells processes with the same ID apart.
    std::string name;
  };
  /// Returns nullopt for a thread outside the mount's PID namespace.
  std::optional<Process> find_process() const;
  /// Returns whether `user` is the thread's user ID for file systems.
  bool has_file_system_user(uid_t user) const;
  /// Returns whether `size` is within the RLIMIT_FSIZE of the process.
  bool allows_file_size(uint64_t size) const;
  bool shares_user_namespace() const;
  /// Returns whether the thread's user namespace maps `id`. `map_name` is uid_map or gid_map.
  bool is_id_mapped(std::string_view map_name, uint64_t id) const;
  /// Returns whether the thread sees the mount's device, and only through read-only mounts.
  bool has_only_read_only_mounts() const;

 private:
  /// Returns the contents of /proc/TID/`name`, or an empty string.
  std::string read_entry(std::string_view name) const;
  /// The `syscall` and `io` entries block until an execve ends (exec_update_lock), which waits for
  /// the FLUSH requests of that call.
  bool is_in_exit_or_execve() const;
  bool matches_transfer(const TransferCall& call, const Transfer& transfer) const;

  const pid_t thread_;
  const dev_t device_;
  mutable std::optional<SystemCall> call_ = SystemCall();
};

}  // namespace exnode::mount
