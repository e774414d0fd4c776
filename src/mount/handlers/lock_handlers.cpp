// fcntl and flock locks.
#include <sys/file.h>

#include <thread>

#include "mount/cache/hidden_size.h"
#include "mount/handlers/page_transfers.h"

namespace exnode::mount {
namespace {

/// close on another mount returns before its flock lock is free, so a conflict is rechecked once.
constexpr Duration kReleaseDelay = 20ms;
/// Of a lock's start from the SEEK_END that it is relative to.
constexpr int64_t kMaxSeekDistance = int64_t{1} << 40;

pb::FileLock make_lock(const fuse_file_info& info, const struct flock& range) {
  pb::FileLock lock;
  lock.set_owner(info.lock_owner);
  lock.set_type(range.l_type);
  lock.set_start(range.l_start);
  lock.set_end(range.l_len == 0 ? INT64_MAX : range.l_start + (range.l_len - 1));
  lock.set_pid(range.l_pid);
  return lock;
}

/// The kernel resolves SEEK_END from its own size without a request (flock64_to_posix_lock in
/// fs/locks.c). So a range near a hidden size of the file moves to its true end.
Result<pb::FileLock> make_range_lock(Request& request, const fuse_file_info& info,
                                     struct flock range) {
  MountState& mount = request.mount;
  const InodeId inode = get_handle<OpenFile>(&info).identity.inode;
  if (range.l_start < static_cast<int64_t>(kMinHiddenSize) - kMaxSeekDistance)
    return make_lock(info, range);
  const auto size_use = mount.watched_files.use_size(inode);
  const auto hidden_size = static_cast<int64_t>(mount.kernel_inodes.get_last_hidden_size(inode));
  const int64_t distance = range.l_start - hidden_size;
  if (std::abs(distance) > kMaxSeekDistance) return make_lock(info, range);
  pb::Inode record = TRY(mount.names.get_inode(inode, request.get_stop_token()));
  const auto size = static_cast<int64_t>(mount.file_io->overlay_attributes(record));
  if (__builtin_add_overflow(size, distance, &range.l_start) ||
      range.l_len - 1 > INT64_MAX - std::max<off_t>(range.l_start, 0)) {
    return make_posix_error(EOVERFLOW);
  }
  if (range.l_start < 0) return make_posix_error(EINVAL);
  return make_lock(info, range);
}

/// The previous holder's commit has revoked the pages and size, unless this mount's lease lapsed.
void validate_mappings(Request& request, InodeId inode) {
  MountState& mount = request.mount;
  if (const auto record = mount.names.lease_inode(inode, request.get_stop_token())) {
    mount.synchronizer.synchronize_inode(*record, request.get_stop_token());
  } else {
    mount.pages.drop_pages(inode);
  }
}

Status apply_lock(Request& request, const OpenFile& file, const pb::FileLock& lock, bool waits) {
  client::LockClient& locks = request.mount.locks;
  const InodeId inode = file.identity.inode;
  const bool is_release = locks.is_release(file.identity, lock);
  Status saved = is_release ? prepare_unlock(request, inode) : Status();
  if (saved && is_release && file.has_refused_stores) saved = make_posix_error(EPERM);
  if (!saved && lock.type() != F_UNLCK) return saved;
  Status status = waits
                      ? locks.wait_for_lock(file.identity, lock, request.caller.uid,
                                            request.get_stop_token(), request.create_signal_token())
                      : locks.set_lock(file.identity, lock, request.get_stop_token());
  if (!status) return status;
  if (is_release) update_kernel_size(request, inode);
  if (lock.type() != F_UNLCK) validate_mappings(request, inode);
  return saved;
}

Status handle_getlk(Request& request, fuse_ino_t /*inode*/, fuse_file_info* info,
                    struct flock* range) {
  const auto& identity = get_handle<OpenFile>(info).identity;
  const pb::FileLock lock = TRY(make_range_lock(request, *info, *range));
  const auto conflict =
      TRY(request.mount.locks.test_lock(identity, lock, request.get_stop_token()));
  struct flock reply{};
  reply.l_type = static_cast<short>(conflict ? conflict->type() : F_UNLCK);
  if (conflict) {
    reply.l_start = static_cast<off_t>(conflict->start());
    const bool is_unbounded = conflict->end() >= INT64_MAX;
    reply.l_len = is_unbounded ? 0 : static_cast<off_t>(conflict->end() - conflict->start() + 1);
    // A process ID means nothing on another machine.
    reply.l_pid = conflict->session() == identity.session ? static_cast<pid_t>(conflict->pid()) : 0;
  }
  fuse_reply_lock(request.prepare_reply(), &reply);
  return {};
}

Status handle_setlk(Request& request, fuse_ino_t /*inode*/, fuse_file_info* info,
                    struct flock* range, int waits) {
  const pb::FileLock lock = TRY(make_range_lock(request, *info, *range));
  return apply_lock(request, get_handle<OpenFile>(info), lock, waits != 0);
}

Status handle_flock(Request& request, fuse_ino_t /*inode*/, fuse_file_info* info, int operation) {
  struct flock range{};
  range.l_type = operation & LOCK_SH ? F_RDLCK : operation & LOCK_EX ? F_WRLCK : F_UNLCK;
  range.l_pid = request.inspector.get_process_id();  // The request names a thread.
  pb::FileLock lock = make_lock(*info, range);
  lock.set_is_flock(true);
  lock.set_owner(info->fh);  // The kernel reuses its owner ID before RELEASE has ended.
  const auto& file = get_handle<OpenFile>(info);
  const bool waits = (operation & LOCK_NB) == 0;
  Status status = apply_lock(request, file, lock, waits);
  if (status || status.error().posix_errno != EAGAIN) return status;
  std::this_thread::sleep_for(kReleaseDelay);
  return apply_lock(request, file, lock, /*waits=*/false);
}

}  // namespace

void add_lock_handlers(fuse_lowlevel_ops& operations) {
  operations.getlk = serve<handle_getlk>;
  operations.setlk = serve<handle_setlk>;
  operations.flock = serve<handle_flock>;
}

}  // namespace exnode::mount
