#include "mount/cache/directory_nodes.h"

#include <algorithm>
#include <utility>

#include "common/hash_tables.h"
#include "common/random.h"
#include "protocol/meta_protocol.h"

namespace exnode::mount {
namespace {

constexpr int kNodeNumberShift = 60;
constexpr NodeId kInodeMask = (NodeId{1} << kNodeNumberShift) - 1;
static_assert(make_id(meta_protocol::kMaxShardCount, 0) - 1 <= kInodeMask);
/// Once all lower numbers of a directory are in use, its nodes get this one, and random other bits.
constexpr uint64_t kRandomNodeNumber = 15;
/// Bounds a walk over the recorded parents, which need not form a tree.
constexpr size_t kMaxDepth = 4096;
/// The caller of a lookup applies its reply when it runs next.
constexpr Duration kMaxReplyDelay = 50ms;
/// The same on a busy host, where an error costs the mounts below a directory.
constexpr Duration kMaxDepartureAge = 500ms;
/// Between a system call's lookup of an entry and its request to remove that entry.
constexpr Duration kMaxRemovalDelay = 10s;
constexpr size_t kDepartureGenerationSize = 4096;
constexpr size_t kMaxDeparturesPerEntry = 8;

bool is_further_node(NodeId node) { return node > kInodeMask; }

}  // namespace

TimePoint DirectoryNodes::Node::get_earliest_move_time(pid_t thread) const {
  return (thread == last_thread ? other_reply_time : last_reply_time) + kMaxReplyDelay;
}

DirectoryNodes::Choice DirectoryNodes::acquire_node(InodeId directory, const NodeEntry& entry,
                                                    Lookup lookup, pid_t thread) {
  const std::lock_guard lock(mutex_);
  const Choice choice = choose_node(directory, entry.parent, lookup, thread);
  const auto [node, is_new] = nodes_.try_emplace(choice.node, Node{directory});
  if (is_new && is_further_node(choice.node)) ++further_node_count_;
  ++node->second.reference_count;
  const TimePoint previous_time = std::exchange(node->second.last_reply_time, Clock::now());
  if (std::exchange(node->second.last_thread, thread) != thread)
    node->second.other_reply_time = previous_time;
  if (choice.is_moving) {
    if (node->second.state != State::kMoving) node->second.move_number = ++last_move_number_;
    node->second.state = State::kMoving;
    if (lookup == Lookup::kProbe) node->second.probed_move_number = node->second.move_number;
  }
  auto& [nodes, activation_time] = directories_[directory];
  if (nodes.empty() || nodes.back() != choice.node) {
    if (!nodes.empty()) activation_time = Clock::now();
    if (!is_new) nodes.erase(std::ranges::find(nodes, choice.node));
    nodes.push_back(choice.node);
  }
  if (node->second.state == State::kDisconnected) {
    node->second.state = State::kAtEntry;
  } else if (!is_new && node->second.entry != entry) {
    record_departure(choice.node);
  }
  if (const auto previous = entries_.find(entry);
      previous != entries_.end() && previous->second != choice.node) {
    record_departure(previous->second);
  }
  set_entry(choice.node, entry);
  return choice;
}

DirectoryNodes::Choice DirectoryNodes::choose_node(InodeId directory, NodeId parent, Lookup lookup,
                                                   pid_t thread) {
  const auto known = directories_.find(directory);
  if (known == directories_.end()) return {directory};
  if (const auto node = find_node(known->second, parent)) return {*node};
  const NodeId current = known->second.nodes.back();
  const Node& node = nodes_.at(current);
  const bool is_possible =
      node.state == State::kAtEntry || node.state == State::kDisplaced
          ? Clock::now() >= node.get_earliest_move_time(thread) && can_move(current, parent)
          : node.state == State::kMoving && node.entry.parent == parent;
  if (lookup != Lookup::kFinal && is_possible) return {current, true};
  return {choose_unused_node(directory)};
}

NodeId DirectoryNodes::choose_unused_node(InodeId directory) const {
  for (uint64_t number = 0;; number = std::min(number + 1, kRandomNodeNumber)) {
    // The highest IDs belong to nodes without an inode.
    const NodeId node =
        number << kNodeNumberShift |
        (number < kRandomNodeNumber ? directory : generate_random_id() & (kInodeMask >> 1));
    if (!nodes_.contains(node)) return node;
  }
}

void DirectoryNodes::acquire_handle_node(NodeId node) {
  const InodeId directory = get_inode(node);
  const std::lock_guard lock(mutex_);
  acquire_unnamed_node(directory, node);
}

NodeId DirectoryNodes::acquire_parent_node(InodeId directory) {
  if (directory == kRootInode) return directory;
  const std::lock_guard lock(mutex_);
  const auto known = directories_.find(directory);
  const bool has_usable_node =
      known != directories_.end() && nodes_.at(known->second.nodes.back()).state != State::kUnknown;
  const NodeId node = has_usable_node ? known->second.nodes.back() : choose_unused_node(directory);
  acquire_unnamed_node(directory, node);
  return node;
}

void DirectoryNodes::acquire_unnamed_node(InodeId directory, NodeId node) {
  const auto [known, is_new] = nodes_.try_emplace(node, Node{directory});
  ++known->second.reference_count;
  // The kernel has evicted a node that it asks for, even if its FORGET has not arrived yet.
  if (is_new || known->second.state == State::kUnknown) known->second.state = State::kDisconnected;
  if (!is_new) return;
  if (is_further_node(node)) ++further_node_count_;
  auto& nodes = directories_[directory].nodes;
  nodes.insert(nodes.begin(), node);
}

std::optional<NodeId> DirectoryNodes::find_node(const Directory& directory, NodeId parent) const {
  for (const NodeId id : directory.nodes) {
    if (nodes_.at(id).state == State::kDisconnected) return id;
  }
  const auto found = std::ranges::find_if(directory.nodes, [&](NodeId id) {
    const Node& node = nodes_.at(id);
    return node.state == State::kAtEntry && node.entry.parent == parent;
  });
  return found == directory.nodes.end() ? std::nullopt : std::optional(*found);
}

/// A move below the node itself fails with ELOOP, which the kernel does not repeat. A move below a
/// node that is not current would take the subdirectory from the current one.
bool DirectoryNodes::can_move(NodeId node, NodeId parent) const {
  for (size_t depth = 0; depth < kMaxDepth && parent != node; ++depth) {
    const auto ancestor = nodes_.find(parent);
    if (ancestor == nodes_.end()) return true;
    if (ancestor->second.state == State::kUnknown ||
        directories_.at(ancestor->second.inode).nodes.back() != parent) {
      return false;
    }
    parent = ancestor->second.entry.parent;
  }
  return false;
}

void DirectoryNodes::set_entry(NodeId node, const NodeEntry& entry) {
  Node& moved = nodes_.at(node);
  if (moved.entry != entry) {
    erase_entry(node);
    moved.entry = entry;
  }
  const NodeId previous_node = std::exchange(entries_[entry], node);
  if (previous_node != 0 && previous_node != node) displace_node(previous_node);
  for (const NodeId other_id : directories_.at(moved.inode).nodes) {
    Node& other = nodes_.at(other_id);
    const bool is_replaced = other.state != State::kAtEntry || other.entry.parent == entry.parent;
    if (other_id != node && is_replaced) other.state = State::kUnknown;
  }
}

void DirectoryNodes::displace_node(NodeId node) {
  State& state = nodes_.at(node).state;
  state =
      state == State::kAtEntry || state == State::kDisplaced ? State::kDisplaced : State::kUnknown;
}

void DirectoryNodes::erase_entry(NodeId node) {
  const auto entry = entries_.find(nodes_.at(node).entry);
  if (entry != entries_.end() && entry->second == node) entries_.erase(entry);
}

void DirectoryNodes::record_departure(NodeId node) {
  if (departures_.get_generation_size() >= kDepartureGenerationSize) departures_.start_generation();
  auto& departures = departures_.find_or_insert(nodes_.at(node).entry);
  if (departures.size() == kMaxDeparturesPerEntry) departures.erase(departures.begin());
  departures.emplace_back(node, Clock::now());
}

void DirectoryNodes::record_removal(const NodeEntry& entry, TimePoint start_time) {
  const std::lock_guard lock(mutex_);
  if (const auto removed = entries_.extract(entry))
    nodes_.at(removed.mapped()).state = State::kUnknown;
  const auto* departures = departures_.find(entry);
  if (departures == nullptr) return;
  for (const auto& [id, time] : *departures) {
    const auto node = nodes_.find(id);
    if (node != nodes_.end() && time > start_time - kMaxRemovalDelay)
      node->second.state = State::kUnknown;
  }
}

void DirectoryNodes::forget_node(NodeId node, uint64_t count) {
  const std::lock_guard lock(mutex_);
  const auto known = nodes_.find(node);
  if (known == nodes_.end()) return;
  known->second.reference_count -= std::min(count, known->second.reference_count);
  if (known->second.reference_count > 0) return;
  erase_entry(node);
  auto& nodes = directories_.at(known->second.inode).nodes;
  nodes.erase(std::ranges::find(nodes, node));
  if (nodes.empty()) directories_.erase(known->second.inode);
  nodes_.erase(known);
  shrink_sparse_table(nodes_);
  shrink_sparse_table(directories_);
  shrink_sparse_table(entries_);
  if (is_further_node(node)) --further_node_count_;
}

bool DirectoryNodes::is_in_parent(InodeId directory, NodeId parent) {
  const std::lock_guard lock(mutex_);
  const auto known = directories_.find(directory);
  return known == directories_.end() || find_node(known->second, parent);
}

InodeId DirectoryNodes::find_directory(const NodeEntry& entry) {
  const std::lock_guard lock(mutex_);
  const auto known = entries_.find(entry);
  if (known == entries_.end()) return 0;
  const Node& node = nodes_.at(known->second);
  const bool is_current = directories_.at(node.inode).nodes.back() == known->second;
  return node.state == State::kAtEntry && is_current ? node.inode : 0;
}

InodeId DirectoryNodes::find_departed_directory(const NodeEntry& entry) {
  const std::lock_guard lock(mutex_);
  const auto* departures = departures_.find(entry);
  if (departures == nullptr) return 0;
  const auto& [id, time] = departures->back();
  const auto node = nodes_.find(id);
  const bool has_moved = node != nodes_.end() && node->second.entry != entry &&
                         directories_.at(node->second.inode).nodes.back() == id;
  return has_moved && Clock::now() < time + kMaxDepartureAge ? node->second.inode : 0;
}

TimePoint DirectoryNodes::get_earliest_move_time(InodeId directory, pid_t thread) {
  const std::lock_guard lock(mutex_);
  const auto known = directories_.find(directory);
  if (known == directories_.end()) return {};
  return nodes_.at(known->second.nodes.back()).get_earliest_move_time(thread);
}

std::optional<uint64_t> DirectoryNodes::find_move(InodeId directory) {
  const std::lock_guard lock(mutex_);
  const auto known = directories_.find(directory);
  if (known == directories_.end()) return std::nullopt;
  const Node& node = nodes_.at(known->second.nodes.back());
  return node.state == State::kMoving ? std::optional(node.move_number) : std::nullopt;
}

void DirectoryNodes::finish_move(InodeId directory, uint64_t move_number, bool is_found) {
  const std::lock_guard lock(mutex_);
  const auto known = directories_.find(directory);
  if (known == directories_.end()) return;
  Node& node = nodes_.at(known->second.nodes.back());
  if (node.state != State::kMoving || node.move_number != move_number) return;
  // A walk without a probe has used a cached entry at another name.
  node.state =
      is_found && node.probed_move_number == move_number ? State::kAtEntry : State::kUnknown;
}

void DirectoryNodes::record_rename(const NodeEntry& source, const NodeEntry& target,
                                   InodeId source_inode, std::optional<InodeId> target_inode) {
  const std::lock_guard lock(mutex_);
  const auto source_node = entries_.extract(source);
  const auto target_node = entries_.extract(target);
  const auto move_node = [&](const auto& renamed, InodeId inode, const NodeEntry& from,
                             const NodeEntry& to) {
    if (renamed && nodes_.at(renamed.mapped()).inode == inode)
      return set_entry(renamed.mapped(), to);
    // After a concurrent change, the kernel's dentry may belong to either node or to a file.
    if (renamed) displace_node(renamed.mapped());
    const auto known = directories_.find(inode);
    if (known == directories_.end()) return;
    if (const auto node = find_node(known->second, from.parent)) displace_node(*node);
  };
  move_node(source_node, source_inode, source, target);
  if (target_inode) move_node(target_node, *target_inode, target, source);
}

InodeId DirectoryNodes::get_inode(NodeId node) {
  if (node >> kNodeNumberShift != kRandomNodeNumber) return node & kInodeMask;
  const std::lock_guard lock(mutex_);
  const auto known = nodes_.find(node);
  return known == nodes_.end() ? node : known->second.inode;
}

absl::InlinedVector<NodeId, 1> DirectoryNodes::list_nodes(InodeId inode) {
  if (further_node_count_ == 0) return {inode};
  const std::lock_guard lock(mutex_);
  const auto known = directories_.find(inode);
  if (known == directories_.end()) return {inode};
  return known->second.nodes;
}

TimePoint DirectoryNodes::get_activation_time(NodeId node) {
  if (further_node_count_ == 0) return {};
  const std::lock_guard lock(mutex_);
  const auto known = nodes_.find(node);
  if (known == nodes_.end()) return {};
  const Directory& directory = directories_.at(known->second.inode);
  if (directory.nodes.back() != node) return TimePoint::max();
  return directory.nodes.size() == 1 ? TimePoint() : directory.activation_time;
}

}  // namespace exnode::mount
