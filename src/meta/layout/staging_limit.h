#pragma once

#include <absl/container/flat_hash_map.h>

#include "meta/leader_service.h"

namespace exnode::meta {

/// Keeps a shard from staging more bytes on a policy's staging tier than it has space to code on
/// the policy's own tier. The excess would occupy the staging tier until that space is freed.
class StagingLimit {
 public:
  explicit StagingLimit(LeaderContext& context) : context_(context) {}

  /// Fails with kBusy, for a bounded time, while too many staged bytes of `policy` await coding.
  Status check_backlog(const pb::Policy& policy);

 private:
  LeaderContext& context_;
  /// By policy: the end of the wait for the bytes of the last admitted segments.
  absl::flat_hash_map<PolicyId, TimePoint> coding_deadlines_;
};

}  // namespace exnode::meta
