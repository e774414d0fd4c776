#include "mount/handlers/undetermined_writes.h"

#include "mount/fuse/fuse_channel.h"
#include "mount/request.h"

namespace exnode::mount {
namespace {

constexpr uint64_t kMaxRequestPageCount = 256;

bool is_full_request(const Transfer& write) {
  return write.length > (kMaxRequestPageCount - 1) * get_page_size();
}

}  // namespace

Status UndeterminedWrites::check_earlier_parts(Request& request, const Transfer& write) {
  MountState& mount = request.mount;
  bool has_waited = false;
  if (write.offset >= mount.kernel_inodes.get_min_recent_size(write.inode)) {
    has_waited = wait_for_earlier_appends();
    mount.kernel_inodes.limit_written_size(write.inode, write.offset, [&] {
      return mount.synchronizer.get_known_record(write.inode).size();
    });
  }
  std::unique_lock lock(mutex_);
  if (last_part_.end_offset != write.offset) last_part_ = {};
  last_part_.may_continue |= has_waited;
  if (!last_part_.is_refused || !last_part_.may_continue) return {};
  last_part_.end_offset += write.length;
  last_part_.may_continue = has_waited || is_full_request(write);
  return make_posix_error(EINTR);
}

Status UndeterminedWrites::finish_write(Request& request, const Transfer& write, bool is_refused) {
  std::unique_lock lock(mutex_);
  const Part previous_part =
      std::exchange(last_part_, {write.offset + write.length, is_refused, is_full_request(write)});
  lock.unlock();
  if (!is_refused) return {};
  MountState& mount = request.mount;
  const std::stop_token stop_token = request.get_stop_token();
  // After a lazy unmount the kernel's size cannot be lowered, so every repetition would fail too.
  if (!mount.self_client.walk_path(mount.self_client.get_index_path(write.inode), stop_token))
    return make_error(ErrorCode::kIo, "cannot update the kernel's size of inode {}", write.inode);
  const pb::Inode record = TRY(mount.names.get_inode(write.inode, stop_token));
  if (mount.synchronizer.synchronize_attributes(record, stop_token,
                                                /*waits_for_forced_reply=*/false))
    mount.synchronizer.expire_recent_sizes(write.inode, /*timeout=*/0s);
  // A repetition would append the saved parts again.
  if (previous_part.end_offset == write.offset && previous_part.may_continue) {
    return make_error(
        ErrorCode::kIo,
        "another mount has changed the end of inode {} during a write that may append",
        write.inode);
  }
  return make_posix_error(EINTR);
}

}  // namespace exnode::mount
