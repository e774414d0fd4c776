#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <stop_token>
#include <string_view>

#include "client/file/write_batch.h"
#include "client/meta/meta_client.h"
#include "common/buffer.h"
#include "proto/inode.pb.h"
#include "proto/layout.pb.h"

namespace exnode::client {

/// The coherent attribute cache, as file I/O needs it.
class InodeSource {
 public:
  virtual ~InodeSource() = default;

  /// Returns the committed record, at least as new as every change acknowledged before the call.
  virtual Result<pb::Inode> get_inode(InodeId inode, std::stop_token stop_token) = 0;
  /// Offers a record from a layout operation's reply to the cache.
  virtual void update_inode(const pb::Inode& inode, const LeaseReceipt& receipt) = 0;
  /// As update_inode, for the reply to the command that changed the record.
  virtual void update_changed_inode(const pb::Inode& inode, const LeaseReceipt& receipt) {
    update_inode(inode, receipt);
  }
};

/// Called before a read waits for this client's commits. The result is destroyed when the wait has
/// ended, and before the read fetches the file's record again.
using CommitWaitObserver = std::function<std::shared_ptr<void>()>;

struct ReadOptions {
  /// Reads from the depots, and keeps nothing in the SegmentCache.
  bool bypasses_cache = false;
  /// The kernel ignores the errors of its read-ahead, so these reads report no loss.
  bool fills_pages = false;
  CommitWaitObserver observer;
};

/// The threads that may wait for write-back in FileHandle's write, append and flush. Past its share
/// of them, a policy or an owner gets EAGAIN.
inline constexpr size_t kMaxWriteWaiterCount = 6144;

/// Decides whether a failed flush counts as having told an application of a lost write.
enum class FlushCause : uint8_t {
  kSync,  ///< fsync.
  /// A synchronous write. Never gives EAGAIN, since its bytes are queued. Counts only for a loss
  /// older than the handle: the kernel can turn a later error into a short count.
  kWrite,
  kPlainWrite,  ///< As kWrite, without O_DSYNC. Ignores losses older than the handle.
  kClose,       ///< Counts only for later closes; see UnreportedLosses::ReportLevel.
  kImplicit,    ///< Does not count, ignores losses older than the handle, and never gives EAGAIN.
};

struct FlushOptions {
  FlushCause cause = FlushCause::kSync;
  /// If this returns true, the flush does not count. Called only if there is a loss to report.
  std::function<bool()> is_result_ignored;
};

/// One open file description. It is bound to the session that was current when it was opened, and
/// changes nothing after its end. If the file loses a write while the handle is open, every
/// later write and flush fails, as does a read of the lost range. An earlier loss fails flushes
/// until one counts as its report.
class FileHandle {
 public:
  virtual ~FileHandle() = default;

  /// Returns fewer than `length` bytes only at the end of the file. Includes this client's
  /// uncommitted writes and everything that any client saved before the call.
  virtual Result<BufferList> read(uint64_t offset, size_t length, std::stop_token stop_token,
                                  const ReadOptions& options) = 0;
  Result<BufferList> read(uint64_t offset, size_t length, std::stop_token stop_token) {
    return read(offset, length, std::move(stop_token), {});
  }
  /// Buffers `bytes`, blocking while dirty memory is at its limit.
  virtual Status write(uint64_t offset, std::string_view bytes, std::stop_token stop_token) = 0;
  /// As write; the bytes land contiguously at the end of the file, atomically across clients.
  virtual Status append(std::string_view bytes, std::stop_token stop_token) = 0;
  /// As write, for a page of a mapping. The kernel sends it through any handle and has no caller to
  /// tell of a refusal, so neither an earlier loss nor kMaxWriteWaiterCount refuses it.
  /// Only the bytes that differ from `base` take effect, and they never extend the file.
  virtual Status write_mapped(uint64_t offset, std::string_view bytes, std::stop_token stop_token,
                              const PageBase& base) = 0;
  /// Waits until the earlier writes are committed or lost, or `stop_token` stops.
  virtual void wait_for_stores(std::stop_token stop_token) = 0;
  /// Counts the stores in the pages of `range` as a lost write.
  virtual void record_lost_stores(FileRange range, Error cause) = 0;
  /// As write, unless at its commit the file has bytes in that range or, without `allows_hole`,
  /// ends before `offset`. It then has no effect, is no loss, and sets `is_refused`, which the
  /// caller must check after a flush.
  virtual Status write_exclusive(uint64_t offset, std::string_view bytes,
                                 std::stop_token stop_token,
                                 const std::shared_ptr<ExclusiveWrite>& exclusive_write) = 0;
  /// As write, but no commit of the bytes starts once `is_cancelled` returns true. That is no loss,
  /// so the caller must flush, and then fail if `is_cancelled` does return true.
  virtual Status write_cancellable(uint64_t offset, std::string_view bytes,
                                   std::stop_token stop_token, CancellationCheck is_cancelled) = 0;
  /// Sets CommitWriteRequest.clears_privileges for the later writes, other than mapped ones.
  virtual void set_clears_privileges(bool clears_privileges) = 0;
  /// As FileIo::resize.
  virtual Result<pb::Inode> resize(const pb::ResizeRequest& request,
                                   std::stop_token stop_token) = 0;
  /// Fails with kSessionExpired if the handle's session is known to have ended.
  virtual Status check_session(std::stop_token stop_token) = 0;
  /// Counts the file's losses. All open handles of one session agree on the result.
  virtual uint64_t get_loss_count() const = 0;
  /// Fails with the cause if the file has lost a write since get_loss_count gave `known_count`.
  virtual Status check_losses(uint64_t known_count) = 0;
  /// Fails with EAGAIN past kMaxWriteWaiterCount. Must precede a write with FlushCause::kWrite.
  virtual Status check_waiter_limit() = 0;
  /// Until the matching release_size, overlay_attributes omits what later writes add to the size.
  virtual void hold_size() = 0;
  virtual void release_size() = 0;
  /// Returns once this client's earlier writes to the file are saved (P1) and visible (P2).
  virtual Status flush(std::stop_token stop_token, const FlushOptions& options) = 0;
  Status flush(std::stop_token stop_token) { return flush(std::move(stop_token), {}); }
  /// Returns true if a handle that was open before this one may have cached bytes that were lost.
  virtual bool was_opened_after_loss() const = 0;
  /// Returns true if this handle was open at a loss, and has received no error since.
  virtual bool has_pending_loss() const = 0;
  /// Fails as a read of `range` would because of a loss. The application must receive the error.
  virtual Status check_range(FileRange range) = 0;
  /// Must precede a reply that gives the kernel the saved pages or end of file in `range` for this
  /// handle. Returns true if a pending loss overlaps `range` and does not fail this handle's reads;
  /// overlay_attributes then gives the readable size.
  virtual bool mark_loss_reported(FileRange range) = 0;
  /// `whence` is SEEK_DATA or SEEK_HOLE.
  virtual Result<uint64_t> seek(uint64_t offset, int whence, std::stop_token stop_token) = 0;
};

/// The contents of regular files: write-back, packing, layout caching and read-ahead. Thread-safe
/// and blocking; a stop request ends a wait with kCancelled. Destroying a handle does not block:
/// bytes still dirty are committed in the background.
class FileIo {
 public:
  virtual ~FileIo() = default;

