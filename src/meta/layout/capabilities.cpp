#include "meta/layout/capabilities.h"

#include <optional>

namespace exnode::meta {
namespace {

/// A reader refetches an expired capability; a writer moves on to a new segment.
constexpr std::chrono::nanoseconds kReadLifetime = 1h;
constexpr std::chrono::nanoseconds kWriteLifetime = 24h;

/// Caches the key schedule of the signing key for each thread.
const CapabilityKeyring& get_keyring(const pb::ClusterMap& map) {
  thread_local std::optional<CapabilityKeyring> keyring;
  thread_local std::string secret;
  thread_local uint64_t cluster_id = 0;
  CHECK(!map.capability_keys().empty());
  if (!keyring || cluster_id != map.cluster_id() || secret != map.capability_keys(0).secret()) {
    keyring.emplace(map);
    cluster_id = map.cluster_id();
    secret = map.capability_keys(0).secret();
  }
  return *keyring;
}

}  // namespace

void attach_capability(pb::Fragment& fragment, CapabilityRight right, const ClusterView& cluster,
                       int64_t time_ns) {
  const auto lifetime = right == CapabilityRight::kRead ? kReadLifetime : kWriteLifetime;
  fragment.set_capability(
      get_keyring(cluster.get_map())
          .issue_capability(fragment.allocation(), right, time_ns + lifetime.count()));
}

void attach_capabilities(pb::Segment& segment, CapabilityRight right, const ClusterView& cluster,
                         int64_t time_ns) {
  for (pb::Fragment& fragment : *segment.mutable_fragments()) {
    attach_capability(fragment, right, cluster, time_ns);
  }
}

}  // namespace exnode::meta
