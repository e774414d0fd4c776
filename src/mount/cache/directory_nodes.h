#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <atomic>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "client/namespace/generational_map.h"
#include "common/clock.h"
#include "common/ids.h"

namespace exnode::mount {

/// Names one inode of the kernel. It equals the inode ID, except for a directory's further nodes.
/// Those add a number in the top four bits, so that a file handle still identifies the inode.
using NodeId = uint64_t;

/// A name in one node of a directory.
struct NodeEntry {
  NodeId parent = 0;
  std::string name;

  bool operator==(const NodeEntry&) const = default;
  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, const NodeEntry& entry) {
    return Hash::combine(std::move(hash), entry.parent, entry.name);
  }
};

/// Tracks the parent under which the kernel holds each directory. The kernel keeps one dentry per
/// node, and a lookup that must move it to another parent can fail. A new node needs no move, so a
/// directory gets one whenever a lookup must not fail. Its earlier nodes keep serving the processes
/// that are inside it, but only the node of the last lookup, the current one, gets timeouts.
/// Holds only nodes that the kernel references. Thread-safe.
class DirectoryNodes {
 public:
  enum class Lookup : uint8_t {
    kFinal,       ///< Must not fail.
    kRepeatable,  ///< May start a move, since the kernel repeats the system call if that fails.
    kProbe,       ///< As kRepeatable, by a walk whose result is passed to finish_move.
  };
  struct Choice {
    NodeId node = 0;
    bool is_moving = false;
  };

  /// Chooses the node for a reply to `thread` that names `directory` as `entry`, and adds a
  /// reference to it.
  Choice acquire_node(InodeId directory, const NodeEntry& entry, Lookup lookup, pid_t thread);
  /// Adds a reference to the directory `node`, which the kernel has taken from a file handle.
  void acquire_handle_node(NodeId node);
  /// Chooses the node for a reply that names `directory` as "..", and adds a reference to it.
  NodeId acquire_parent_node(InodeId directory);
  /// Drops `count` references. Ignores a node that is not a directory.
  void forget_node(NodeId node, uint64_t count);
  /// Returns whether `directory` is unknown to the kernel, or certainly has a node in `parent`.
  bool is_in_parent(InodeId directory, NodeId parent);
  /// Returns the directory whose current node the kernel holds at `entry`, or 0.
  InodeId find_directory(const NodeEntry& entry);
  /// Returns the directory that a reply has just moved from `entry`, or 0. The kernel may not have
  /// applied that reply yet.
  InodeId find_departed_directory(const NodeEntry& entry);
  /// Returns the time before which a lookup by `thread` starts no move of `directory`, because an
  /// earlier reply to another thread could undo it.
  TimePoint get_earliest_move_time(InodeId directory, pid_t thread);
  /// Returns the number of the move of `directory` whose result is unknown, if there is one.
  std::optional<uint64_t> find_move(InodeId directory);
  /// `is_found` tells whether a walk that began after find_move has reached `directory`.
  void finish_move(InodeId directory, uint64_t move_number, bool is_found);
  /// The kernel renames its dentries `source` and `target`, and the shard has moved `source_inode`.
  /// `target_inode` is set for an exchange, to 0 if it is unknown.
  void record_rename(const NodeEntry& source, const NodeEntry& target, InodeId source_inode,
                     std::optional<InodeId> target_inode);
  /// A request that began at `start_time` has removed or replaced `entry`. The kernel marks the
  /// node of its own dentry as dead, even if another mount had put a different directory there.
  void record_removal(const NodeEntry& entry, TimePoint start_time);

  InodeId get_inode(NodeId node);
  absl::InlinedVector<NodeId, 1> list_nodes(InodeId inode);
  /// Returns until when other nodes of the same directory were current: TimePoint::max() if one
  /// still is, and the clock's epoch if there is none.
  TimePoint get_activation_time(NodeId node);
  bool is_current(NodeId node) { return get_activation_time(node) != TimePoint::max(); }

 private:
  enum class State : uint8_t {
    kAtEntry,
    kMoving,  ///< At its entry or at the previous one.
    /// A reply has named another node as its entry, or a rename in progress may have moved it.
    kDisplaced,
    kUnknown,  ///< Never used again: it may be dead, or a reply may be about to move it.
    /// From a file handle, and at no entry yet. The directory's next lookup must return it.
    kDisconnected,
  };
  struct Node {
    InodeId inode = 0;
    NodeEntry entry;
    State state = State::kAtEntry;
    uint64_t reference_count = 0;
    uint64_t move_number = 0;
    uint64_t probed_move_number = 0;
    pid_t last_thread = 0;       ///< That got the node in a reply.
    TimePoint last_reply_time;   ///< To `last_thread`.
    TimePoint other_reply_time;  ///< To any other thread.

    /// Returns the time by which the kernel has applied the replies to other threads.
    TimePoint get_earliest_move_time(pid_t thread) const;
  };
  struct Directory {
    absl::InlinedVector<NodeId, 1> nodes;  ///< The current one is last.
    TimePoint activation_time;
  };

  Choice choose_node(InodeId directory, NodeId parent, Lookup lookup, pid_t thread);
  NodeId choose_unused_node(InodeId directory) const;
  void acquire_unnamed_node(InodeId directory, NodeId node);
  std::optional<NodeId> find_node(const Directory& directory, NodeId parent) const;
  bool can_move(NodeId node, NodeId parent) const;
  void set_entry(NodeId node, const NodeEntry& entry);
  void displace_node(NodeId node);
  void erase_entry(NodeId node);
  void record_departure(NodeId node);

  std::mutex mutex_;
  absl::flat_hash_map<NodeId, Node> nodes_;
  absl::flat_hash_map<InodeId, Directory> directories_;
  absl::flat_hash_map<NodeEntry, NodeId> entries_;
  /// The nodes that lookups took from each entry, and when. A call in progress may still hold them.
  client::GenerationalMap<NodeEntry, std::vector<std::pair<NodeId, TimePoint>>> departures_;
  uint64_t last_move_number_ = 0;
  /// Of the nodes whose ID is not their inode's. While it is 0, most queries need no lock.
  std::atomic<size_t> further_node_count_ = 0;
};

}  // namespace exnode::mount
