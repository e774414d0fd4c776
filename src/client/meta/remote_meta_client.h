#pragma once

#include <memory>
#include <string>

#include "client/meta/meta_client.h"
#include "proto/cluster.pb.h"
#include "rpc/credentials.h"
#include "rpc/runtime.h"

namespace exnode::client {

class MapCache;
class SeenPositions;

/// Bounds a starting daemon's wait for silent nodes, and so its delay in noticing SIGTERM.
inline constexpr Duration kStartAttemptTimeout = 5s;

/// Creates a client of the cluster at `config.meta_addresses`, and waits up to `timeout` for the
/// first cluster map, or longer while a node answers; fails with kTimeout, or kPermissionDenied if
/// it was refused. `runtime` must run until the client is destroyed. Destruction, which must not
/// happen on an I/O thread, fails pending calls with kCancelled and closes the client's sessions.
/// The client reports `stored_positions` to each node that it connects to.
Result<std::unique_ptr<MetaClient>> connect_meta_client(
    const DaemonConfig& config, rpc::Runtime& runtime, const rpc::Credentials& credentials,
    Duration timeout = 30s, std::shared_ptr<const SeenPositions> stored_positions = nullptr);

/// Like connect_meta_client, but shares `maps` and does not wait, so get_cluster() may return null.
std::unique_ptr<MetaClient> create_meta_client(const std::vector<std::string>& seed_addresses,
                                               rpc::Runtime& runtime,
                                               const rpc::Credentials& credentials,
                                               std::shared_ptr<MapCache> maps);

/// Asks the metadata node at `address` for the state of its replicas. Blocks.
Result<pb::NodeStatus> fetch_node_status(rpc::Runtime& runtime, const rpc::Credentials& credentials,
                                         const std::string& address, Duration timeout);

}  // namespace exnode::client
