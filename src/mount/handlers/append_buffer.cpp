#include "mount/handlers/append_buffer.h"

#include <thread>

#include "mount/fuse/fuse_channel.h"
#include "mount/handlers/page_transfers.h"

namespace exnode::mount {
namespace {

constexpr Duration kPollInterval = 100ms;

/// The kernel queues all parts of an asynchronous append before the submitting thread sleeps.
bool has_queued_successor(const Request& request, const Transfer& write) {
  return write.length >= AppendBuffer::kMinSplitSize && request.inspector.get_current_call() &&
         request.has_later_request() && is_write_pending(write.inode, write.offset + write.length);
}

/// No caller can receive an error, so a failure is a lost write.
void append_returned_bytes(client::FileHandle& contents, client::FileRange range,
                           std::string_view bytes, const std::stop_token& stop_token) {
  Status status = contents.append(bytes, stop_token);
  while (!status && status.error().posix_errno == EAGAIN) {
    std::this_thread::sleep_for(kPollInterval);
    status = contents.append(bytes, stop_token);
  }
  if (!status) contents.record_lost_stores(range, status.error());
}

}  // namespace

struct AppendBuffer::Record {
  InodeId inode = 0;
  std::shared_ptr<client::FileHandle> contents;
  pid_t thread = 0;
  uint64_t start_offset = 0;
  pid_t process = 0;
  /// Of a blocking call. An asynchronous one fails as a whole, and so never returns kept bytes.
  std::optional<uint64_t> call_length;
  std::vector<iovec> buffers;  ///< Of that call.
  uint64_t write_count = 0;  ///< CallerInspector::count_returned_writes during that blocking call.
  Reservation reservation;

