#pragma once

#include <functional>
#include <list>
#include <memory>
#include <optional>
#include <set>
#include <utility>
#include <vector>

#include "client/file/commit_builder.h"
#include "client/file/lost_writes.h"
#include "client/file/upload_timeouts.h"
#include "client/file/write_batch.h"
#include "exnode/cluster_view.h"

namespace exnode::client {

/// This client's uncommitted writes within a range, at one instant.
struct DirtySnapshot {
  ByteMap bytes;
  uint64_t end_offset = 0;  ///< Of all positioned writes, also outside the range.
  /// Their offsets are unknown, so `bytes` omits them. An exclusive write also sets this.
  bool has_appends = false;
  /// If `bytes` includes a commit in flight: the data version that it yields without other writers.
  /// If it includes whole pages: at most the data version of their unchanged bytes.
  /// If it includes an exclusive write, which the shard may refuse: 0.
  std::optional<uint64_t> pending_data_version;
};

/// Returns a GetLayout request for the record of `inode` without extents.
pb::GetLayoutRequest make_record_request(InodeId inode);

/// The write-back state machine of one inode. Writes collect in an open batch. Closed batches
/// upload concurrently and commit strictly in order, one mutation at a time, and each keeps its
/// bytes until then, so every failure is answered by uploading the batch again. If a batch is lost,
/// the writes after it are dropped too, so a sequential writer's file is a prefix of its writes.
///
/// It performs no I/O and reads no clock. After each input, and at get_next_upload_time, the caller
/// executes what start_upload and start_commit return, and reports the results. Not thread-safe.
class WriteBack {
  struct ClosedBatch;

 public:
  /// What the files of a mount share.
  struct Environment {
    UploadTimeouts timeouts;
    std::function<std::shared_ptr<const ClusterView>()> get_cluster;  ///< Returns a cached map.
  };

  struct Time {
    TimePoint monotonic;
    int64_t wall_ns = 0;
  };

  /// One attempt to store a batch on depots.
  struct UploadTask {
    ClosedBatch* batch = nullptr;
    const ByteMap* bytes = nullptr;  ///< Valid and unchanged until finish_upload.
    uint32_t stream_index = 0;
    uint32_t owner = 0;
    /// If absent, the caller sends make_record_request to the shard and calls resolve_policy.
    std::optional<PolicyId> policy;
    /// If set, the caller uploads nothing. It reads the extents under `bytes` from the shard and
    /// calls drop_hole_writes, or finish_upload with the error.
    bool is_over_quota = false;
    /// If set, the caller uploads nothing either. It calls find_overwritten_stores, and then
    /// finish_merge, or finish_upload with the error.
    std::optional<StoreMerge> merge;
  };

  struct CommitTask {
    pb::CommitWriteRequest request;
    CommitBuilder builder;  ///< Keeps the reservations open, so it must outlive the call.
  };

  struct Effects {
    std::vector<LostWrite> losses;
    std::vector<Upload> refused_uploads;  ///< Their segments must take no more bytes.
    bool is_first_failure = false;        ///< A batch has started to fail, and will be retried.
  };

  WriteBack(InodeId inode, Environment& environment) : inode_(inode), environment_(environment) {}

  /// Appends if `offset` is absent. `copy` is empty, or holds `bytes` and is used in their place.
  void add_write(std::optional<uint64_t> offset, std::string_view bytes, Buffer copy, Time now,
                 const CommitConditions& conditions = {});
  /// Adds the stores in a page of a mapping, up to the file's size. With a data version in `base`,
  /// it commits the whole page, which needs fewer extents, unless another client has changed it.
  void add_page(uint64_t offset, std::string_view bytes, const PageBase& base, Time now);
  /// Closes the open batch, if there is one. Returns the argument for has_drained.
  uint64_t close_batch();
  /// Closes the open batch if it is old enough.
  void close_due_batch(Time now);
  /// Closes the open batch to free its memory, unless closed batches are about to free theirs.
  void close_batch_for_memory(TimePoint now);
  /// Returns whether all writes before that call of close_batch are committed or lost.
  bool has_drained(uint64_t end_sequence) const;
  /// Returns the argument of has_drained for the batches that are already closed.
  uint64_t get_next_sequence() const { return next_sequence_; }

