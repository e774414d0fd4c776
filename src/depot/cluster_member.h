#pragma once

#include <atomic>
#include <thread>

#include "client/meta/meta_client.h"
#include "depot/data_service.h"
#include "depot/disk_probe.h"
#include "depot/identity.h"
#include "depot/renewal.h"
#include "depot/service_probe.h"
#include "proto/cluster.pb.h"

namespace exnode::depot {

/// Keeps a depot in its cluster, on its own thread: registers it, sends heartbeats with its health,
/// passes the capability keys to the service and runs lease renewal. Destruction stops it.
class ClusterMember {
 public:
  ClusterMember(DepotConfig config, rpc::Credentials credentials, DiskIdentity identity,
                DiskStore& store, DataService& service);
  ~ClusterMember();

  void wait_for_registration(Duration timeout) const;

 private:
  void run(const std::stop_token& stop_token);
  Status load_seen_positions();
  Status connect();
  /// Fails with kConflict while another process, on a copy of this disk, has a better claim.
  Status check_sole_instance();
  Status register_depot(const std::stop_token& stop_token);
  /// Lets `exnode status` show why the depot of this name and address stays down.
  void report_refusal(const Error& cause, const std::stop_token& stop_token);
  void check_renewal(TimePoint now);
  pb::DepotHealth assess_health();
  Status send_heartbeat(const std::stop_token& stop_token);
  /// Raises the directory's format version once the cluster cannot return to an older program.
  void raise_format_version();
  void publish_membership();
  /// Stops serving, because another process has registered as this depot.
  void withdraw_membership();
  /// Logs a failure if it differs from the previous one.
  void report_status(const Status& status);

  DepotConfig config_;
  rpc::Credentials credentials_;
  DiskIdentity identity_;
  DiskStore& store_;
  DataService& service_;
  const std::string address_;
  rpc::Runtime runtime_{1, "meta-io"};
  const std::shared_ptr<client::SeenPositions> seen_positions_ =
      std::make_shared<client::SeenPositions>();
  std::unique_ptr<client::MetaClient> meta_;
  std::shared_ptr<const ClusterView> published_cluster_;
  TimePoint connection_time_;
  std::atomic<bool> is_registered_ = false;
  bool needs_check_ = false;  ///< The registration had DepotHealth.is_unchecked.
  bool has_seen_other_instance_ = false;
  std::string last_error_;
  DiskProbe disk_probe_{config_.data_dir, store_};
  ServiceProbe service_probe_{service_, runtime_, credentials_, address_};
  HealthState health_state_;
  StoreUsage last_usage_;
  Condition logged_condition_ = pb::DepotHealth::CONDITION_OK;
  std::optional<LeaseRenewer> renewer_;
  uint64_t release_count_ = 0;
  TimePoint release_time_;  ///< When release_count_ last changed.
  std::jthread thread_;
};

}  // namespace exnode::depot
