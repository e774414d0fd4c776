// fcntl and flock locks.
#include <sys/file.h>

#include <thread>

#include "mount/handlers/page_transfers.h"

namespace exnode::mount {
namespace {

/// close on another mount returns before its flock lock is free, so a conflict is rechecked once.
constexpr Duration kReleaseDelay = 20ms;

pb::FileLock make_lock(const fuse_file_info& info, const struct flock& range) {
  pb::FileLock lock;
  lock.set_owner(info.lock_owner);
  lock.set_type(range.l_type);
  lock.set_start(range.l_start);
  lock.set_end(range.l_len == 0 ? INT64_MAX : range.l_start + (range.l_len - 1));
  lock.set_pid(range.l_pid);
  return lock;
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
  const auto conflict = TRY(
      request.mount.locks.test_lock(identity, make_lock(*info, *range), request.get_stop_token()));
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
  return apply_lock(request, get_handle<OpenFile>(info), make_lock(*info, *range), waits != 0);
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
