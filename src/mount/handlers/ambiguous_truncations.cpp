#include "mount/handlers/ambiguous_truncations.h"

#include <sys/syscall.h>

#include "mount/permissions/permissions.h"

namespace exnode::mount {
namespace {

constexpr int kMaxExpiryAttempts = 16;
constexpr int kGetxattrAt = 464;
constexpr std::array kGetxattrCalls{SYS_getxattr, SYS_lgetxattr, SYS_fgetxattr, kGetxattrAt};

std::optional<uint64_t> read_kernel_size(Request& request, InodeId inode) {
  SelfClient& self_client = request.mount.self_client;
  return self_client.walk_path(self_client.get_index_path(inode), request.get_stop_token())
      .transform([](const struct stat& status) { return static_cast<uint64_t>(status.st_size); });
}

/// For a request that holds the inode's lock, so that no rollback is in progress. A later one asks
/// for a size that the file has had since this call. Returns the oldest of those sizes.
Result<uint64_t> reset_recent_sizes(Request& request, InodeId inode) {
  MountState& mount = request.mount;
  KernelInodes& kernel_inodes = mount.kernel_inodes;
  kernel_inodes.finish_forced_reply(inode);
  kernel_inodes.is_recent_size(inode, 0);  // Starts their tracking.
  for (int attempt = 1;; ++attempt) {
    const pb::Inode record = TRY(mount.names.get_inode(inode, request.get_stop_token()));
    pb::Inode overlaid_record = record;
    const uint64_t size = mount.file_io->overlay_attributes(overlaid_record);
    mount.synchronizer.synchronize_attributes(record, request.get_stop_token(),
                                              /*waits_for_forced_reply=*/false);
    if (const auto change = kernel_inodes.find_recent_change(inode);
        change &&
        read_kernel_size(request, inode) == kernel_inodes.list_possible_sizes(inode).back()) {
      kernel_inodes.expire_recent_sizes(inode, *change);
    }
    if (!kernel_inodes.find_recent_change(inode) || attempt == kMaxExpiryAttempts) return size;
  }
}

}  // namespace

bool start_privilege_check(Request& request, InodeId inode) {
  if (request.mount.pages.find_open_file(inode).value_or(PageCache::CachedFile()).writer_count == 0)
    return false;
  const auto call = request.inspector.get_call_number();
  if (call && std::ranges::count(kGetxattrCalls, *call) > 0) return false;
  request.mount.truncations.record_privilege_check(request.caller.pid, inode);
  return !call;
}

Status prepare_capability_removal(Request& request, InodeId inode) {
  MountState& mount = request.mount;
  const pid_t thread = request.caller.pid;
  if (!mount.truncations.has_privilege_check(thread, inode) ||
      request.inspector.get_call_number(0s))
    return {};
  const uint64_t size = TRY(reset_recent_sizes(request, inode));
  const pb::Inode record = TRY(mount.names.get_inode(inode, request.get_stop_token()));
  const bool has_capability = TRY(find_xattr(request, record, kCapabilityXattr)).has_value();
  mount.truncations.record_removal(thread, inode, size);
  if (!has_capability) return make_posix_error(EOPNOTSUPP);
  return {};
}

Status restrict_truncation(Request& request, uint64_t size_at_removal, pb::ResizeRequest& resize) {
  MountState& mount = request.mount;
  const InodeId inode = resize.inode();
  const uint64_t size = resize.offset();
  // KernelInodes includes the successful parts of a failed write, and the kernel does not.
  if (!mount.kernel_inodes.is_recent_size(inode, size) && read_kernel_size(request, inode) != size)
    return {};
  pb::Inode record = TRY(mount.names.get_inode(inode, request.get_stop_token()));
  if (size != size_at_removal && size != mount.file_io->overlay_attributes(record)) {
    mount.kernel_inodes.record_smaller_size(inode, size);
    return make_posix_error(EAGAIN);
  }
  resize.set_mode(pb::ResizeRequest::MODE_EXTEND);
  resize.set_offset(0);
  return {};
}

}  // namespace exnode::mount
