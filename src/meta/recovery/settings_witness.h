#pragma once

#include <filesystem>
#include <mutex>

#include "client/meta/meta_client.h"
#include "rpc/credentials.h"

namespace exnode::meta {

/// Keeps the cluster map's settings (map_settings.h) and rules in files outside the node's
/// data_dir, and returns them to a shard 0 that has lost them.
class SettingsWitness {
 public:
  /// Loads the node's file in `directory`. An unreadable one is logged and ignored.
  SettingsWitness(const std::filesystem::path& directory, NodeId node_id);

  /// Adopts the settings of `map`. If it lacks a saved one, shard 0 first decides whether that was
  /// removed or lost. Blocks; one thread at a time.
  Status follow_map(const pb::ClusterMap& map, client::MetaClient& client);
  /// Returns whether `map` or the saved settings revoke `peer`. Thread-safe.
  bool is_revoked(const pb::ClusterMap& map, const rpc::Identity& peer) const;

 private:
  Status follow_settings(const pb::ClusterMap& map, client::MetaClient& client);
  Status follow_rules(const pb::ClusterMap& map, client::MetaClient& client);

  const std::filesystem::path path_;
  const NodeId node_id_;
  uint64_t followed_version_ = 0;
  std::optional<uint64_t> followed_rule_version_;
  uint64_t refusing_version_ = 0;     ///< Of the last map under which lost rules did not return.
  uint64_t saved_nodes_version_ = 0;  ///< Of the last map that was passed to save_nodes().
  mutable std::mutex mutex_;          ///< Guards `settings_` against follow_map().
  pb::ClusterMap settings_;
};

}  // namespace exnode::meta
