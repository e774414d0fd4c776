#include "mount/load/lock_holder_delays.h"

#include "mount/load/user_throttle.h"
#include "mount/process/caller_inspector.h"

namespace exnode::mount {
namespace {

constexpr size_t kGenerationSize = 8192;
/// The most that one call sends under a directory's lock: two lookups, their permission checks and
/// the change.
constexpr int kMaxLockedRequestCount = 8;

bool changes_entry(uint32_t opcode) {
  constexpr std::array kOpcodes{FUSE_CREATE, FUSE_MKNOD, FUSE_MKDIR,  FUSE_SYMLINK, FUSE_LINK,
                                FUSE_UNLINK, FUSE_RMDIR, FUSE_RENAME, FUSE_RENAME2};
  return std::ranges::count(kOpcodes, opcode) != 0;
}

}  // namespace

bool LockHolderDelays::may_delay(const Call& call, NodeId node) {
  if (call.thread == 0) return true;
  if (call.opcode == FUSE_WRITE) return may_delay_write(call, node);
  if (changes_entry(call.opcode) || call.opcode == FUSE_LOOKUP || call.opcode == FUSE_GETATTR ||
      call.opcode == FUSE_GETXATTR) {
    return may_delay_directory_request(call, mount_.directory_nodes.get_inode(node));
  }
  return true;
}

LockHolderDelays::ThreadState& LockHolderDelays::get_thread_state(pid_t thread) {
  if (threads_.get_generation_size() >= kGenerationSize) threads_.start_generation();
  return threads_.find_or_insert(thread);
}

// A blocking write holds the file's lock across all its requests. The mount does not see who waits
// for it, but such a thread has looked the file up, or has a handle.
bool LockHolderDelays::may_delay_write(const Call& call, InodeId inode) {
  const CallerInspector inspector(call.thread, mount_.device);
  const std::optional<uint64_t> write_number = inspector.count_returned_writes();
  const TimePoint now = Clock::now();
  std::unique_lock lock(mutex_);
  ThreadState& state = get_thread_state(call.thread);
  if (!write_number || std::exchange(state.write_number, write_number) != write_number)
    state.write_start_time = now;
  const TimePoint start_time = state.write_start_time;
  lock.unlock();
  if (now - start_time < UserThrottle::kMaxDelay) return true;
  const auto has_other_user = [&](const auto& opening) { return opening.user != call.user; };
  if (mount_.recent_lookups.get_last_name_time(inode) < start_time &&
      std::ranges::none_of(mount_.handles.list_openings(inode), has_other_user)) {
    return true;
  }
  // An asynchronous write holds no lock while it waits.
  const auto& system_call = inspector.get_current_call();
  const auto write =
      system_call ? decode_blocking_transfer(call.thread, *system_call, Transfer::Direction::kWrite)
                  : std::nullopt;
  return !write || !inspector.find_descriptor_status(write->descriptor, inode);
}

// A change holds its directory's lock from its lookup on, but first checks the search permission
// without it. So the directory's attributes get no timeout, which makes that check a request, and
// the first request after each change of a thread waits in place of the next ones.
bool LockHolderDelays::may_delay_directory_request(const Call& call, InodeId directory) {
  const TimePoint now = Clock::now();
  const std::lock_guard lock(mutex_);
  if (directories_.get_generation_size() >= kGenerationSize) directories_.start_generation();
  const bool is_change = changes_entry(call.opcode);
  ThreadState& state = get_thread_state(call.thread);
  if (!is_change && state.exempt_request_count > 0) {
    --state.exempt_request_count;
    return false;
  }
  ChangingDirectory* changing =
      is_change ? &directories_.find_or_insert(directory) : directories_.find(directory);
  if (changing == nullptr) return true;
  if (now - changing->last_change_time >= KernelTimeouts::kSearchCheckPeriod) {
    if (!is_change) return true;
    changing->first_change_time = now;
  }
  // The calls that are already queued for the lock have passed their check.
  const bool may_be_queued = now - changing->first_change_time < UserThrottle::kMaxDelay &&
                             state.change_time < changing->first_change_time;
  const bool is_exempt = state.exempt_request_count > 0 || may_be_queued;
  state.exempt_request_count = is_change || is_exempt ? 0 : kMaxLockedRequestCount;
  if (is_change) {
    state.change_time = changing->last_change_time = now;
    mount_.timeouts.require_search_checks(directory);
  }
  return !is_exempt;
}

}  // namespace exnode::mount
