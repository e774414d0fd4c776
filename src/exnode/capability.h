#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "common/error.h"
#include "common/ids.h"
#include "proto/cluster_map.pb.h"

namespace exnode {

/// kWrite includes kRead, because a writer reads back what it has written.
enum class CapabilityRight : uint8_t { kRead = 1, kWrite = 2 };

/// Returns a key with a random secret.
pb::CapabilityKey generate_capability_key(uint32_t key_id);

/// Issues and checks capabilities: expiring MACs over (cluster, allocation, right). Immutable and
/// thread-safe. Construction derives the key schedules, so keep one per cluster map version.
class CapabilityKeyring {
 public:
  /// Uses `cluster_id` and `capability_keys` of `map`.
  explicit CapabilityKeyring(const pb::ClusterMap& map);

  /// Signs with the first key, which must exist. `expiry_ns` is wall-clock time.
  std::string issue_capability(AllocationId allocation, CapabilityRight right,
                               int64_t expiry_ns) const;

  /// Fails with kPermissionDenied if `capability` was not issued for `allocation` and `right`, and
  /// with kCapabilityExpired if it expired before `now_ns` or its key is not in the map.
  Status check_capability(std::string_view capability, AllocationId allocation,
                          CapabilityRight right, int64_t now_ns) const;

 private:
  struct Key;

  uint64_t cluster_id_;
  std::vector<std::shared_ptr<const Key>> keys_;
};

}  // namespace exnode
