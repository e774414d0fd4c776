#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <atomic>
#include <functional>
#include <mutex>
#include <optional>

#include "common/clock.h"
#include "depot/index_log.h"

namespace exnode::depot {

/// States that an allocation has reached `state`. Its last `bytes.size()` bytes may be missing from
/// its file after a crash; all earlier ones are in the file or in earlier records.
struct JournalRecord {
  IndexRecord state;
  Buffer bytes;
};

/// The depot-wide write-ahead log. Two files take turns and are overwritten in place, so a commit
/// is one synchronous write without file system metadata. Thread-safe.
class Journal {
 public:
  using Callback = std::move_only_function<void(const Status&)>;

  struct Summary {
    IndexRecord state;
    /// Unless it is 0, the allocation's file must be synced before the state is indexed.
    uint64_t byte_count = 0;
  };
  using Summaries = absl::flat_hash_map<AllocationId, Summary>;
  /// Moves the effect of records to the allocation files and the index, durably.
  using CheckpointWriter = std::function<Status(const Summaries&)>;

  /// Returns whether the disk can spare that many bytes.
  using SpaceCheck = std::function<bool(uint64_t)>;

  /// A file is retired once it holds `file_size` bytes, or earlier if it cannot grow.
  Journal(std::filesystem::path directory, size_t file_size, SpaceCheck has_spare_space)
      : directory_(std::move(directory)),
        file_size_(file_size),
        has_spare_space_(std::move(has_spare_space)) {}

  /// Opens or creates the files and passes their records to `apply`, oldest first. Call
  /// checkpoint_all() before the first add_record().
  Status replay(const std::function<Status(const JournalRecord&)>& apply);

  /// Queues `record`. A later flush() runs the callbacks in the order of these calls.
  void add_record(JournalRecord record, Callback callback);
  /// Commits the queued records, unless another thread is doing so, which then commits them too.
  void flush();
  /// Returns when the commit in progress began, if there is one.
  std::optional<TimePoint> get_commit_start_time();

  /// Fails unless the directory still holds the open files, so that a restart would replay them.
  Status check_paths() const;

  bool needs_checkpoint() const { return has_retired_file_; }
  /// True while checkpoints lag; records should then carry no bytes.
  bool is_full() const { return is_full_; }
  /// Frees the retired file, if there is one. One thread at a time.
  Status checkpoint(const CheckpointWriter& writer);
  /// Frees both files. No other thread may be using the journal.
  Status checkpoint_all(const CheckpointWriter& writer);

 private:
  struct File {
    FileDescriptor descriptor;
    uint64_t size = 0;
    uint64_t generation = 0;
    uint64_t offset = 0;  // The end of this generation's batches.
    Summaries summaries;
  };
  struct QueuedRecord {
    JournalRecord record;
    Callback callback;
  };

  std::filesystem::path get_path(size_t index) const;
  Status write_batch(std::span<const QueuedRecord> records);
  void extend_active_file();
  void switch_files();

  std::filesystem::path directory_;
  size_t file_size_;
  SpaceCheck has_spare_space_;
  // The flushing thread owns the active file, and the checkpointing thread the retired one.
  std::array<File, 2> files_;
  size_t active_index_ = 0;
  std::atomic<bool> has_retired_file_ = false;
  std::atomic<bool> is_full_ = false;

  std::mutex mutex_;
  std::vector<QueuedRecord> queue_;
  std::optional<TimePoint> commit_start_time_;
};

}  // namespace exnode::depot
