#pragma once

#include <functional>
#include <string>
#include <vector>

#include "exnode/cluster_view.h"
#include "proto/work_claims.pb.h"

namespace exnode::meta {

/// Returns the hosts whose depots hold the most of the bytes that `order` reads, and at least a
/// quarter of what one host can hold: all of a mirror, or one data fragment of a coded segment.
std::vector<std::string> find_source_hosts(const pb::CopyOrder& order, const ClusterView& cluster);

/// Returns true if the migrators on the hosts of the order's source tier have enough workers to
/// keep all depots of its destination tier busy.
bool can_sources_saturate(const pb::CopyOrder& order, const ClusterView& cluster,
                          const std::function<bool(const std::string& host)>& has_migrator);

/// The hosts that hold a copy of every mirror that an order has accepted.
class CommonHosts {
 public:
  explicit CommonHosts(const ClusterView& cluster) : cluster_(cluster) {}

  /// Accepts `segment` unless that would leave a single host of several. Always accepts a code.
  bool try_add_source(const pb::Segment& segment);

 private:
  const ClusterView& cluster_;
  std::vector<std::string_view> hosts_;  ///< Empty before the first mirror.
};

}  // namespace exnode::meta
