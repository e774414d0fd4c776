#include "meta/work/queues/locality.h"

#include "exnode/policy.h"

namespace exnode::meta {

constexpr size_t kMinWorkersPerMigrator = 4;
/// The concurrent streams of appends that keep a depot busy although placement is random.
constexpr size_t kStreamsPerDepot = 4;
/// A source host may lack one part in this many of the bytes that the best one holds.
constexpr uint64_t kToleranceDivisor = 32;

std::vector<std::string> find_source_hosts(const pb::CopyOrder& order, const ClusterView& cluster) {
  uint64_t total_bytes = 0;
  absl::flat_hash_map<SegmentId, uint64_t> segment_bytes;
  for (const pb::CopyRange& range : order.ranges()) {
    segment_bytes[range.source().segment()] += range.source().length();
  }
  absl::flat_hash_map<std::string_view, uint64_t> host_bytes;
  for (const pb::Segment& segment : order.segments()) {
    const uint64_t fragment_bytes = segment_bytes[segment.id()] / segment.data_count();
    total_bytes += fragment_bytes;
    const int readable_count = segment.data_count() == 1 ? segment.fragments_size()
                                                         : static_cast<int>(segment.data_count());
    for (int index = 0; index < readable_count; ++index) {
      const pb::DepotInfo* depot = cluster.find_depot(segment.fragments(index).depot());
      if (depot != nullptr) host_bytes[depot->host()] += fragment_bytes;
    }
  }
  uint64_t max_bytes = 0;
  for (const auto& [host, byte_count] : host_bytes) max_bytes = std::max(max_bytes, byte_count);
  // A mount interleaves a file over three segments, so a majority would be rare.
  const uint64_t min_bytes = std::max(total_bytes / 4, max_bytes - max_bytes / kToleranceDivisor);
  std::vector<std::string> hosts;
  for (const auto& [host, byte_count] : host_bytes) {
    if (byte_count >= min_bytes) hosts.emplace_back(host);
  }
  return hosts;
}

HostList list_mirror_hosts(const pb::Segment& segment, const ClusterView& cluster) {
  HostList hosts;
  if (segment.data_count() != 1) return hosts;
  for (const pb::Fragment& fragment : segment.fragments()) {
    const pb::DepotInfo* depot = cluster.find_depot(fragment.depot());
    if (depot != nullptr && std::ranges::count(hosts, depot->host()) == 0) {
      hosts.emplace_back(depot->host());
    }
  }
  return hosts;
}

absl::flat_hash_set<std::string> list_source_tier_hosts(const pb::CopyOrder& order,
                                                        const ClusterView& cluster) {
  absl::flat_hash_set<std::string> hosts;
  const pb::DepotInfo* source = cluster.find_depot(order.segments(0).fragments(0).depot());
  if (source == nullptr) return hosts;
  for (const pb::DepotInfo& depot : cluster.get_map().depots()) {
    if (depot.tier() == source->tier()) hosts.insert(depot.host());
  }
  return hosts;
}

bool can_saturate_destination(const pb::CopyOrder& order, const ClusterView& cluster,
                              size_t migrator_count) {
  const pb::Policy* policy = cluster.find_policy(order.policy());
  if (policy == nullptr) return false;
  const size_t destination_count =
      std::ranges::count(cluster.get_map().depots(), policy->tier(), &pb::DepotInfo::tier);
  return migrator_count * kMinWorkersPerMigrator * get_fragment_count(*policy) >=
         kStreamsPerDepot * destination_count;
}

}  // namespace exnode::meta
