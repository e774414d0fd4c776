#pragma once

#include <condition_variable>
#include <deque>
#include <memory>
#include <mutex>
#include <optional>

#include "client/file/file_context.h"
#include "client/file/write_batch.h"
#include "common/polling.h"

namespace exnode::client {

/// This client's uncommitted writes within a range, at one instant.
struct DirtySnapshot {
  ByteMap bytes;
  uint64_t end_offset = 0;   ///< Of all positioned writes, also outside the range.
  bool has_appends = false;  ///< Their offsets are unknown, so `bytes` omits them.
  /// If `bytes` includes a commit in flight: the data version that it yields without other writers.
  std::optional<uint64_t> pending_data_version;
};

/// The write-back state of one inode under one session. Writes collect in an open batch. Closed
/// batches upload concurrently and commit strictly in order, one mutation at a time, and each keeps
/// its bytes until then, so every failure is answered by uploading the batch again. Thread-safe.
class FileWriter : public std::enable_shared_from_this<FileWriter> {
 public:
  FileWriter(FileContext& context, InodeId inode, SessionId session);
  ~FileWriter();

  /// Appends if `offset` is absent. Blocks while this file or the mount has too many dirty bytes.
  Status write(std::optional<uint64_t> offset, std::string_view bytes,
               const std::stop_token& stop_token);
  /// Waits until all earlier writes are committed or lost, uploading in the calling thread where it
  /// can. Fails only with kCancelled.
  Status drain_writes(const std::stop_token& stop_token);
  /// Closes the open batch, if there is one, so that its commit sets `mtime_ns`.
  void close_with_mtime(int64_t mtime_ns);
  Result<pb::Inode> resize(const pb::ResizeRequest& request, const std::stop_token& stop_token);
  /// Hands the open batch to a worker if it is due or `is_urgent`. Does not block.
  void start_write_back(bool is_urgent);

  /// Returns the number of batches that were dropped without a known commit.
  uint64_t get_loss_count() const { return loss_count_; }
  /// Fails with the cause of the last loss if there were more than `known_loss_count`.
  Status check_losses(uint64_t known_loss_count);

  DirtySnapshot take_snapshot(FileRange range);
  /// Exchanges records: both `inode` and this writer end up with the newer one.
  void merge_record(pb::Inode& inode);
  void overlay_attributes(pb::Inode& inode);
  bool has_dirty_bytes();
  InodeId get_inode() const { return inode_; }
  SessionId get_session() const { return session_; }

 private:
  using Lock = std::unique_lock<std::mutex>;
  enum class Stage : uint8_t { kQueued, kUploading, kUploaded, kCommitting };
  struct Commit;

  struct ClosedBatch {
    std::unique_ptr<WriteBatch> writes;
    uint64_t sequence = 0;
    Stage stage = Stage::kQueued;
    Upload upload;
    uint32_t failure_count = 0;  ///< Of uploads since the last successful one.
    TimePoint first_failure_time;
    uint32_t rejection_count = 0;  ///< Of commits.
    std::optional<int64_t> explicit_mtime_ns;
  };
  using BatchPointer = std::shared_ptr<ClosedBatch>;

  Status wait_for_memory(Lock& lock, const std::stop_token& stop_token);
  /// If `is_streaming`, a trailing partial stripe stays open for the writes that follow.
  void close_batch(bool is_streaming);
  /// Returns the batch that may start its upload now, or null.
  BatchPointer find_queued_batch() const;
  void schedule_upload();
  void upload_batch(Lock& lock, const BatchPointer& batch, const std::stop_token& stop_token);
  Result<Upload> send_batch(const ClosedBatch& batch, uint32_t stream_index,
                            const std::stop_token& stop_token);
  void handle_upload_failure(Lock& lock, const BatchPointer& batch, const Error& error);

  /// Wakes waiters and starts the upload and the commit that are possible. Releases `lock`.
  void advance_pipeline(Lock& lock);
  void finish_commit(const Commit& commit, const Result<pb::CommitWriteReply>& reply);
  void handle_commit_failure(const BatchPointer& batch, const Error& error);
  void drop_batch(const BatchPointer& batch, const Error& error);
  void update_record(const pb::Inode& inode);

  FileContext& context_;
  const InodeId inode_;
  const SessionId session_;
  std::atomic<uint64_t> loss_count_ = 0;

  std::mutex mutex_;
  PollableCondition<std::condition_variable_any> changed_;
  pb::Inode record_;  ///< The newest committed record seen.
  std::unique_ptr<WriteBatch> open_batch_;
  TimePoint open_batch_time_;
  std::deque<BatchPointer> closed_batches_;
  uint64_t next_sequence_ = 0;
  bool is_registered_ = false;  ///< With the scheduler.
  bool is_upload_scheduled_ = false;
  uint32_t busy_streams_ = 0;  ///< A bit for each stream index to which a batch is being sent.
  bool is_mutating_ = false;
  // Of record_ when the commit in flight started.
  uint64_t base_size_ = 0;
  uint64_t base_data_version_ = 0;
  Error last_loss_;
};

}  // namespace exnode::client
