#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <condition_variable>
#include <mutex>

#include "mount/inode_synchronizer.h"

namespace exnode::mount {

/// Follows the directories that other mounts move. The kernel keeps one entry per directory, and
/// fails a lookup with ESTALE if it must move that entry to another parent while any rename is in
/// progress. It then repeats the system call once. This class moves the entry in between: the
/// repeated path walk holds no lock, and waits here. Bounded and thread-safe.
class DirectoryMoves {
 public:
  DirectoryMoves(client::NamespaceClient& names, PageCache& pages, InodeSynchronizer& synchronizer,
                 std::stop_token stop_token);

  /// Waits for the moves in progress, so requests must still be served.
  void stop() { tasks_.stop(); }

  /// The kernel has put `directory` at `entry`, or will try to.
  void record_location(InodeId directory, client::LeaseKey entry);
  /// As record_location, before the reply to a lookup by `thread`.
  void record_lookup(InodeId directory, const client::LeaseKey& entry, pid_t thread);
  /// Waits for the moves that the previous lookup by `thread` has started.
  void wait_for_moves(pid_t thread, const std::stop_token& stop_token);
  /// While this is true, attribute timeouts could let a repeated walk pass without a request.
  bool has_moves() const { return has_moves_; }

 private:
  /// Returns the previous entry of `directory` if it had another parent.
  std::optional<client::LeaseKey> exchange_location(InodeId directory, client::LeaseKey entry);
  void move_entries(InodeId directory, const client::LeaseKey& previous_entry);

  client::NamespaceClient& names_;
  PageCache& pages_;
  InodeSynchronizer& synchronizer_;
  const std::stop_token stop_token_;
  std::mutex mutex_;
  std::condition_variable_any move_finished_;
  client::GenerationalMap<InodeId, client::LeaseKey> locations_;
  absl::flat_hash_map<pid_t, int> move_counts_;  ///< By the thread whose lookup started them.
  std::atomic<bool> has_moves_ = false;
  TaskPool tasks_;
};

}  // namespace exnode::mount
