#pragma once

#include "client/meta/map_cache.h"
#include "client/meta/remote_meta_client.h"
#include "unit/meta_simulation/world.h"

namespace exnode::simulation {

/// One run of a depot or of the mount, with the real metadata client.
struct ClientProcess {
  ClientProcess(World& world, NodeId host, rpc::Role role, const pb::ClusterMap& map)
      : process(world.start_process(host, role)) {
    const auto maps = std::make_shared<client::MapCache>();
    maps->offer_map(map);
    meta = client::create_meta_client({}, runtime, process.credentials, maps);
  }

  Process& process;
  rpc::Runtime runtime;
  rpc::Server server{runtime, process.credentials};
  std::unique_ptr<client::MetaClient> meta;
  rpc::Timer timer;
  int open_call_count = 0;
};

}  // namespace exnode::simulation
