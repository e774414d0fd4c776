#pragma once

#include <string>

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

}  // namespace exnode::cli
