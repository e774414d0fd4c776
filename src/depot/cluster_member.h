#pragma once

#include <thread>

#include "client/meta/meta_client.h"
#include "depot/data_service.h"
#include "depot/identity.h"

namespace exnode::depot {

/// Keeps a depot in its cluster, on its own thread: registers it, sends heartbeats, passes the
/// capability keys to the service and runs lease renewal. Destruction stops it.
class ClusterMember {
 public:
  ClusterMember(DepotConfig config, rpc::Credentials credentials, DiskIdentity identity,
                DiskStore& store, DataService& service);

 private:
  void run(const std::stop_token& stop_token);
  Status connect();
  Status register_depot(const std::stop_token& stop_token);
  Status send_heartbeat(const std::stop_token& stop_token);
  void publish_membership();
  /// Logs a failure if it differs from the previous one.
  void report_status(const Status& status);

  DepotConfig config_;
  rpc::Credentials credentials_;
  DiskIdentity identity_;
  DiskStore& store_;
  DataService& service_;
  rpc::Runtime runtime_{1, "meta-io"};
  std::unique_ptr<client::MetaClient> meta_;
  std::shared_ptr<const ClusterView> published_cluster_;
  std::string last_error_;
  std::jthread thread_;
};

}  // namespace exnode::depot
