#include "archiver/fragment_check.h"

#include <bit>
#include <mutex>

#include "common/task_pool.h"
#include "exnode/cached_copies.h"
#include "exnode/segment_geometry.h"
#include "meta/layout/allocation_table.h"
#include "meta/layout/segment_table.h"
#include "protocol/depot_protocol.h"

namespace exnode::archiver {
namespace {

constexpr size_t kConcurrentDepotCount = 32;
/// The depot checks the file of each listed allocation.
constexpr uint32_t kListingPageSize = 1024;
constexpr Duration kListingTimeout = 60s;

/// Returns the allocations of `depot` that hold a fragment and that `lengths` lacks in any part.
std::vector<std::pair<SegmentId, AllocationId>> list_lacking_fragments(
    const meta::Reader& store, DepotId depot, const IntactLengths& lengths) {
  std::vector<std::pair<SegmentId, AllocationId>> fragments;
  meta::scan_allocations(
      store, depot, 0, [&](AllocationId allocation, const pb::AllocationRecord& record) {
        if (meta::is_held(record) || record.is_replacement()) return true;
        const uint64_t expected_length =
            record.length() != 0
                ? record.length()
                : get_fragment_length(meta::find_segment(store, record.segment())->segment(),
                                      allocation % kMaxFragmentCount);
        const auto stored = lengths.find(allocation);
        if ((stored == lengths.end() ? 0 : stored->second) < expected_length)
          fragments.emplace_back(record.segment(), allocation);
        return true;
      });
  return fragments;
}

}  // namespace

Result<AllocationLister> create_remote_lister(const MetaConfig& config, uint64_t cluster_id) {
  return [credentials = TRY(rpc::Credentials::load(config.credentials_dir)), cluster_id,
          runtime = std::make_shared<rpc::Runtime>(1)](const pb::DepotInfo& depot,
                                                       ShardId shard) -> Result<IntactLengths> {
    rpc::Channel channel(*runtime, credentials, depot.address(),
                         client::make_depot_channel_options(true));
    pb::ListAllocationsRequest request;
    request.set_cluster_id(cluster_id);
    request.set_depot(depot.id());
    request.set_shard(shard);
    request.set_start_allocation(make_id(shard, 0));
    request.set_limit(kListingPageSize);
    for (IntactLengths lengths;;) {
      const auto page = TRY(channel.call(client::kDepotListAllocations, request, kListingTimeout));
      for (const pb::AllocationState& state : page.allocations()) {
        if (!state.is_damaged()) lengths[state.allocation()] = state.length();
        request.set_start_allocation(state.allocation() + 1);
      }
      if (!page.has_more()) return lengths;
    }
  };
}

FragmentReport check_fragments(const meta::Reader& store, ShardId shard, const pb::ClusterMap& map,
                               const AllocationLister& list_allocations) {
  FragmentReport report;
  absl::flat_hash_map<SegmentId, uint64_t> lacking_masks;
  std::mutex mutex;
  const auto check_depot = [&](const pb::DepotInfo& depot) {
    const bool is_replaced = depot.state() == pb::DEPOT_STATE_REPLACED;
    const auto lengths = is_replaced ? IntactLengths() : list_allocations(depot, shard);
    const IntactLengths no_lengths;
    const auto fragments =
        list_lacking_fragments(store, depot.id(), lengths ? *lengths : no_lengths);
    const std::lock_guard lock(mutex);
    for (const auto& [segment, allocation] : fragments)
      lacking_masks[segment] |= uint64_t{1} << allocation % kMaxFragmentCount;
    report.has_answer |= lengths && !is_replaced;
    if (!lengths && !fragments.empty()) report.silent_depots.insert(depot.name());
  };
  TaskPool pool(kConcurrentDepotCount, "check");
  for (const pb::DepotInfo& depot : map.depots()) pool.post([&] { check_depot(depot); });
  pool.stop();
  for (const auto& [segment, mask] : lacking_masks) {
    const pb::SegmentRecord record = *meta::find_segment(store, segment);
    if (record.live_bytes() != 0 && !holds_copies(record.segment()) &&
        std::cmp_greater(std::popcount(mask | record.damaged_fragments()),
                         record.segment().parity_count()))
      ++report.unreadable_segment_count;
  }
  return report;
}

}  // namespace exnode::archiver
