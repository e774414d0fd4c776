#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <atomic>
#include <memory>
#include <mutex>

#include "client/file/fair_share.h"
#include "common/error.h"
#include "mount/process/transfer_calls.h"

namespace exnode::mount {

class Request;
struct MountState;
struct OpenFile;

/// The kernel splits a write whose buffers span over 256 pages into requests, and does not mark the
/// last. This keeps the parts of such an append until the last one, so that one commit stores the
/// whole record and no other mount's append lands inside it. No read sees the kept bytes.
///
/// A part before an unreadable buffer or RLIMIT_FSIZE is the last. If a call still ends between two
/// parts, it has returned the kept bytes, so the next request on the file stores them first.
/// Thread-safe.
class AppendBuffer {
 public:
  /// A request that another follows has 256 pages, of at least one byte each.
  static constexpr uint64_t kMinSplitSize = 256;
  /// A longer append is stored in several parts.
  static constexpr uint64_t kMaxRecordSize = uint64_t{16} << 20;
  /// Queues its argument for write-back, or fails without an effect.
  using Store = absl::FunctionRef<Status(std::string_view)>;
  using Reservation = std::unique_ptr<client::FairShare::Charge>;

  AppendBuffer(MountState& mount, uint64_t max_byte_count)
      : mount_(mount), memory_(max_byte_count) {}

  bool has_records() const { return record_count_ > 0; }
  /// Returns whether `write` is the next part of a kept record.
  bool is_continuation(const Request& request, const OpenFile& file, const Transfer& write);
  /// Keeps `bytes` and returns false if another part follows. Otherwise stores the record.
  Result<bool> append_part(const Request& request, const OpenFile& file, const Transfer& write,
                           std::string_view bytes, Store store);
  /// Fails with EAGAIN if the records of the file's owner and policy use their share of memory.
  Result<Reservation> reserve_memory(InodeId inode, uint64_t byte_count);

  /// Stores the kept bytes of `inode` if their call has returned. Must precede each request on it.
  void store_returned_record(InodeId inode);
  /// The same for all files.
  void store_returned_records();
  /// Discards the parts of a failed asynchronous call through `file`, which is being closed.
  void remove_handle(const OpenFile& file);

 private:
  struct Record;

  std::shared_ptr<Record> find_record(InodeId inode);
  /// Returns null if `write` is not known to start a record of several parts.
  Result<std::shared_ptr<Record>> start_record(const Request& request, const OpenFile& file,
                                               const Transfer& write, Store store);
  void remove_record(const Record& record);
  /// Calls store_returned_record periodically, for as long as `record` exists.
  void watch_record(InodeId inode, std::weak_ptr<Record> record);
  client::Account get_account(InodeId inode);

  MountState& mount_;
  client::FairShare memory_;
  std::mutex mutex_;
  /// An append holds the lock of its inode, so each has at most one.
  absl::flat_hash_map<InodeId, std::shared_ptr<Record>> records_;
  std::atomic<size_t> record_count_ = 0;
};

}  // namespace exnode::mount
