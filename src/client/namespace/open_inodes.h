#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <condition_variable>
#include <map>
#include <mutex>
#include <thread>
#include <variant>

#include "client/namespace/namespace_client.h"

namespace exnode::client {

/// Counts this client's open files, and reports to each shard which of its unlinked inodes are
/// among them, so that it deletes the others. Thread-safe.
class OpenInodes {
 public:
  OpenInodes(MetaClient& meta, NamespaceClient& names, FileIo& file_io);
  ~OpenInodes();

  /// Keeps `inode` from deletion until the matching release, and returns its record. Fails with
  /// ESTALE if this client has allowed its deletion.
  Result<pb::Inode> acquire(InodeId inode, std::stop_token stop_token);
  void release(InodeId inode);
  /// Keeps `inode` from deletion until `expiry`, for a call of `user` that may open it.
  void add_hold(InodeId inode, uint32_t user, TimePoint expiry);
  /// For a removal by `user`, whose quota must be free at once. Ends that user's hold.
  void remove_holds(const pb::MutationReply& reply, uint32_t user);
  /// Must span a command that creates a file on `shard`, and its acquire, on this thread. Until the
  /// result is destroyed, reports to that shard wait briefly, as another client may have unlinked
  /// the file.
  [[nodiscard]] std::shared_ptr<void> start_creation(ShardId shard);
  /// Returns whether this client has allowed the deletion of `inode`.
  bool is_released(InodeId inode);

 private:
  struct ShardState {
    uint64_t cursor = 0;
    SessionId session = 0;                     ///< The session that `cursor` was reported under.
    absl::flat_hash_set<InodeId> held_inodes;  ///< Unlinked, and reported as open.
    /// Those of `held_inodes` that are not known to have a reference.
    absl::flat_hash_set<InodeId> unchecked_inodes;
    bool needs_report = false;
  };
  struct References {
    uint32_t count = 0;
    bool is_held = false;  ///< The last release must add the inode to `closed_inodes_`.
  };

  void run(std::stop_token stop_token);
  Status report(ShardId shard, std::stop_token stop_token);
  /// Reports in a heartbeat. Returns false if a request must do so instead.
  bool answer_notice(const UnlinkedNotice& notice, const std::stop_token& stop_token);
  /// Resets the state of `shard` if its session has been replaced, and returns the current one.
  Result<SessionId> update_session(ShardId shard, const CallOptions& options);
  /// Adds the inodes of `list` that are in use to those held, and allows the others' deletion.
  void check_inodes(ShardId shard, const pb::ReportUnlinkedReply& list,
                    const std::stop_token& stop_token);
  /// Waits for the creations on `shard` that have started, and for each of them only once. Skips
  /// one that waits for a quota refresh: it has no file yet, and the refresh waits for the report.
  void wait_for_creations(ShardId shard, const std::stop_token& stop_token);
  /// Removes the inodes that are no longer in use; returns whether there were any.
  bool remove_closed_inodes(ShardState& state);

  MetaClient& meta_;
  NamespaceClient& names_;
  FileIo& file_io_;
  std::mutex mutex_;
  std::condition_variable_any signalled_;
  absl::flat_hash_map<InodeId, References> references_;
  std::map<std::pair<InodeId, uint32_t>, TimePoint> hold_expiries_;  ///< By inode and user.
  std::vector<InodeId> closed_inodes_;
  /// Recently reported as closed. An open follows its lookup closely, so older ones do not matter.
  GenerationalMap<InodeId, std::monostate> released_inodes_;
  absl::flat_hash_set<ShardId> signalled_shards_;
  absl::flat_hash_map<ShardId, UnlinkedNotice> notices_;
  /// The thread of each one in progress, by its shard and number.
  std::map<std::pair<ShardId, uint64_t>, std::thread::id> creations_;
  uint64_t creation_count_ = 0;
  std::condition_variable_any creation_finished_;
  absl::flat_hash_map<ShardId, ShardState> shards_;  ///< Used only by `thread_`.
  std::jthread thread_;
};

}  // namespace exnode::client
