#pragma once

#include <memory>
#include <string>

#include "client/meta/meta_client.h"
#include "proto/cluster.pb.h"
#include "rpc/credentials.h"
#include "rpc/runtime.h"

namespace exnode::client {

/// Creates a client of the cluster at `config.meta_addresses`, and waits up to `timeout` for the
/// first cluster map. `runtime` must run until the client is destroyed. Destruction, which must not
/// happen on an I/O thread, fails pending calls with kCancelled and closes the client's sessions.
Result<std::unique_ptr<MetaClient>> connect_meta_client(const DaemonConfig& config,
                                                        rpc::Runtime& runtime,
                                                        const rpc::Credentials& credentials,
                                                        Duration timeout = 30s);

/// Asks the metadata node at `address` for the state of its replicas. Blocks.
Result<pb::NodeStatus> fetch_node_status(rpc::Runtime& runtime, const rpc::Credentials& credentials,
                                         const std::string& address, Duration timeout);

}  // namespace exnode::client
