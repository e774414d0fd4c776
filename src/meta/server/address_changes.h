#pragma once

#include <filesystem>
#include <mutex>
#include <vector>

#include "common/config.h"
#include "common/error.h"
#include "proto/cluster_map.pb.h"

namespace exnode::meta {

/// New addresses of metadata nodes that the operator has recorded in a data_dir, because shard 0
/// has no leader to change the cluster map. Each applies while the map has the node's old address.
/// One thread may change them while others call get_address().
class AddressChanges {
 public:
  explicit AddressChanges(const MetaConfig& config);

  Status load_file();
  /// Replaces any earlier change of `node`.
  Status add_change(const pb::MetaNodeInfo& node, const std::string& address);
  /// Forgets the changes whose old address `map` no longer has.
  Status remove_obsolete_changes(const pb::ClusterMap& map);
  /// Returns the new address of `node` of the cluster map, or else the one that it has.
  std::string get_address(const pb::MetaNodeInfo& node) const;

 private:
  struct Change {
    uint32_t node_id = 0;
    std::string old_address;
    std::string new_address;

    bool matches_node(const pb::MetaNodeInfo& node) const {
      return node.id() == node_id && node.address() == old_address;
    }
  };

  Status save_changes(std::vector<Change> changes);
  std::vector<Change> list_changes() const;

  const std::filesystem::path path_;
  mutable std::mutex mutex_;
  std::vector<Change> changes_;
};

/// Records in the data_dir of the stopped node of `config` that `node_name` is now at `address`.
Status record_address_change(const MetaConfig& config, const std::string& node_name,
                             const std::string& address);

}  // namespace exnode::meta
