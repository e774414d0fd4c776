#include "mount/handlers/deferred_request.h"

#include "mount/fuse/fuse_channel.h"

namespace exnode::mount {
namespace {

constexpr Duration kRetryDelay = 500ms;

bool requires_retry(const Status& status) {
  return !status && status.error().posix_errno == EAGAIN;
}

}  // namespace

void serve_deferrable(std::unique_ptr<Request> request, DeferrableHandler handler) {
  const Status status = handler(*request);
  if (!requires_retry(status)) return request->finish(status);
  MountState& mount = request->mount;
  TaskPool::Task retry = [request = std::move(request), handler = std::move(handler)]() mutable {
    serve_deferrable(std::move(request), std::move(handler));
  };
  mount.timers.post_after(kRetryDelay, [&mount, retry = std::move(retry)]() mutable {
    mount.deferred_requests.post(std::move(retry));
  });
}

Transfer make_write_transfer(InodeId inode, off_t offset, size_t size, const fuse_file_info& info) {
  return {Transfer::Direction::kWrite, inode, static_cast<uint64_t>(offset), size,
          (info.flags & O_APPEND) != 0};
}

void serve_write(WriteHandler handler, fuse_req_t fuse_request, fuse_ino_t inode, const char* data,
                 size_t size, off_t offset, fuse_file_info* info) {
  auto request = std::make_unique<Request>(fuse_request);
  const Status first_status = handler(*request, inode, data, size, offset, info);
  const Transfer write = make_write_transfer(inode, offset, size, *info);
  std::unique_ptr<DeferredWriteLimit::Copy> copy;
  if (requires_retry(first_status) && request->inspector.find_transfer(write))
    copy = request->mount.deferred_writes.admit_write(request->caller.uid, inode, {data, size});
  if (!copy) return request->finish(first_status);
  auto repeat_write = [handler, inode, offset, info = *info, position = detach_write(),
                       copy = std::move(copy)](Request& deferred) mutable -> Status {
    attach_write(position);
    if (deferred.get_stop_token().stop_requested())
      return make_error(ErrorCode::kCancelled, "write cancelled");
    // Spares each futile attempt the read of its bytes.
    Status status =
        copy->is_spilled() ? get_handle<OpenFile>(&info).contents->check_waiter_limit() : Status();
    if (status) {
      const Buffer bytes = TRY(copy->read_bytes());
      status = handler(deferred, inode, bytes.data(), bytes.size(), offset, &info);
    }
    if (requires_retry(status)) detach_write();
    return status;
  };
  serve_deferrable(std::move(request), std::move(repeat_write));
}

}  // namespace exnode::mount
