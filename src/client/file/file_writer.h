#pragma once

#include <condition_variable>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "client/file/commit_retry.h"
#include "client/file/file_context.h"
#include "client/file/write_back.h"
#include "common/polling.h"

namespace exnode::client {

/// Runs the WriteBack of one inode under one session: performs its uploads and commits, blocks its
/// callers, and charges the mount's resources to the file's Account. Thread-safe.
class FileWriter : public std::enable_shared_from_this<FileWriter> {
 public:
  /// `predecessors` are the inode's writers under earlier sessions.
  FileWriter(FileContext& context, InodeId inode, SessionId session,
             std::vector<std::weak_ptr<FileWriter>> predecessors);
  ~FileWriter();

  /// Appends if `offset` is absent. Blocks while this file or its account has too many dirty bytes.
  /// Fails if `check_losses` does. No loss can occur between that call and the queuing of `bytes`.
  Status write(std::optional<uint64_t> offset, std::string_view bytes,
               const std::stop_token& stop_token, const CommitConditions& conditions,
               const std::function<Status()>& check_losses);
  /// As write, for WriteBack::add_page.
  Status write_page(uint64_t offset, std::string_view bytes, const PageBase& base,
                    const std::stop_token& stop_token);
  /// See FileHandle.
  void record_lost_stores(FileRange range, Error cause);
  /// See FileIo. No commit waits for this, because another client's revocation may wait for one.
  Status wait_for_visibility(const std::stop_token& stop_token,
                             std::optional<TimePoint> deadline = std::nullopt);
  /// Waits until all earlier writes are committed or lost, uploading in the calling thread where it
  /// can. Fails only with kCancelled. With `skips_held_size`, does nothing during a hold_size.
  Status drain_writes(const std::stop_token& stop_token, bool skips_held_size = false);
  /// Fails with EAGAIN if the file's account has its share of threads waiting in those two calls.
  /// With `needs_only_memory`, it fails only if a write would wait.
  Status check_waiter_limit(bool needs_only_memory = false);
  /// See FileHandle. Closes the open batch only after the earlier ones have drained, so that
  /// concurrent callers share a commit.
  void wait_for_stores(const std::stop_token& stop_token);
  /// Fails if `check_added_range` does for the offsets that `request` would add to the file.
  Result<pb::Inode> resize(const pb::ResizeRequest& request, const std::stop_token& stop_token,
                           const std::function<Status(FileRange)>& check_added_range = {});
  /// Hands a worker the retries that are due, and the open batch if it is due or `is_urgent`. Does
  /// not block.
  void start_write_back(bool is_urgent);
  /// Drops the unsaved writes if FileContext::is_disconnected holds. Does not block.
  void check_connection();
  /// Starts an upload that frees memory, if the file has `policy`. Does not block.
  void reclaim_memory(PolicyId policy);

  LossHistory& get_losses() { return losses_; }
  bool has_predecessors() const { return !predecessors_.empty(); }
  /// See LossHistory. Includes the losses under earlier sessions.
  bool mark_loss_reported(uint64_t known_count, FileRange range);
  /// See FileIo.
  uint64_t overlay_attributes(pb::Inode& inode);

  /// See FileIo.
  void wait_for_held_size(Duration timeout);
  /// See FileIo.
  uint64_t get_unsaved_size(uint64_t readable_size);

  // See WriteBack.
  DirtySnapshot take_snapshot(FileRange range);
  void merge_record(pb::Inode& inode);
  /// First waits up to `timeout` for the commit in flight.
  uint64_t skip_own_changes(uint64_t data_version, Duration timeout = 0s);
  void offer_policy(PolicyId policy);
  bool has_dirty_bytes();
  void hold_size();
  void release_size();

  InodeId get_inode() const { return inode_; }
  SessionId get_session() const { return session_; }

 private:
  using Lock = std::unique_lock<std::mutex>;

  /// Must not be called under `mutex_`: the result may hold the last reference to a writer.
  std::vector<std::shared_ptr<FileWriter>> list_predecessors() const;
  /// Reads the record from the shard, since the policy in a cached one is only a hint.
  Result<pb::Inode> fetch_record(const std::stop_token& stop_token);
  /// Keeps the hint if the shard does not answer.
  void refresh_policy(const std::stop_token& stop_token);
  Result<Upload> send_batch(const WriteBack::UploadTask& task, const std::stop_token& stop_token);
  void drop_hole_writes(Lock& lock, const WriteBack::UploadTask& task,
                        const std::stop_token& stop_token);
  void merge_stores(Lock& lock, const WriteBack::UploadTask& task,
                    const std::stop_token& stop_token);
  void send_commit(WriteBack::CommitTask task);
  void retry_commit(const Error& refusal, bool is_append);
  /// For the reply to each commit and resize.
  void track_visibility(const LeaseReceipt& receipt);
  /// Asks the shard when the first `count` early replies have become visible.
  void request_visibility(uint64_t count);

  // These require `mutex_`.
  Account get_account() const { return {state_.get_policy(), state_.get_owner()}; }
  FairShare::Demand get_demand() const;
  void update_charge() { memory_charge_.set_amount(get_account(), state_.get_charged_bytes()); }
  bool lacks_memory() const;
  Status wait_for_memory(Lock& lock, const std::stop_token& stop_token);
  void schedule_upload();
  /// Performs the next upload, if one is due. Releases `lock` meanwhile.
  void upload_batch(Lock& lock, const std::stop_token& stop_token);
  /// Executes `effects`, wakes waiters, and starts the upload and the commit that are possible.
  /// Releases `lock`.
  void advance_pipeline(Lock& lock, WriteBack::Effects effects);

  FileContext& context_;
  const InodeId inode_;
  const SessionId session_;
  const std::vector<std::weak_ptr<FileWriter>> predecessors_;
  LossHistory losses_;
  CommitRetry commit_retry_;  ///< Used only for the commit in flight.

  std::mutex mutex_;
  PollableCondition<std::condition_variable_any> changed_;
  WriteBack state_;
  FairShare::Charge memory_charge_;
  // A call of request_visibility is in progress while these two differ.
  uint64_t early_reply_count_ = 0;
  uint64_t visible_reply_count_ = 0;
  Status visibility_status_;                  ///< Fails once the session has ended.
  bool is_registered_ = false;                ///< With the scheduler.
  std::optional<Account> scheduled_account_;  ///< Of the task that waits for a worker.
};

}  // namespace exnode::client
