#pragma once

#include <functional>
#include <memory>

#include "mount/request.h"

namespace exnode::mount {

using DeferrableHandler = std::move_only_function<Status(Request&)>;

/// Runs `handler` and finishes `request`. While `handler` fails with EAGAIN, it runs again after a
/// delay, on another thread, so that the request waits without a thread.
void serve_deferrable(std::unique_ptr<Request> request, DeferrableHandler handler);

Transfer make_write_transfer(InodeId inode, off_t offset, size_t size, const fuse_file_info& info);

using WriteHandler = Status (*)(Request&, fuse_ino_t, const char*, size_t, off_t, fuse_file_info*);

/// Serves a WRITE with `handler`, whose EAGAIN must have had no effect. If the caller is in a
/// blocking call and the DeferredWriteLimit admits it, repeats it as serve_deferrable does.
void serve_write(WriteHandler handler, fuse_req_t fuse_request, fuse_ino_t inode, const char* data,
                 size_t size, off_t offset, fuse_file_info* info);

}  // namespace exnode::mount
