#include "meta/server/address_changes.h"

#include <iomanip>
#include <sstream>

#include "common/data_directory.h"
#include "common/file.h"
#include "meta/server/map_file.h"
#include "rpc/address.h"

namespace exnode::meta {

AddressChanges::AddressChanges(const MetaConfig& config)
    : path_(config.data_dir / "address_changes") {}

Status AddressChanges::load_file() {
  Result<std::string> contents = read_file(path_);
  if (!contents && contents.error().code == ErrorCode::kNotFound) return {};
  std::istringstream lines(TRY(std::move(contents)));
  const std::lock_guard lock(mutex_);
  for (std::string line; std::getline(lines, line);) {
    Change change;
    std::istringstream fields(line);
    if (!(fields >> change.node_id >> std::quoted(change.old_address) >>
          std::quoted(change.new_address))) {
      return make_error(ErrorCode::kCorrupt,
                        "{} is corrupt; delete it and repeat `exnode meta move`", path_.native());
    }
    changes_.push_back(std::move(change));
  }
  return {};
}

std::vector<AddressChanges::Change> AddressChanges::list_changes() const {
  const std::lock_guard lock(mutex_);
  return changes_;
}

Status AddressChanges::save_changes(std::vector<Change> changes) {
  std::ostringstream lines;
  for (const Change& change : changes) {
    lines << change.node_id << ' ' << std::quoted(change.old_address) << ' '
          << std::quoted(change.new_address) << '\n';
  }
  TRY(replace_file(path_, lines.str()));
  const std::lock_guard lock(mutex_);
  changes_ = std::move(changes);
  return {};
}

Status AddressChanges::add_change(const pb::MetaNodeInfo& node, const std::string& address) {
  std::vector<Change> changes = list_changes();
  std::erase_if(changes, [&](const Change& change) { return change.node_id == node.id(); });
  if (address != node.address()) changes.push_back({node.id(), node.address(), address});
  return save_changes(std::move(changes));
}

Status AddressChanges::remove_obsolete_changes(const pb::ClusterMap& map) {
  std::vector<Change> changes = list_changes();
  const size_t removed_count = std::erase_if(changes, [&](const Change& change) {
    return std::ranges::none_of(map.meta_nodes(),
                                [&](const auto& node) { return change.matches_node(node); });
  });
  return removed_count == 0 ? Status() : save_changes(std::move(changes));
}

std::string AddressChanges::get_address(const pb::MetaNodeInfo& node) const {
  for (const Change& change : list_changes()) {
    if (change.matches_node(node)) return change.new_address;
  }
  return node.address();
}

Status record_address_change(const MetaConfig& config, const std::string& node_name,
                             const std::string& address) {
  TRY(rpc::parse_address(address));
  const auto map = TRY(load_map_file(config.data_dir / kMapFileName, config.node_id));
  if (!map) {
    return make_error(ErrorCode::kNotFound, "data_dir {} holds no cluster map",
                      config.data_dir.native());
  }
  const FileDescriptor directory_lock = TRY(lock_data_directory(config.data_dir));
  const auto node = std::ranges::find(map->meta_nodes(), node_name, &pb::MetaNodeInfo::name);
  if (node == map->meta_nodes().end())
    return make_error(ErrorCode::kNotFound, "no metadata node is named '{}'", node_name);
  AddressChanges changes(config);
  TRY(changes.load_file());
  for (const pb::MetaNodeInfo& other : map->meta_nodes()) {
    if (other.id() != node->id() && changes.get_address(other) == address) {
      return make_error(ErrorCode::kConflict, "address {} belongs to node '{}'", address,
                        other.name());
    }
  }
  // The map takes one move at a time, and each only once the address's previous node has moved.
  const auto find_previous_node = [&](const std::string& target) {
    return std::ranges::find(map->meta_nodes(), target, &pb::MetaNodeInfo::address);
  };
  auto previous = find_previous_node(address);
  for (int count = 0; count < map->meta_nodes_size() && previous != map->meta_nodes().end();
       ++count) {
    if (previous == node && address != node->address()) {
      return make_error(ErrorCode::kConflict,
                        "moving node '{}' to {} would exchange addresses; move it to an unused "
                        "address and start the nodes first",
                        node_name, address);
    }
    previous = find_previous_node(changes.get_address(*previous));
  }
  return changes.add_change(*node, address);
}

}  // namespace exnode::meta
