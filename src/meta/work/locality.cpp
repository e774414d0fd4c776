#include "meta/work/locality.h"

namespace exnode::meta {

std::vector<std::string> find_source_hosts(const pb::CopyOrder& order, const ClusterView& cluster) {
  uint64_t total_bytes = 0;
  absl::flat_hash_map<SegmentId, uint64_t> segment_bytes;
  for (const pb::CopyRange& range : order.ranges()) {
    segment_bytes[range.source().segment()] += range.source().length();
    total_bytes += range.source().length();
  }
  absl::flat_hash_map<std::string_view, uint64_t> host_bytes;
  for (const pb::Segment& segment : order.segments()) {
    if (segment.data_count() != 1) continue;
    for (const pb::Fragment& fragment : segment.fragments()) {
      const pb::DepotInfo* depot = cluster.find_depot(fragment.depot());
      if (depot != nullptr) host_bytes[depot->host()] += segment_bytes[segment.id()];
    }
  }
  uint64_t max_bytes = 0;
  for (const auto& [host, byte_count] : host_bytes) max_bytes = std::max(max_bytes, byte_count);
  // A mount interleaves a file over three segments, so a majority would be rare.
  const uint64_t min_bytes = std::max(total_bytes / 4, max_bytes / 4 * 3);
  std::vector<std::string> hosts;
  for (const auto& [host, byte_count] : host_bytes) {
    if (byte_count >= min_bytes) hosts.emplace_back(host);
  }
  return hosts;
}

}  // namespace exnode::meta
