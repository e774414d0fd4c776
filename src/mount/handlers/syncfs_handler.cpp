// syncfs, sync and the unmount.
#include <spdlog/spdlog.h>
#include <sys/syscall.h>

#include "mount/request.h"

namespace exnode::mount {
namespace {

constexpr Duration kPageSyncTimeout = 1min;

/// The kernel's own write-back may skip pages, since Linux 7 promises no integrity for FUSE
/// (SB_I_NO_DATA_INTEGRITY).
Status write_back_stores(MountState& mount, const std::stop_token& stop_token) {
  for (const auto& file : mount.pages.list_open_files()) {
    if (!file.may_have_dirty_pages() ||
        mount.self_client.sync_pages(file.inode, stop_token, kPageSyncTimeout))
      continue;
    if (stop_token.stop_requested()) return make_error(ErrorCode::kCancelled, "syncfs cancelled");
    mount.pages.drop_pages(file.inode);  // Needs no path, as after `umount --lazy`.
  }
  return {};
}

Status handle_syncfs(Request& request, fuse_ino_t /*root*/, int /*padding*/) {
  // Other calls discard the result, such as sync, umount and a remount.
  const auto is_result_ignored = [&] {
    const auto& call = request.inspector.get_current_call();
    return (call && call->number != SYS_syncfs) || request.inspector.is_terminating();
  };
  request.mount.append_buffer.store_returned_records();
  TRY(write_back_stores(request.mount, request.get_stop_token()));
  Status status = request.mount.file_io->flush_all(request.get_stop_token(),
                                                   {.is_result_ignored = is_result_ignored});
  // Linux tells each descriptor that was open at a loss, but this request names none.
  Status user_status = request.mount.handles.check_user_losses(request.caller.uid,
                                                               /*is_report=*/!is_result_ignored(),
                                                               *request.mount.file_io);
  return status ? user_status : status;
}

/// The last unmount of a fuseblk mount sends no SYNCFS, and waits for DESTROY instead.
void handle_destroy(void* state) {
  const auto& mount = *static_cast<std::unique_ptr<MountState>*>(state);
  if (!mount) return;  // fuse_session_destroy calls this if the kernel has not.
  const Status status = mount->file_io->flush_all(mount->shutdown.get_token(),
                                                  {.is_result_ignored = [] { return true; }});
  if (!status) spdlog::warn("not all writes are saved at the unmount: {}", status.error());
}

}  // namespace

void add_syncfs_handler(fuse_lowlevel_ops& operations) {
  operations.access = serve<handle_syncfs>;  // See read_request.
  operations.destroy = handle_destroy;
}

}  // namespace exnode::mount
