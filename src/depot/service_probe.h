#pragma once

#include "depot/data_service.h"
#include "depot/health_state.h"
#include "rpc/channel.h"

namespace exnode::depot {

/// Tests that a depot's threads make progress and that its advertised address reaches it. Not
/// thread-safe.
class ServiceProbe {
 public:
  ServiceProbe(DataService& service, rpc::Runtime& runtime, rpc::Credentials credentials,
               std::string address)
      : service_(service),
        runtime_(runtime),
        credentials_(std::move(credentials)),
        address_(std::move(address)) {}

  /// Records the results so far, and starts the probes that are due. Does not block.
  /// `listed_health` is the depot's health in the cluster map.
  void record_faults(DepotId depot, const pb::DepotHealth& listed_health, HealthState& state,
                     TimePoint now);

 private:
  void check_threads(HealthState& state, TimePoint now);
  void check_clients(const pb::DepotHealth& listed_health, HealthState& state, TimePoint now);
  void start_ping(DepotId depot, TimePoint now);
  void finish_ping(const Result<pb::PingDepotReply>& reply, TimePoint now);

  DataService& service_;
  rpc::Runtime& runtime_;
  const rpc::Credentials credentials_;
  const std::string address_;

  /// Each I/O thread that has not run its probe yet holds a copy.
  std::shared_ptr<void> thread_token_ = std::make_shared<char>();
  TimePoint thread_probe_time_;

  std::optional<rpc::Channel> channel_;
  TimePoint reconnection_time_;
  std::future<Result<pb::PingDepotReply>> ping_;
  TimePoint next_ping_time_;
  bool has_ping_succeeded_ = false;
  std::optional<TimePoint> ping_failure_time_;  ///< Of the first of consecutive failures.
  uint64_t request_count_ = 0;
  TimePoint request_time_;  ///< When request_count_ last changed.
  Fault address_fault_;
  /// Since when no request has arrived, although all clients have been asked to send one.
  std::optional<TimePoint> doubt_time_;
};

}  // namespace exnode::depot
