// The messages between libfuse and /dev/fuse pass through these functions, which add what libfuse
// lacks: shared mappings of direct handles, a deadline for replies that carry timeouts, and the
// order of writes.
#pragma once

#include <fuse_lowlevel.h>

#include "common/clock.h"
#include "common/error.h"
#include "mount/fuse/kernel_features.h"
#include "mount/fuse/request_sequencer.h"

struct fuse_in_header;

namespace exnode::mount {

/// Call it after fuse_session_mount and before the first request is received.
Status install_channel(fuse_session* session);

/// Requires that this thread's request is INIT.
KernelFeatures get_kernel_features();

/// Requires that this thread's request is SETXATTR. Returns whether the kernel has found that the
/// caller may not keep the setgid bit with a new access ACL.
bool must_clear_setgid();

/// Requires that this thread's request is a listing. Returns the present flags of its handle.
uint32_t get_listing_flags();

/// Returns whether this thread's request changes nothing, and can fail with EINTR harmlessly.
bool is_query_request();

bool is_lookup_request();

/// Returns whether the sender of this thread's request waits for it, and cannot be in the middle of
/// applying another reply.
bool follows_earlier_replies();

/// Returns the ID of this thread's request. IDs ascend in the order of the kernel's queue.
uint64_t get_request_id();
/// Returns the size of the body of the reply that this thread has sent to its request, or 0.
size_t get_reply_size();
/// Returns the node that this thread's request addresses.
uint64_t get_request_node();
/// Returns whether no request of `thread` with a higher ID than `request_id` has been received.
bool is_last_request_of(pid_t thread, uint64_t request_id);
/// Returns true only if is_last_request_of knows every request that was queued before this call.
bool has_received_all_requests();

/// Returns true after an unmount or an abort, from before the calls in progress fail.
bool is_connection_aborted();

/// The kernel starts a timeout when it gets the reply, which a paused process may send long after
/// its lease has ended. So this thread's next reply loses its timeouts unless its write starts by
/// `deadline`. Of several calls before one reply, the first counts.
void set_reply_deadline(TimePoint deadline);

/// Requires that this thread's request is a direct write. Waits for those at lower offsets, and
/// returns whether there were any. The kernel queues the requests of an asynchronous append all at
/// once, and holds the inode's lock until they end.
bool wait_for_earlier_appends();
/// Returns whether a direct write at `offset` of `inode` has been received, and not yet answered.
bool is_write_pending(InodeId inode, uint64_t offset);
/// Waits for the page writes to the inode of this thread's request that the kernel queued before
/// it. Some kernels count a page as clean once its WRITE is queued, so that munmap does not wait.
void wait_for_earlier_page_writes();
/// Waits for the direct writes to `inode` that the kernel queued before request `request_id`, and
/// that have the lock owner `owner`, which stands for a table of descriptors. Returns false if some
/// remain unanswered after `timeout`.
bool wait_for_earlier_direct_writes(InodeId inode, uint64_t owner, uint64_t request_id,
                                    Duration timeout);

/// Identifies a direct write, for which wait_for_earlier_appends waits until its reply.
struct WritePosition {
  RequestSequencer::Position by_offset;
  RequestSequencer::Position by_request_id;
  RequestSequencer::Position by_owner;
};
/// Requires that this thread's request is a direct write, and leaves the thread without a request.
WritePosition detach_write();
/// Makes that write the request of this thread, which must have none.
void attach_write(const WritePosition& position);

/// Makes `header`, which another thread has received and which is no write, this thread's request.
void attach_request(const fuse_in_header& header);

/// Receives one request, as read(2) does. SYNCFS, which libfuse lacks, becomes ACCESS, which the
/// kernel never sends under default_permissions.
ssize_t read_request(int descriptor, void* buffer, size_t size, void* user_data);
/// Sends a notification, or the reply to this thread's last request, as writev(2) does.
ssize_t write_message(int descriptor, iovec* parts, int count, void* user_data);

}  // namespace exnode::mount
