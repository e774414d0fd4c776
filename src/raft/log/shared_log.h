#pragma once

#include <deque>
#include <mutex>

#include "raft/core/stored_node.h"
#include "raft/log/log_device.h"

namespace exnode::raft {

/// The log of all groups of a node: a sequence of checksummed frames, each written with one sync.
/// One thread writes; load_batch() may run concurrently.
class SharedLog {
 public:
  /// Frames start on block boundaries, so a torn write cannot harm an earlier frame.
  static constexpr size_t kBlockSize = 4096;

  /// `new_log_id` is a random number, used if the device holds no log yet.
  SharedLog(LogDevice& device, size_t file_bytes, uint64_t new_log_id)
      : device_(device), file_bytes_(file_bytes), log_id_(new_log_id) {}

  /// Reads the log; call it once, first. A damaged last frame is a torn write and is dropped.
  /// Damage before an intact frame is kCorrupt.
  Result<StoredNode> recover();

  /// Returns whether the next batch is the first of a file, and so must hold all replica states.
  bool is_file_start() const { return end_.file == 0 || end_.offset >= file_bytes_; }
  uint64_t get_last_file() const { return end_.file; }

  /// Returns once `batch` is durable. After an error the log must not be used: a failed sync may
  /// have dropped the dirty pages, so that a retry would succeed without writing them.
  Result<LogPosition> append_batch(const pb::RaftLogBatch& batch);
  Status release_files_before(uint64_t file);
  Result<std::shared_ptr<const pb::RaftLogBatch>> load_batch(LogPosition position);

 private:
  Status recover_file(uint64_t file, LogReplayer& replayer);

  LogDevice& device_;
  const size_t file_bytes_;
  uint64_t log_id_;
  uint64_t first_file_ = 1;
  LogPosition end_;
  uint64_t last_frame_number_ = 0;
  std::string frame_;
  std::mutex cache_mutex_;
  std::deque<std::pair<LogPosition, std::shared_ptr<const pb::RaftLogBatch>>> cache_;
};

}  // namespace exnode::raft
