#pragma once

#include <absl/container/flat_hash_map.h>

#include "meta/leader_service.h"

namespace exnode::meta {

/// Keeps a shard from staging more bytes on a policy's staging tier than it has space to code on
/// the policy's own tier. The excess would occupy the staging tier until that space is freed.
class StagingLimit {
 public:
  explicit StagingLimit(LeaderContext& context) : context_(context) {}

  /// Returns whether `segment_count` staged segments may use the staging tier. Fails with kBusy
  /// while the bytes there are being coded, whose space a segment on the policy's tier would take.
  Result<bool> admit_segments(const pb::Policy& policy, uint32_t segment_count);

 private:
  LeaderContext& context_;
  /// By policy: the end of the wait for the bytes of the last admitted segments.
  absl::flat_hash_map<PolicyId, TimePoint> coding_deadlines_;
};

}  // namespace exnode::meta