  /// Returns from when start_upload has a task, or TimePoint::max() if that needs another input.
  TimePoint get_next_upload_time() const;
  /// Returns the length of the first batch that awaits an upload, or 0.
  uint64_t get_next_upload_length() const;
  std::optional<UploadTask> start_upload(TimePoint now);
  /// `record` was read from the shard after `task` started. Returns the policy to upload under, or
  /// the error to pass to finish_upload.
  Result<PolicyId> resolve_policy(const UploadTask& task, const pb::Inode& record);
  /// Frees the stream of `task`, whose bytes need not be durable yet. Precedes finish_upload.
  void finish_sending(const UploadTask& task) { busy_streams_ &= ~(1U << task.stream_index); }
  [[nodiscard]] Effects finish_upload(const UploadTask& task, Result<Upload> upload, TimePoint now);
  /// Keeps only the overwrites of a batch that a quota has refused. Follows finish_sending.
  [[nodiscard]] Effects drop_hole_writes(const UploadTask& task,
                                         std::span<const FileRange> mapped_ranges);
  /// Removes `stores` from the batch of `task`. Follows finish_sending.
  [[nodiscard]] Effects finish_merge(const UploadTask& task, const OverwrittenStores& stores);

  std::optional<CommitTask> start_commit();
  /// Takes the shard's current record. Must precede finish_commit with kOutdatedState.
  void prepare_retry(const pb::Inode& record);
  [[nodiscard]] Effects finish_commit(const Result<pb::CommitWriteReply>& reply);
  /// Drops all but the commit in flight and the mapped stores, which replace no later change.
  void drop_writes(const Error& cause, Effects& effects);
  /// Removes the closed batches whose CancellationCheck returns true. That is no loss.
  void remove_cancelled_writes();

  /// Holds commits back until finish_resize. Returns false while another mutation is in flight.
  bool try_start_resize() { return !std::exchange(is_mutating_, true); }
  /// `record` is from the last reply, or empty.
  void finish_resize(const pb::Inode& record);

  /// Takes a committed record of any age. Its policy is only a hint.
  void offer_record(const pb::Inode& record);
  /// Replaces that hint.
  void offer_policy(PolicyId policy) { record_.set_policy(policy); }
  /// Takes a record that the shard has just returned, whose policy replaces the hint.
  void set_current_record(const pb::Inode& record);
  /// Exchanges records: both `record` and this object end up with the newer one.
  void merge_record(pb::Inode& record);
  /// As merge_record, and then applies the uncommitted writes to `record`.
  void overlay_attributes(pb::Inode& record);
  /// See FileHandle.
  void hold_size();
  void release_size();
  DirtySnapshot take_snapshot(FileRange range) const;
  /// Returns the last data version up to which all changes after `data_version` are known to be
  /// this object's.
  uint64_t skip_own_changes(uint64_t data_version) const;

  PolicyId get_policy() const { return record_.policy(); }
  uint32_t get_owner() const { return record_.uid(); }
  uint64_t get_saved_size() const { return record_.size(); }
  bool has_dirty_bytes() const { return open_batch_ || !closed_batches_.empty(); }
  bool is_size_held() const { return size_hold_count_ > 0; }
  /// Returns whether a commit has already raised the size that hold_size hides.
  bool is_held_size_saved() const { return is_size_held() && record_.size() > held_size_; }
  bool has_closed_batches() const { return !closed_batches_.empty(); }
  bool is_committing() const {
    return has_closed_batches() && closed_batches_.front().stage == Stage::kCommitting;
  }
  bool may_have_uploaded() const { return next_sequence_ > 0; }
  /// Returns true while the caller must add no write.
  bool is_full() const;
  /// Returns the memory of all batches and of their parity.
  uint64_t get_charged_bytes() const;

 private:
  enum class Stage : uint8_t { kQueued, kUploading, kUploaded, kCommitting };

  /// Consecutive failed uploads of one batch under one policy.
  struct Failures {
    uint32_t count = 0;
    TimePoint first_time;
    TimePoint last_time;
    /// Of the attempts that met an overload. It counts only towards the longer timeout of that.
    Duration busy_duration{};
    TimePoint retry_time;
    /// Set once the timeout has passed. The batch is lost unless the policy has changed by then.
    std::optional<Error> final_error;
  };

