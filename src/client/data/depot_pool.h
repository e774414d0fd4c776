#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <memory>
#include <shared_mutex>
#include <vector>

#include "client/data/depot_connection.h"
#include "client/data/hedge_limiter.h"
#include "client/data/overload_detector.h"
#include "client/data/reachability_reporter.h"
#include "client/latency_reporter.h"
#include "client/meta/meta_client.h"
#include "common/random.h"
#include "exnode/placement.h"

namespace exnode::client {

/// A process's connections to depots, and what it has observed of their health. Thread-safe. It
/// must outlive the readers, writers and reservation pools that use it, and must not be destroyed
/// on an I/O thread.
class DepotPool {
 public:
  DepotPool(MetaClient& meta, rpc::Runtime& runtime, rpc::Credentials credentials,
            bool encrypt_remote_data, std::string host = {});
  ~DepotPool();

  /// Never null. Requests to a depot that is not in the cluster map fail with kUnavailable.
  std::shared_ptr<DepotConnection> get_connection(DepotId depot);

  /// Returns true if the cluster map or a recent request says that `depot` does not answer.
  bool is_unresponsive(DepotId depot);
  /// Returns true if the cluster map or this process finds `depot` much slower than its peers.
  bool is_slow(DepotId depot);
  /// Returns true if `depot` is on the host that the constructor received.
  bool is_local(DepotId depot) const;
  /// Returns the depots that recently failed or stalled, for ReserveRequest.excluded_depots.
  std::vector<DepotId> get_excluded_depots();
  /// Returns the depots whose small appends all take much longer than is typical of their tier, and
  /// those that were slow in `round_count` consecutive rounds of probes.
  std::vector<DepotId> list_slow_depots(int round_count);
  /// Sends the probes that are due, and updates is_slow(). Call it every
  /// SlowDepotDetector::kTickInterval.
  void check_slow_depots();
  /// Returns true if a segment of this layout can be placed without the excluded depots and
  /// `depot`.
  bool has_alternative(const pb::Segment& segment, DepotId depot);
  /// Returns true if a fragment of `segment` is on a depot that new bytes should avoid.
  bool should_avoid(const pb::Segment& segment);

  /// Asks the owning shard, without waiting, to repair a fragment that failed verification.
  void report_damage(const pb::Fragment& fragment);

  /// Reports a job's transfer of `size` bytes of `segment`, which has just ended.
  void record_latency(RequestKind kind, const pb::Segment& segment, size_t size,
                      Duration latency) const;

  HedgeLimiter& get_hedge_limiter() { return hedge_limiter_; }
  OverloadDetector& get_overload_detector() { return overload_detector_; }
  bool is_up(DepotId depot) const;
  /// Returns whether the cluster map lists `depot` as lost or replaced.
  bool is_lost(DepotId depot) const;
  std::shared_ptr<const ClusterView> get_cluster() const { return meta_.get_cluster(); }
  pb::LineagePosition get_seen_position(ShardId shard) { return meta_.get_seen_position(shard); }

 private:
  std::shared_ptr<const Placer> get_placer();

  MetaClient& meta_;
  rpc::Runtime& runtime_;
  rpc::Credentials credentials_;
  bool encrypt_remote_data_;
  std::string host_;
  const std::shared_ptr<AppendCongestion> congestion_ = std::make_shared<AppendCongestion>();
  const std::shared_ptr<SlowDepotDetector> detector_ =
      std::make_shared<SlowDepotDetector>(generate_random_id());
  std::vector<DepotId> slow_depots_;  ///< Only check_slow_depots() uses it.
  HedgeLimiter hedge_limiter_;
  OverloadDetector overload_detector_;
  std::shared_mutex mutex_;
  absl::flat_hash_map<DepotId, std::shared_ptr<DepotConnection>> connections_;
  std::shared_ptr<const Placer> placer_;
  absl::flat_hash_set<AllocationId> reported_allocations_;
  std::optional<ReachabilityReporter> reporter_{std::in_place, *this, meta_, runtime_,
                                                credentials_};
};

}  // namespace exnode::client
