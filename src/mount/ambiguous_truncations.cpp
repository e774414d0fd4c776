#include "mount/ambiguous_truncations.h"

#include <utility>

#include "mount/system_call.h"

namespace exnode::mount {
namespace {

bool may_be_rollback(Request& request, const OpenFile& file, uint64_t size) {
  if (!file.is_direct_writer || find_system_call(request.caller.pid, 0s)) return false;
  MountState& mount = request.mount;
  const InodeId inode = file.identity.inode;
  if (mount.kernel_inodes.is_recent_size(inode, size)) return true;
  // KernelInodes includes the successful parts of a failed write, and the kernel does not.
  const auto status = mount.self_client.walk_path(mount.self_client.get_index_path(inode),
                                                  request.get_stop_token());
  return status && std::cmp_equal(status->st_size, size);
}

}  // namespace

void detect_direct_writer(Request& request, OpenFile& file, int flags) {
  if ((flags & O_DIRECT) == 0 || !file.access.can_write || file.is_direct_writer.exchange(true))
    return;
  if (find_system_call(request.caller.pid, 0s)) return;
  request.mount.kernel_inodes.is_recent_size(file.identity.inode, 0);  // Starts their tracking.
}

void prepare_truncation(Request& request, InodeId inode) {
  MountState& mount = request.mount;
  if (std::ranges::none_of(mount.handles.list_openings(inode),
                           &HandleTable::Opening::is_direct_writer) ||
      find_system_call(request.caller.pid, 0s)) {
    return;
  }
  if (const auto record = mount.names.get_inode(inode, request.get_stop_token())) {
    mount.synchronizer.synchronize_attributes(*record, request.get_stop_token(),
                                              /*waits_for_forced_reply=*/false);
    mount.synchronizer.expire_recent_sizes(inode);
  }
}

Status restrict_truncation(Request& request, const OpenFile& file, pb::ResizeRequest& resize) {
  if (!may_be_rollback(request, file, resize.offset())) return {};
  MountState& mount = request.mount;
  pb::Inode record = TRY(mount.names.get_inode(resize.inode(), request.get_stop_token()));
  if (mount.file_io->overlay_attributes(record) != resize.offset()) {
    mount.kernel_inodes.record_smaller_size(resize.inode(), resize.offset());
    return make_posix_error(EAGAIN);
  }
  // An extension to 0 bytes keeps a concurrent append.
  resize.set_mode(pb::ResizeRequest::MODE_EXTEND);
  resize.set_offset(0);
  return {};
}

}  // namespace exnode::mount
