#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/strings/match.h>

#include <string_view>

#include "common/clock.h"
#include "common/ids.h"
#include "proto/cluster_map.pb.h"

namespace exnode {

/// One immutable version of the cluster map, indexed. The find functions return null if absent.
class ClusterView {
 public:
  explicit ClusterView(pb::ClusterMap map) : map_(std::move(map)) {
    for (const auto& depot : map_.depots()) depots_[depot.id()] = &depot;
  }
  ClusterView(const ClusterView&) = delete;
  ClusterView& operator=(const ClusterView&) = delete;

  const pb::ClusterMap& get_map() const { return map_; }
  uint32_t get_shard_count() const { return map_.shards_size(); }
  Duration get_lease_period() const { return std::chrono::milliseconds(map_.lease_period_ms()); }

  const pb::DepotInfo* find_depot(DepotId id) const {
    const auto entry = depots_.find(id);
    return entry == depots_.end() ? nullptr : entry->second;
  }
  const pb::Policy* find_policy(PolicyId id) const {
    for (const auto& policy : map_.policies()) {
      if (policy.id() == id) return &policy;
    }
    return nullptr;
  }
  /// Ignores letter case, unless a policy has exactly this `name`.
  const pb::Policy* find_policy(std::string_view name) const {
    const pb::Policy* match = nullptr;
    for (const auto& policy : map_.policies()) {
      if (policy.name() == name) return &policy;
      if (match == nullptr && absl::EqualsIgnoreCase(policy.name(), {name.data(), name.size()}))
        match = &policy;
    }
    return match;
  }

 private:
  pb::ClusterMap map_;
  absl::flat_hash_map<DepotId, const pb::DepotInfo*> depots_;
};

}  // namespace exnode
