#pragma once

#include <filesystem>
#include <mutex>

#include "proto/raft.pb.h"
#include "raft/state_machine.h"

// A replica that was killed or cut off cannot know whether its last entries were committed. If a
// majority has been restored from old disks, its leader replaces them although they were. So the
// replica first saves a checkpoint of its store and the rest of its log, from which an operator can
// recover.
namespace exnode::raft {

/// The saved replicas of one Host, each in a directory of its own. Thread-safe.
class SavedReplicas {
 public:
  /// Beyond this count the newest but one is deleted. Most are left by ordinary crashes.
  static constexpr size_t kMaxCountPerGroup = 64;
  static constexpr std::chrono::days kMaxAge{3};
  /// A checkpoint keeps the files that compactions replace. Below this much free space, the newest
  /// replicas are deleted while the replicas alone hold more bytes than are free.
  static constexpr uint64_t kMinFreePercent = 5;

  explicit SavedReplicas(const std::filesystem::path& host_directory)
      : directory_(host_directory / "saved") {}

  /// `log` continues from the applied state of `machine`. Call it on the group's apply thread.
  Status save_replica(StateMachine& machine, const pb::RaftReplicaUpdate& log);
  /// Deletes the replicas beyond the limits above and incomplete ones, and updates the listing.
  /// One that is deleted before kMaxAge leaves a marker until then; see is_deletion_marker().
  void remove_expired_replicas();
  /// Includes the markers. Does no I/O.
  std::vector<std::filesystem::path> list_directories() const;

 private:
  const std::filesystem::path directory_;
  std::mutex file_mutex_;
  mutable std::mutex listing_mutex_;
  std::vector<std::filesystem::path> listing_;
};

inline constexpr const char* kDeletionMarkerExtension = ".deleted";

/// Returns whether `path` is the empty directory that stands for a deleted replica.
inline bool is_deletion_marker(const std::filesystem::path& path) {
  return path.extension() == kDeletionMarkerExtension;
}

/// Reads the log of the saved replica in `directory`.
Result<pb::RaftReplicaUpdate> load_saved_log(const std::filesystem::path& directory);

/// Returns a new, synced copy of the checkpoint of the saved replica in `directory`.
Result<std::filesystem::path> copy_saved_checkpoint(const std::filesystem::path& directory);

}  // namespace exnode::raft
