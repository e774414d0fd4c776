#include "migrator/repair.h"

#include "client/data/fragment_rebuilder.h"
#include "common/metrics.h"
#include "exnode/segment_geometry.h"
#include "protocol/operations/layout.h"

namespace exnode::migrator {
namespace {

constexpr Duration kReadRetryTimeout = 5s;

Result<pb::ReserveFragmentReply> reserve_fragment(const Services& services,
                                                  const ClaimContext& claim,
                                                  const pb::RepairOrder& order,
                                                  AllocationId allocation) {
  pb::ReserveFragmentRequest request;
  request.set_segment(order.segment());
  request.set_allocation(allocation);
  request.set_priority(claim.priority);
  *request.mutable_excluded_depots() = order.excluded_depots();
  for (const DepotId depot : services.depots.get_excluded_depots()) {
    request.add_excluded_depots(depot);
  }
  auto reply =
      services.meta.call(op::kReserveFragment, claim.shard, request, claim.get_call_options());
  if (reply || reply.error().code != ErrorCode::kPolicyUnsatisfiable ||
      !order.excluded_depots().empty() || request.excluded_depots().empty())
    return reply;
  // A depot that is slow or was full may be the only target. After this error, the shard would
  // rewrite the whole segment.
  request.clear_excluded_depots();
  return services.meta.call(op::kReserveFragment, claim.shard, request, claim.get_call_options());
}

Status replace_fragment(const Services& services, const ClaimContext& claim,
                        const pb::RepairOrder& order, AllocationId allocation) {
  const Result<pb::ReserveFragmentReply> reply =
      reserve_fragment(services, claim, order, allocation);
  if (!reply) {
    const ErrorCode code = reply.error().code;
    if (code == ErrorCode::kNotFound || code == ErrorCode::kConflict) return {};
    // Rebalancing is optional, and since its planning the targets may have become unusable.
    if (code == ErrorCode::kPolicyUnsatisfiable && !order.excluded_depots().empty()) return {};
    return std::unexpected(reply.error());
  }
  const auto reservation = services.reservations.adopt(reply->reservation());
  TRY(client::rebuild_fragment(services.depots, std::make_shared<pb::Segment>(reply->segment()),
                               reply->fragment_index(), reply->replacement(),
                               {claim.priority, kReadRetryTimeout, claim.stop_token}));
  pb::ReplaceFragmentRequest request;
  request.set_segment(order.segment());
  request.set_allocation(reply->replacement().allocation());
  // rebuild_fragment has verified that the written bytes have this checksum.
  request.set_checksum(reply->segment().fragments(reply->fragment_index()).checksum());
  TRY(services.meta.call(op::kReplaceFragment, claim.shard, request, claim.get_call_options()));
  static prometheus::Counter& rebuilt_bytes =
      get_counter("exnode_migrator_rebuilt_bytes_total",
                  "Fragment bytes replaced by repair, drain or rebalancing.");
  rebuilt_bytes.Increment(
      static_cast<double>(get_fragment_length(reply->segment(), reply->fragment_index())));
  return {};
}

}  // namespace

Status execute_repair(const Services& services, const ClaimContext& claim,
                      const pb::RepairOrder& order) {
  Status first_status;
  for (const AllocationId allocation : order.allocations()) {
    Status status = replace_fragment(services, claim, order, allocation);
    if (first_status) first_status = std::move(status);
  }
  return first_status;
}

}  // namespace exnode::migrator
