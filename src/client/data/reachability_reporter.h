#pragma once

#include <future>
#include <map>

#include "client/meta/meta_client.h"
#include "common/stall_meter.h"
#include "rpc/channel.h"
#include "rpc/credentials.h"
#include "rpc/runtime.h"

namespace exnode::client {

class DepotPool;

/// Supplies what a depot's probe of its own address cannot observe: whether other hosts reach it.
/// A migrator contacts all depots in turn; a mount sends nothing while they all answer.
class ReachabilityReporter {
 public:
  ReachabilityReporter(DepotPool& depots, MetaClient& meta, rpc::Runtime& runtime,
                       rpc::Credentials credentials);

 private:
  /// A connection apart from the pool's, which are never closed.
  struct Probe {
    std::optional<rpc::Channel> channel;
    std::future<bool> has_reply;
  };

  void tick();
  /// Reports the depots that are up but do not answer this client, as behind a firewall, those
  /// that are slow, and the stalls of this process.
  void report_silent_depots(const ClusterView& cluster);
  /// Contacts each depot that another client cannot reach, or that cannot reach its own address.
  void contact_doubted_depots(const ClusterView& cluster);
  /// Finds unreachable depots in a cluster that is idle.
  void probe_depots(const ClusterView& cluster);
  /// Does nothing while an earlier contact is pending.
  void contact_depot(DepotId depot);

  DepotPool& depots_;
  MetaClient& meta_;
  rpc::Runtime& runtime_;
  const rpc::Credentials credentials_;
  std::map<DepotId, TimePoint> silent_since_;
  /// The callback of a pending contact owns the pointer.
  std::map<DepotId, std::weak_ptr<void>> contacts_;
  std::map<std::pair<DepotId, std::string>, Probe> probes_;  ///< By depot and address.
  uint64_t interval_number_;  ///< Starts at random, so that migrators probe different depots.
  StallMeter stalls_;
  TimePoint tick_time_ = Clock::now();
  TimePoint next_interval_time_;
  rpc::Timer timer_;
};

}  // namespace exnode::client
