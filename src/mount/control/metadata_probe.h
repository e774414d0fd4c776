#pragma once

#include "client/meta/meta_client.h"
#include "proto/metadata_health.pb.h"
#include "rpc/credentials.h"
#include "rpc/runtime.h"

namespace exnode::mount {

/// Asks all shards at once for their state. Blocks for at most about 2.5 s.
pb::MetadataHealth probe_metadata(client::MetaClient& meta, rpc::Runtime& runtime,
                                  const rpc::Credentials& credentials);

}  // namespace exnode::mount