  virtual Result<std::shared_ptr<FileHandle>> open(const pb::Inode& inode) = 0;
  /// For a shutdown, before any caller gets an error. Blocks later writes until they are cancelled,
  /// saves the dirty bytes within `write_timeout`, and calls stop_commits.
  virtual void finish_write_back() = 0;
  /// The bytes that are not being committed are then never saved. Does not block.
  virtual void stop_commits() = 0;
  /// Saves the dirty bytes, except during a FileHandle::hold_size: their commit would show that
  /// size.
  virtual Status flush_for_stat(InodeId inode, std::stop_token stop_token) = 0;
  /// overlay_attributes hides no saved size. If a commit has raised the size during a
  /// FileHandle::hold_size, this waits up to `timeout` for its release.
  virtual void wait_for_held_size(InodeId inode, Duration timeout) = 0;
  /// Truncates, extends or punches a hole, ordered after earlier writes. Returns the new record.
  virtual Result<pb::Inode> resize(const pb::ResizeRequest& request,
                                   std::stop_token stop_token) = 0;
  /// Waits until every other client sees this client's commits and resizes so far. A flush includes
  /// this. Fails with kTimeout after `timeout`.
  virtual Status wait_for_visibility(InodeId inode, std::stop_token stop_token,
                                     Duration timeout) = 0;
  /// Returns the sorted ranges in which the open file `record` may differ from `data_version`,
  /// other than by this client's calls. Returns nullopt if they are not known within `timeout`,
  /// which is 0 to ask no shard.
  virtual std::optional<std::vector<FileRange>> list_data_changes(const pb::Inode& record,
                                                                  uint64_t data_version,
                                                                  std::stop_token stop_token,
                                                                  Duration timeout) = 0;
  /// Includes every file with writes that other clients may not see yet.
  virtual std::vector<InodeId> list_dirty_inodes() = 0;
  /// Saves the dirty bytes of `inode`, such as before its times are set or a lock is released.
  /// Fails for losses during the call, which the next fsync or close reports again.
  virtual Status flush_inode(InodeId inode, std::stop_token stop_token) = 0;
  /// Saves the dirty bytes of all files. Fails if any file has lost a write since the last call
  /// that counted as a report, and leaves the reports to each file's own flushes pending.
  virtual Status flush_all(std::stop_token stop_token, const FlushOptions& options) = 0;
  /// See UnreportedLosses::add_file, add_user and check_user. None affects other writes.
  virtual void add_file_loss(InodeId inode, const Error& cause) = 0;
  virtual void add_user_loss(uid_t user, const Error& cause) = 0;
  virtual Status check_user_loss(uid_t user, bool is_report) = 0;
  /// Updates `inode` with this client's uncommitted writes (size, times, mapped_bytes) and with any
  /// commit of its own that is newer than the record. That size is for the kernel, and includes
  /// pending losses (see LossHistory). Returns the size without them, at which reads end.
  virtual uint64_t overlay_attributes(pb::Inode& inode) = 0;
  /// Returns true if `inode` has uncommitted bytes, which keep an unlinked inode in use.
  virtual bool has_dirty_bytes(InodeId inode) = 0;
  /// Returns the size that handles with a pending loss can have seen, at least `readable_size`.
  virtual uint64_t get_unsaved_size(InodeId inode, uint64_t readable_size) = 0;
};

}  // namespace exnode::client
