#pragma once

#include <atomic>
#include <mutex>

#include "mount/cache/directory_nodes.h"
#include "mount/cache/inode_synchronizer.h"

namespace exnode::mount {

/// Follows the directories that other mounts move. A lookup fails with ESTALE if the kernel must
/// move a directory's dentry while a rename crosses directories or the old parent is locked, and
/// the kernel repeats the system call only once. So only the first attempt gets the existing node.
/// The repeated path walk holds no lock, so the dentry is moved during its first request; if that
/// fails too, the directory gets a new node. Bounded and thread-safe.
class DirectoryMoves {
 public:
  DirectoryMoves(DirectoryNodes& nodes, PageCache& pages, InodeSynchronizer& synchronizer)
      : nodes_(nodes), pages_(pages), synchronizer_(synchronizer) {}

  /// As DirectoryNodes::acquire_node, for a lookup by `thread`.
  DirectoryNodes::Choice acquire_node(InodeId directory, const NodeEntry& entry, pid_t thread,
                                      const std::stop_token& stop_token);
  /// Finishes the move that the previous lookup by `thread` started. `entry` is what it asks for
  /// now, with an empty name for attributes.
  void finish_move(pid_t thread, const NodeEntry& entry, const std::stop_token& stop_token);
  /// Must precede a reply that names `inode`, or nothing if that is 0, as `entry`. Moves the dentry
  /// of a directory that has left `entry`, as the reply would detach the mounts below it.
  void move_stale_dentry(const NodeEntry& entry, InodeId inode, const std::stop_token& stop_token);
  /// Records that the lookup of `entry` by `thread` gets ESTALE, which uses up the repetition.
  void record_refusal(pid_t thread, const NodeEntry& entry) { record_move(thread, 0, entry); }
  /// Returns true, once, if a lookup of `entry` directly follows that refusal. The refused one was
  /// then a revalidation, whose error the kernel discards.
  bool take_refusal(pid_t thread, const NodeEntry& entry);
  /// While this is true, attribute timeouts could let a repeated walk pass without a request.
  bool has_recent_move() const;

 private:
  /// The last one that a thread started, unless its lookup is known to have succeeded.
  struct Move {
    NodeId node = 0;  ///< 0 for a refusal.
    NodeEntry entry;
    TimePoint start_time;
    bool is_finished = false;
  };

  void record_move(pid_t thread, NodeId node, const NodeEntry& entry);
  void probe_move(InodeId directory, const std::stop_token& stop_token);

  DirectoryNodes& nodes_;
  PageCache& pages_;
  InodeSynchronizer& synchronizer_;
  std::mutex mutex_;
  client::GenerationalMap<pid_t, Move> moves_;
  std::atomic<TimePoint> last_move_time_;
};

}  // namespace exnode::mount