  std::mutex mutex;
  std::string bytes;
};

bool AppendBuffer::is_continuation(const Request& request, const OpenFile& file,
                                   const Transfer& write) {
  const auto record = find_record(write.inode);
  if (!record || record->thread != request.caller.pid || record->contents != file.contents)
    return false;
  const std::lock_guard lock(record->mutex);
  return write.offset == record->start_offset + record->bytes.size();
}

Result<bool> AppendBuffer::append_part(const Request& request, const OpenFile& file,
                                       const Transfer& write, std::string_view bytes, Store store) {
  std::shared_ptr<Record> record =
      is_continuation(request, file, write) ? find_record(write.inode) : nullptr;
  if (!record) record = TRY(start_record(request, file, write, store));
  if (!record) {
    TRY(store(bytes));
    return true;
  }
  const uint64_t length = write.offset + write.length - record->start_offset;
  const bool has_successor = record->call_length
                                 ? length < *record->call_length &&
                                       !request.inspector.is_cut_short(record->buffers, length,
                                                                       write.offset + write.length)
                                 : length < kMaxRecordSize && has_queued_successor(request, write);
  std::unique_lock lock(record->mutex);
  if (record->bytes.size() + bytes.size() < length) {
    // store_returned_record has taken the earlier parts, since the thread became untraceable.
    lock.unlock();
    TRY(store(bytes));
    return true;
  }
  record->bytes += bytes;
  if (has_successor) return false;
  // `store` can wait for page fills, which must not wait for this mutex.
  std::string content = std::exchange(record->bytes, {});
  lock.unlock();
  const Status status = store(content);
  if (!status && record->call_length) {
    // Either this request is repeated, or the call returns the earlier parts.
    content.resize(content.size() - bytes.size());
    lock.lock();
    record->bytes = std::move(content);
  } else {
    remove_record(*record);
  }
  if (!status) return std::unexpected(status.error());
  return true;
}

Result<std::shared_ptr<AppendBuffer::Record>> AppendBuffer::start_record(const Request& request,
                                                                         const OpenFile& file,
                                                                         const Transfer& write,
                                                                         Store store) {
  if (write.length < kMinSplitSize) return nullptr;
  const auto call = request.inspector.find_transfer(write, kExtendingWriteTimeout);
  if (call ? call->length == write.length || call->length > kMaxRecordSize
           : !has_queued_successor(request, write)) {
    return nullptr;
  }
  auto record =
      std::make_shared<Record>(write.inode, file.contents, request.caller.pid, write.offset);
  if (call) {
    const auto write_count = request.inspector.count_returned_writes();
    if (!write_count) return nullptr;
    // The checks of a write and its clearing of privileges must precede any returned byte.
    TRY(store({}));
    record->call_length = call->length;
    record->buffers = call->buffers;
    record->write_count = *write_count;
    record->process = request.inspector.get_process_id();
    record->reservation = TRY(reserve_memory(write.inode, call->length));
    record->bytes.reserve(call->length);
  } else {
    // This waits, since the other parts would be stored after a refusal of the first.
    const client::Account account = get_account(write.inode);
    while (!memory_.has_capacity(account) && !request.get_stop_token().stop_requested()) {
      memory_.wait_for_capacity(account, client::FairShare::Demand::kSmall, kPollInterval,
                                request.get_stop_token());
    }
    record->reservation =
        std::make_unique<client::FairShare::Charge>(memory_, account, kMaxRecordSize);
  }
  std::shared_ptr<Record> failed_record;  // Destroyed after the lock's release.
  const std::lock_guard lock(mutex_);
  failed_record = std::exchange(records_[write.inode], record);
  record_count_ = records_.size();
  if (call) watch_record(write.inode, record);
  return record;
}

Result<AppendBuffer::Reservation> AppendBuffer::reserve_memory(InodeId inode, uint64_t byte_count) {
  const client::Account account = get_account(inode);
  if (!memory_.has_capacity(account)) return make_posix_error(EAGAIN);
  return std::make_unique<client::FairShare::Charge>(memory_, account, byte_count);
}

void AppendBuffer::store_returned_record(InodeId inode) {
  const auto record = find_record(inode);
  if (!record || !record->call_length) return;
  const auto write_count = CallerInspector(record->thread).count_returned_writes();
  if (write_count == record->write_count) return;
  // A process that is killed in the call never gets its result, and must leave no partial record.
  const bool is_killed = write_count.value_or(0) <= record->write_count + 1 &&
                         CallerInspector(record->process).is_terminating();
  // Concurrent requests wait here until the bytes are visible.
  const std::lock_guard lock(record->mutex);
  const std::string bytes = std::exchange(record->bytes, {});
  if (bytes.empty()) return;
  const client::FileRange range{record->start_offset, record->start_offset + bytes.size()};
  const std::stop_token stop_token = mount_.shutdown.get_token();
  if (!is_killed) append_returned_bytes(*record->contents, range, bytes, stop_token);
  // The kernel has raised its size at the call's return, but a reply may have lowered it since.
  mount_.kernel_inodes.record_write(inode, range.end);
  mount_.kernel_inodes.record_smaller_size(inode, range.begin);
  // This request may hold page locks, for which a drop would wait.
  mount_.pages.mark_outdated(inode);
  mount_.deferred_requests.post([&mount = mount_, inode, stop_token] {
    if (const auto current = mount.names.get_inode(inode, stop_token))
      mount.synchronizer.synchronize_inode(*current, stop_token);
  });
  remove_record(*record);
}

void AppendBuffer::store_returned_records() {
  std::vector<InodeId> inodes;
  std::unique_lock lock(mutex_);
  for (const auto& [inode, record] : records_) inodes.push_back(inode);
  lock.unlock();
  for (const InodeId inode : inodes) store_returned_record(inode);
}

void AppendBuffer::remove_handle(const OpenFile& file) {
  const auto record = find_record(file.identity.inode);
  if (record && record->contents == file.contents && !record->call_length) remove_record(*record);
}

std::shared_ptr<AppendBuffer::Record> AppendBuffer::find_record(InodeId inode) {
  if (!has_records()) return nullptr;
  const std::lock_guard lock(mutex_);
  const auto entry = records_.find(inode);
  return entry == records_.end() ? nullptr : entry->second;
}

void AppendBuffer::remove_record(const Record& record) {
  const std::lock_guard lock(mutex_);
  const auto entry = records_.find(record.inode);
  if (entry != records_.end() && entry->second.get() == &record) records_.erase(entry);
  record_count_ = records_.size();
}

void AppendBuffer::watch_record(InodeId inode, std::weak_ptr<Record> record) {
  mount_.timers.post_after(kPollInterval, [this, inode, record = std::move(record)] {
    if (record.expired()) return;
    mount_.deferred_requests.post([this, inode, record] {
      store_returned_record(inode);
      watch_record(inode, record);
    });
  });
}

client::Account AppendBuffer::get_account(InodeId inode) {
  const pb::Inode record = mount_.synchronizer.get_known_record(inode);
  return {record.policy(), record.uid()};
}

}  // namespace exnode::mount
