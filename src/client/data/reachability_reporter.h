#pragma once

#include <map>

#include "client/meta/meta_client.h"
#include "rpc/runtime.h"

namespace exnode::client {

class DepotPool;

/// Supplies what a depot's probe of its own address cannot observe: whether other hosts reach it.
/// Sends nothing while all depots answer.
class ReachabilityReporter {
 public:
  ReachabilityReporter(DepotPool& depots, MetaClient& meta, rpc::Runtime& runtime);

 private:
  /// Reports the depots that are up but do not answer this client, as behind a firewall.
  void report_silent_depots(const ClusterView& cluster);
  /// Sends a request to each depot that cannot reach its own address, as behind NAT.
  void contact_unreachable_depots(const ClusterView& cluster);

  DepotPool& depots_;
  MetaClient& meta_;
  std::map<DepotId, TimePoint> silent_since_;
  rpc::Timer timer_;
};

}  // namespace exnode::client