  struct ClosedBatch {
    std::unique_ptr<WriteBatch> writes;
    uint64_t sequence = 0;
    uint64_t seen_version = 0;
    Stage stage = Stage::kQueued;
    std::optional<PolicyId> policy;  ///< Of the last attempt.
    Upload upload;
    Failures failures;
    uint32_t closed_reservation_count = 0;
    bool commits_alone = false;
    bool needs_merge = false;  ///< Set from a conflict of mapped stores until finish_merge.
    bool was_merged = false;
    /// Set from the refusal of this batch, or of an earlier one, until drop_hole_writes.
    std::optional<Error> quota_error;
  };

  /// Closes the open batch, except for a trailing partial stripe, which later writes complete.
  void close_whole_stripes(TimePoint now);
  /// Returns the policy if it is an erasure code, else null.
  std::shared_ptr<const pb::Policy> find_coded_policy() const;
  void handle_upload_failure(ClosedBatch& batch, const Error& error, TimePoint now,
                             Effects& effects);
  /// Discards the uploads that cannot commit until an earlier batch finds space.
  void discard_blocked_uploads();
  /// Splits the later writes off `batch`, if that changes neither their order nor their layout.
  void shorten_batch(ClosedBatch& batch);
  void handle_commit_failure(ClosedBatch& batch, const Error& error, Effects& effects);
  /// Reduces a batch of pages whose conditions have failed.
  void handle_page_conflict(ClosedBatch& batch);
  /// Moves the bytes after the first `length` to a new batch, which follows `batch`. Returns that.
  ClosedBatch& split_batch(ClosedBatch& batch, uint64_t length);
  /// Adds `writes`, which were split from `batch`, as its successor. Returns that.
  ClosedBatch& insert_batch(ClosedBatch& batch, std::unique_ptr<WriteBatch> writes);
  void remove_batch(const ClosedBatch& batch);
  /// Removes `batch` if it is empty, and splits it if it has too many pieces for one commit.
  void limit_piece_count(ClosedBatch& batch);
  /// Returns the open batch, after replacing it if it is of another kind.
  WriteBatch& prepare_batch(bool is_append, const CommitConditions& conditions, TimePoint now);
  void close_full_batch(TimePoint now);
  bool supports_conditions() const;
  void record_own_change(const pb::Inode& record);
  /// Returns the file's size once all batches have committed.
  uint64_t get_unsaved_size() const;
  /// Returns how many of the first closed batches may start an upload. Those after a batch with a
  /// `quota_error` wait, because its lost writes decide which of theirs are kept. During a
  /// shortage, only the first may.
  size_t count_uploadable_batches() const;
  /// Drops `batch` and the later writes, except for mapped stores. If `cause` is a quota, the later
  /// overwrites are left to drop_hole_writes.
  void drop_batch_and_successors(ClosedBatch& batch, const Error& cause, Effects& effects);
  void drop_batch(ClosedBatch& batch, Error cause, Effects& effects);
  /// If the batch of `task` was dropped during the task, frees it and returns true.
  bool free_dropped_batch(const UploadTask& task);

  const InodeId inode_;
  Environment& environment_;
  pb::Inode record_;  ///< The newest committed record seen.
  std::unique_ptr<WriteBatch> open_batch_;
  TimePoint open_batch_time_;
  uint64_t seen_version_ = 0;  ///< Of record_, at the last write.
  std::list<ClosedBatch> closed_batches_;
  std::list<ClosedBatch> dropped_batches_;  ///< Lost, but still referenced by an UploadTask.
  /// The end offsets of the writes that a quota has refused, while any batch has a `quota_error`.
  std::set<uint64_t> refused_end_offsets_;
  uint64_t next_sequence_ = 0;
  uint32_t busy_streams_ = 0;  ///< A bit for each stream index to which a batch is being sent.
  /// Set during a shortage: when an upload last had to wait for an eviction. Uncommitted bytes
  /// cannot be evicted, so the file then uploads one short batch at a time.
  std::optional<TimePoint> shortage_time_;
  bool is_mutating_ = false;
  /// The last commit has met another client's change, so the next one allows disjoint changes.
  bool is_contended_ = false;
  /// From prepare_retry until a commit. After a shard's rollback, that of `record_` is too high.
  std::optional<uint64_t> retry_data_version_;
  uint32_t size_hold_count_ = 0;
  uint64_t held_size_ = 0;
  // Of record_ when the commit in flight started.
  uint64_t base_size_ = 0;
  uint64_t base_data_version_ = 0;
  // The last consecutive changes of this object led from the first data version to the second.
  uint64_t own_start_version_ = 0;
  uint64_t own_end_version_ = 0;
};

}  // namespace exnode::client
