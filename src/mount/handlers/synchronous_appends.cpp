#include "mount/handlers/synchronous_appends.h"

#include "mount/request.h"

namespace exnode::mount {

bool SynchronousAppends::Call::is_continued_by(const Request& request,
                                               const Transfer& write) const {
  return thread == request.caller.pid && write.offset == next_offset &&
         write.offset + write.length <= end_offset &&
         request.inspector.count_returned_writes() == write_count;
}

bool SynchronousAppends::skip_stored_part(const Request& request, const Transfer& write) {
  const std::lock_guard lock(mutex_);
  if (!call_.is_stored || !call_.is_continued_by(request, write)) return false;
  call_.next_offset += write.length;
  return true;
}

Result<bool> SynchronousAppends::append_record(const Request& request, const OpenFile& file,
                                               const Transfer& write, std::string_view bytes,
                                               AppendBuffer::Store store) {
  const CallerInspector& inspector = request.inspector;
  AppendBuffer& buffer = request.mount.append_buffer;
  const auto call =
      write.length < AppendBuffer::kMinSplitSize || buffer.is_continuation(request, file, write)
          ? std::nullopt
          : inspector.find_transfer(write, kExtendingWriteTimeout);
  if (!call) return buffer.append_part(request, file, write, bytes, store);
  if (call->length == write.length || call->length > AppendBuffer::kMaxRecordSize) {
    TRY(store(bytes));
    return true;
  }

  std::unique_lock lock(mutex_);
  const bool is_first_part = !call_.is_continued_by(request, write);
  Call progress = call_;
  lock.unlock();
  std::optional<std::string> record;
  AppendBuffer::Reservation reservation;
  if (is_first_part) {
    progress = {request.caller.pid, inspector.count_returned_writes(), write.offset,
                write.offset + call->length};
    reservation = TRY(buffer.reserve_memory(write.inode, call->length));
    // The kernel shortens a write that would pass RLIMIT_FSIZE.
    if (inspector.allows_file_size(progress.end_offset)) record = inspector.read_source(*call);
    // Another thread can change the buffers during the call.
    if (record) record->replace(0, bytes.size(), bytes);
    progress.is_stored = record.has_value();
  }
  TRY(store(record ? std::string_view(*record) : bytes));
  progress.next_offset += write.length;
  lock.lock();
  call_ = progress;
  return true;
}

}  // namespace exnode::mount
