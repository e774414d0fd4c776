#include "mount/directory_nodes.h"

#include <algorithm>

namespace exnode::mount {
namespace {

/// No shard has this ID.
constexpr ShardId kFurtherNodeShard = 0xffff;
/// Bounds a walk over the recorded parents, which need not form a tree.
constexpr size_t kMaxDepth = 4096;

bool is_further_node(NodeId node) { return get_shard(node) == kFurtherNodeShard; }

}  // namespace

DirectoryNodes::Choice DirectoryNodes::acquire_node(InodeId directory, const NodeEntry& entry,
                                                    Lookup lookup) {
  const std::lock_guard lock(mutex_);
  const Choice choice = choose_node(directory, entry.parent, lookup);
  const auto [node, is_new] = nodes_.try_emplace(choice.node, Node{directory});
  if (is_new && is_further_node(choice.node)) ++further_node_count_;
  ++node->second.reference_count;
  if (choice.is_moving) {
    node->second.state = lookup == Lookup::kProbe ? State::kProbed : State::kMoving;
  }
  auto& [nodes, activation_time] = directories_[directory];
  if (nodes.empty() || nodes.back() != choice.node) {
    if (!nodes.empty()) activation_time = Clock::now();
    if (!is_new) nodes.erase(std::ranges::find(nodes, choice.node));
    nodes.push_back(choice.node);
  }
  set_entry(choice.node, entry);
  return choice;
}

DirectoryNodes::Choice DirectoryNodes::choose_node(InodeId directory, NodeId parent,
                                                   Lookup lookup) {
  const auto known = directories_.find(directory);
  if (known == directories_.end()) return {directory};
  if (const auto node = find_node(known->second, parent)) return {*node};
  const NodeId current = known->second.nodes.back();
  const Node& node = nodes_.at(current);
  const bool is_possible = node.state == State::kAtEntry
                               ? can_move(current, parent)
                               : node.state != State::kUnknown && node.entry.parent == parent;
  if (lookup != Lookup::kFinal && is_possible) return {current, true};
  return {make_id(kFurtherNodeShard, ++last_sequence_)};
}

std::optional<NodeId> DirectoryNodes::find_node(const Directory& directory, NodeId parent) const {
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
  entries_[entry] = node;
  for (const NodeId other_id : directories_.at(moved.inode).nodes) {
    Node& other = nodes_.at(other_id);
    const bool is_replaced = other.state != State::kAtEntry || other.entry.parent == entry.parent;
    if (other_id != node && is_replaced) other.state = State::kUnknown;
  }
}

void DirectoryNodes::erase_entry(NodeId node) {
  const auto entry = entries_.find(nodes_.at(node).entry);
  if (entry != entries_.end() && entry->second == node) entries_.erase(entry);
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
  if (is_further_node(node)) --further_node_count_;
}

bool DirectoryNodes::is_in_parent(InodeId directory, NodeId parent) {
  const std::lock_guard lock(mutex_);
  const auto known = directories_.find(directory);
  return known == directories_.end() || find_node(known->second, parent);
}

bool DirectoryNodes::is_moving(InodeId directory) {
  const std::lock_guard lock(mutex_);
  const auto known = directories_.find(directory);
  if (known == directories_.end()) return false;
  const State state = nodes_.at(known->second.nodes.back()).state;
  return state == State::kMoving || state == State::kProbed;
}

void DirectoryNodes::finish_move(InodeId directory, bool is_found) {
  const std::lock_guard lock(mutex_);
  const auto known = directories_.find(directory);
  if (known == directories_.end()) return;
  State& state = nodes_.at(known->second.nodes.back()).state;
  if (state == State::kAtEntry) return;
  state = state == State::kProbed && is_found ? State::kAtEntry : State::kUnknown;
}

void DirectoryNodes::record_rename(const NodeEntry& source, const NodeEntry& target,
                                   InodeId source_inode, std::optional<InodeId> target_inode) {
  const std::lock_guard lock(mutex_);
  const auto source_node = entries_.extract(source);
  const auto target_node = entries_.extract(target);
  const auto move_node = [&](NodeId id, InodeId expected_inode, const NodeEntry& entry) {
    // After another mount's change, the kernel may have renamed this node or a later file.
    Node& node = nodes_.at(id);
    if (node.inode != expected_inode) node.state = State::kUnknown;
    if (node.state != State::kUnknown) set_entry(id, entry);
  };
  if (source_node) move_node(source_node.mapped(), source_inode, target);
  if (target_node && target_inode) move_node(target_node.mapped(), *target_inode, source);
}

InodeId DirectoryNodes::get_inode(NodeId node) {
  if (!is_further_node(node)) return node;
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
