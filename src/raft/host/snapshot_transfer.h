#pragma once

#include "common/file.h"
#include "common/task_pool.h"
#include "raft/host/engine_runner.h"

namespace exnode::raft {

/// Streams checkpoints to followers, one at a time, and stages those that leaders send.
class SnapshotTransfer {
 public:
  explicit SnapshotTransfer(std::shared_ptr<EngineRunner> runner);

  /// Deletes the files of interrupted transfers.
  Status prepare_directory();
  /// Abandons the transfers in progress. Call it after the groups have closed.
  void stop();

  /// Checkpoints `machine`, which is at the index of `request`, and sends that in the background.
  void start_send(const std::shared_ptr<StateMachine>& machine, SnapshotSend request);
  void handle_chunk(pb::RaftSnapshotChunk chunk, Buffer payload,
                    rpc::Responder<pb::RaftEmpty> responder);
  /// Deletes the files of transfers whose sender has gone silent.
  void expire_receptions();

 private:
  struct Reception {
    uint64_t transfer_id = 0;
    uint64_t next_sequence = 0;
    TimePoint last_chunk_time;
    std::filesystem::path directory;
  };

  std::filesystem::path make_directory_name() const;
  bool is_leading(const pb::RaftMessage& message);
  /// If the store is corrupt, stops the process so that an intact replica leads. Without a voter
  /// that could, the replica keeps serving its intact records.
  Status verify_own_checkpoint(GroupId group, const std::shared_ptr<StateMachine>& machine,
                               const std::filesystem::path& directory);
  Status send_checkpoint(const std::filesystem::path& directory, const SnapshotSend& request);
  void finish_send(const SnapshotSend& request, const Status& status);
  Status receive_chunk(const pb::RaftSnapshotChunk& chunk, const Buffer& payload);
  Status start_reception(const pb::RaftSnapshotChunk& chunk);
  /// Fails unless the received checkpoint may replace the store of `group`.
  Status verify_reception(GroupId group, Index index);
  Status finish_reception(const pb::RaftSnapshotChunk& chunk);
  void discard_reception(GroupId group);

  const std::shared_ptr<EngineRunner> runner_;
  const std::filesystem::path directory_;
  std::atomic<bool> is_stopped_ = false;
  std::map<GroupId, Reception> receptions_;  ///< Belongs to receiver_.
  TaskPool sender_{1, "raft-snap-send"};
  TaskPool receiver_{1, "raft-snap-recv"};
};

/// Deletes `directory` recursively; a failure is only logged.
void remove_directory(const std::filesystem::path& directory);

}  // namespace exnode::raft
