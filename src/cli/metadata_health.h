#pragma once

#include <string>
#include <vector>

#include "common/ids.h"
#include "proto/metadata_health.pb.h"

namespace exnode::cli {

struct Diagnosis {
  std::string summary;
  std::string action;
};

/// Requires an unavailable shard in `health`.
Diagnosis diagnose_unavailable_shards(const pb::MetadataHealth& health);
/// Requires an unconfirmed shard in `health`.
Diagnosis diagnose_unconfirmed_shards(const pb::MetadataHealth& health);
/// Requires a rolled-back shard in `health`.
Diagnosis diagnose_rolled_back_shards(const pb::MetadataHealth& health);

/// Returns the shards below `shard_count` that `metadata` does not list as unavailable.
std::vector<ShardId> list_available_shards(uint32_t shard_count,
                                           const pb::MetadataHealth& metadata);

}  // namespace exnode::cli
