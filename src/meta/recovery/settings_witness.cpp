#include "meta/recovery/settings_witness.h"

#include <spdlog/spdlog.h>

#include "client/restrictions.h"
#include "meta/cluster/map_settings.h"
#include "meta/recovery/saved_nodes.h"
#include "meta/server/map_file.h"
#include "protocol/operations/rule_history.h"
#include "protocol/operations/security.h"

namespace exnode::meta {
namespace {

constexpr Duration kRootShardTimeout = 1s;

}  // namespace

SettingsWitness::SettingsWitness(const std::filesystem::path& directory, NodeId node_id)
    : path_(directory / fmt::format("map_settings.{}", node_id)), node_id_(node_id) {
  const auto stored = load_map_file(path_, node_id_);
  if (stored) {
    settings_ = stored->value_or(pb::ClusterMap());
  } else {
    spdlog::error("ignoring the saved policies and revocations: {}", stored.error());
  }
}

Status SettingsWitness::follow_map(const pb::ClusterMap& map, client::MetaClient& client) {
  if (std::exchange(saved_nodes_version_, map.version()) != map.version())
    TRY(save_nodes(path_.parent_path(), node_id_, map));
  // First, as the rules may name a lost policy.
  TRY(follow_settings(map, client));
  return follow_rules(map, client);
}

Status SettingsWitness::follow_rules(const pb::ClusterMap& map, client::MetaClient& client) {
  if (map.format_version() < op::kRestoreRules.format_version ||
      followed_rule_version_ == map.rule_set().version() || refusing_version_ == map.version()) {
    return {};
  }
  const auto path = path_.parent_path() / fmt::format("rules.{}", node_id_);
  pb::RuleHistory saved;
  if (const auto status = load_node_file(path, node_id_, saved); !status) {
    spdlog::error("ignoring the saved rules: {}", status.error());
    saved.Clear();
  }
  if (saved.has_document() || map.rule_set().version() != 0) {
    const pb::RuleHistory current =
        TRY(client.call(op::kRestoreRules, kRootShard, saved, {.timeout = kRootShardTimeout}));
    const uint64_t revision = *current.revisions().rbegin();
    if (saved.cluster_id() == current.cluster_id() && op::descends_from_revision(saved, revision)) {
      spdlog::warn("shard 0 has lost the rules in {}, and lacks a policy of them", path.native());
      refusing_version_ = map.version();
      return {};
    }
    TRY(save_node_file(path, node_id_, op::kRestoreRules.format_version, current));
  }
  followed_rule_version_ = map.rule_set().version();
  return {};
}

Status SettingsWitness::follow_settings(const pb::ClusterMap& map, client::MetaClient& client) {
  if (map.version() <= followed_version_ ||
      map.format_version() < op::kRestoreSettings.format_version) {
    return {};
  }
  pb::ClusterMap current = extract_settings(map);
  if (pb::ClusterMap merged = map;
      settings_.cluster_id() == map.cluster_id() && merge_settings(settings_, merged)) {
    const pb::RollbackState state = TRY(
        client.call(op::kRestoreSettings, kRootShard, settings_, {.timeout = kRootShardTimeout}));
    if (state.is_rolled_back()) {
      spdlog::warn("shard 0 had lost policies, revocations or drains; restored those in {}",
                   path_.native());
    }
    current = extract_settings(TRY(client.refresh_cluster(kRootShardTimeout))->get_map());
  }
  followed_version_ = map.version();
  if (current.SerializeAsString() == settings_.SerializeAsString()) return {};
  {
    const std::lock_guard lock(mutex_);
    settings_ = std::move(current);
  }
  // Every state of shard 0 descends from the empty position, so none would restore these settings.
  if (settings_.settings_position().index() == 0) return {};
  return save_map_file(path_, node_id_, settings_);
}

bool SettingsWitness::is_revoked(const pb::ClusterMap& map, const rpc::Identity& peer) const {
  if (client::is_revoked(map, peer)) return true;
  const std::lock_guard lock(mutex_);
  return settings_.cluster_id() == map.cluster_id() && client::is_revoked(settings_, peer);
}

}  // namespace exnode::meta
