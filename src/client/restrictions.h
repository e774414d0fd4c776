#pragma once

#include <algorithm>

#include "proto/cluster_map.pb.h"
#include "rpc/credentials.h"

namespace exnode::client {

/// The user and group ID that root has on a mount with root squash.
inline constexpr uint32_t kNobodyId = 65534;

/// Returns an empty restriction for a client that has none.
inline const pb::ClientRestriction& get_restriction(const pb::ClusterMap& map,
                                                    const std::string& name) {
  const auto& restrictions = map.client_restrictions();
  const auto entry = std::ranges::lower_bound(restrictions, name, {}, &pb::ClientRestriction::name);
  const bool exists = entry != restrictions.end() && entry->name() == name;
  return exists ? *entry : pb::ClientRestriction::default_instance();
}

inline bool is_revoked(const pb::ClusterMap& map, const rpc::Identity& peer) {
  const bool is_client = peer.role != rpc::Role::kMeta && peer.role != rpc::Role::kDepot;
  return std::ranges::binary_search(map.revoked_serials(), peer.serial) ||
         (is_client && get_restriction(map, peer.name).is_revoked());
}

}  // namespace exnode::client
