#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <mutex>

#include "mount/inode_synchronizer.h"

namespace exnode::mount {

/// Follows the directories that other mounts move. The kernel keeps one entry per directory, and
/// fails a lookup with ESTALE if it must move that entry to another parent while any rename is in
/// progress. It then repeats the system call once. The repeated path walk holds no lock, so the
/// entry is moved during its first request. Bounded and thread-safe.
class DirectoryMoves {
 public:
  DirectoryMoves(client::NamespaceClient& names, PageCache& pages, InodeSynchronizer& synchronizer)
      : names_(names), pages_(pages), synchronizer_(synchronizer) {}

  /// The kernel has put `directory` at `entry`, or will try to.
  void record_location(InodeId directory, client::LeaseKey entry);
  /// As record_location, before the reply to a lookup by `thread`.
  void record_lookup(InodeId directory, const client::LeaseKey& entry, pid_t thread);
  /// Finishes the move that the previous lookup by `thread` found. `key` is what it asks for now.
  void finish_move(pid_t thread, const client::LeaseKey& key, const std::stop_token& stop_token);
  /// While this is true, attribute timeouts could let a repeated walk pass without a request.
  bool has_recent_move() const;

 private:
  struct Move {
    InodeId directory = 0;
    client::LeaseKey previous_entry;
    client::LeaseKey entry;
  };

  /// Returns whether the kernel knows `directory` under another parent than that of `entry`.
  bool has_other_parent(InodeId directory, const client::LeaseKey& entry);

  client::NamespaceClient& names_;
  PageCache& pages_;
  InodeSynchronizer& synchronizer_;
  std::mutex mutex_;
  client::GenerationalMap<InodeId, client::LeaseKey> locations_;
  client::GenerationalMap<pid_t, Move> moves_;
  std::atomic<TimePoint> last_move_time_;
};

}  // namespace exnode::mount
