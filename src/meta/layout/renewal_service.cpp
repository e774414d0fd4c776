#include "meta/layout/renewal_service.h"

#include <spdlog/spdlog.h>

#include "exnode/allocation_digest.h"
#include "meta/layout/allocation_table.h"
#include "meta/layout/internal_operations.h"
#include "meta/layout/lineage.h"
#include "meta/layout/segment_table.h"
#include "protocol/operations/layout.h"

namespace exnode::meta {
namespace {

constexpr size_t kMaxRecentReleases = 16384;

/// After a forced recovery, uncommitted bytes may be those of an acknowledged commit that it lost.
std::optional<std::string> find_lost_commit(const Reader& snapshot, const pb::Lineage& lineage,
                                            const pb::RenewLeasesRequest& request) {
  for (int index = 0; index < request.unconfirmed_size(); ++index) {
    const auto committed_length =
        find_recovered_length(snapshot, lineage, request.unconfirmed(index));
    if (!committed_length || (index < request.unconfirmed_lengths_size() &&
                              request.unconfirmed_lengths(index) <= *committed_length)) {
      continue;
    }
    return fmt::format(
        "holds more of allocation {:#x} than the {} bytes that a forced recovery "
        "left committed",
        request.unconfirmed(index), *committed_length);
  }
  return std::nullopt;
}

/// Describes what the depot of `request` has seen although the shard has not, if anything. The
/// depot saw it before it sent `request`, and `snapshot` holds all that was committed by then.
std::optional<std::string> find_rollback_evidence(const Reader& snapshot, ShardId shard,
                                                  const pb::Lineage& lineage,
                                                  const pb::RenewLeasesRequest& request,
                                                  const pb::RenewLeasesReply& reply) {
  std::vector positions{&request.seen_position()};
  for (const auto& position : request.writer_positions()) positions.push_back(&position);
  for (const pb::LineagePosition* position : positions) {
    if (descends_from(snapshot, reply.position(), *position)) continue;
    return fmt::format("has seen position [{}], which does not precede [{}]",
                       position->ShortDebugString(), reply.position().ShortDebugString());
  }
  // This covers what the depot stored after its last renewal.
  const AllocationId highest = request.highest_allocation();
  const auto statuses =
      check_allocations(snapshot, shard, request.depot(), {&highest, highest == 0 ? 0U : 1U});
  for (const auto* unknown : {&statuses.unknown(), &reply.statuses().unknown()}) {
    const auto allocation = std::ranges::find_if(*unknown, [&](AllocationId id) {
      return get_shard(id) == shard && is_plausible_allocation(id);
    });
    if (allocation == unknown->end()) continue;
    return fmt::format("holds allocation {:#x}, which the shard has not issued", *allocation);
  }
  return find_lost_commit(snapshot, lineage, request);
}

/// Lists the closed segments of which the depot holds more bytes than their writers have reported.
pb::CloseReservationsRequest list_unreported_lengths(const Reader& snapshot,
                                                     const pb::RenewLeasesRequest& request,
                                                     const pb::AllocationStatuses& statuses) {
  absl::flat_hash_map<AllocationId, uint64_t> stored_lengths;
  for (int index = 0;
       index < std::min(request.unconfirmed_size(), request.unconfirmed_lengths_size()); ++index) {
    stored_lengths[request.unconfirmed(index)] = request.unconfirmed_lengths(index);
  }
  pb::CloseReservationsRequest command;
  for (const pb::ExpectedAllocation& expected : statuses.confirmed()) {
    const uint64_t stored_length = stored_lengths[expected.allocation()];
    if (stored_length <= expected.length()) continue;
    const auto record = find_segment(snapshot, get_reservation(expected.allocation()));
    // After a segment swap, the allocation that has the segment's ID is no longer its fragment.
    if (!record || record->is_open() || record->live_bytes() == 0 || record->last_swap() != 0)
      continue;
    const uint64_t written_length = stored_length * record->segment().data_count();
    if (written_length <= get_written_length(*record)) continue;
    command.add_reservations(record->segment().id());
    command.add_written_lengths(written_length);
  }
  return command;
}

}  // namespace

void RenewalService::handle_event(const std::any& event) {
  for (const auto& [depot, allocation] :
       std::any_cast<const AllocationsReleased&>(event).allocations) {
    std::vector<AllocationId>& releases = recent_releases_[depot];
    if (releases.size() < kMaxRecentReleases) releases.push_back(allocation);
  }
}

void RenewalService::renew_leases(const Caller& /*caller*/, pb::RenewLeasesRequest request,
                                  ReplyCallback<pb::RenewLeasesReply> callback) {
  if (const Status status = validate_request(request); !status) {
    return callback(std::unexpected(status.error()));
  }
  // Read first, so that it cannot belong to a later epoch than the snapshot's.
  const uint64_t applied_index = context_.get_applied_index();
  const bool has_unlogged_rollback = context_.has_unlogged_rollback();
  const auto snapshot = context_.get_snapshot();
  const ShardId shard = context_.get_shard_id();
  pb::RenewLeasesReply reply;
  *reply.mutable_statuses() =
      check_allocations(*snapshot, shard, request.depot(),
                        {request.unconfirmed().data(), size_t(request.unconfirmed_size())});
  const pb::Lineage lineage = load_lineage(*snapshot);
  add_recent_releases(*snapshot, lineage, request.depot(), reply);
  *reply.mutable_position() = make_lineage_position(lineage, applied_index);
  reply.mutable_position()->set_term(lineage.epoch().term());
  const bool is_rolled_back = has_unlogged_rollback || lineage.is_rolled_back();
  const auto evidence = find_rollback_evidence(*snapshot, shard, lineage, request, reply);
  if (evidence &&
      (!is_rolled_back || request.seen_position().generation() > lineage.reported_generation())) {
    record_rollback(request, *evidence);
  }
  if (is_rolled_back || is_recording_rollback_) {
    reply.set_is_rolled_back(true);
    reply.mutable_statuses()->mutable_withheld()->Swap(
        reply.mutable_statuses()->mutable_released());
  }
  // The depot asks again in each renewal.
  if (context_.has_unsaved_backup_mark()) reply.mutable_statuses()->clear_released();
  reply.set_time_ns(context_.get_wall_time_ns());
  reply.set_root_digest(get_root_digest(*snapshot, shard, request.depot()));
  for (const pb::Bucket& bucket : request.buckets()) {
    *reply.add_buckets() = read_bucket(*snapshot, request.depot(), bucket);
  }
  const auto lengths = list_unreported_lengths(*snapshot, request, reply.statuses());
  if (lengths.reservations().empty() || reply.is_rolled_back()) return callback(std::move(reply));
  // The depot does not report a confirmed allocation again.
  context_.propose(
      op::kCloseReservations, lengths, pb::PRIORITY_FOREGROUND,
      [reply = std::move(reply), callback = std::move(callback)](Result<pb::Empty> result) mutable {
        if (!result) return callback(std::unexpected(result.error()));
        callback(std::move(reply));
      });
}

Status RenewalService::validate_request(const pb::RenewLeasesRequest& request) const {
  const auto cluster = context_.get_cluster();
  if (request.cluster_id() != cluster->get_map().cluster_id() ||
      cluster->find_depot(request.depot()) == nullptr) {
    return make_error(ErrorCode::kPermissionDenied,
                      "depot {} of cluster {:x} is not in this node's map of cluster {:x}",
                      request.depot(), request.cluster_id(), cluster->get_map().cluster_id());
  }
  if (request.unconfirmed_size() > op::kMaxRenewalAllocations ||
      request.buckets_size() > op::kMaxRenewalBuckets) {
    return make_error(ErrorCode::kInvalidArgument,
                      "a renewal has {} allocations and {} buckets, but the limits are {} and {}",
                      request.unconfirmed_size(), request.buckets_size(),
                      op::kMaxRenewalAllocations, op::kMaxRenewalBuckets);
  }
  for (const pb::Bucket& bucket : request.buckets()) {
    if (bucket.level() > kLeafLevel ||
        bucket.start() != get_bucket_start(bucket.level(), bucket.start())) {
      return make_error(ErrorCode::kInvalidArgument, "no bucket of level {} starts at {:x}",
                        bucket.level(), bucket.start());
    }
  }
  return {};
}

void RenewalService::record_rollback(const pb::RenewLeasesRequest& request,
                                     const std::string& evidence) {
  if (std::exchange(is_recording_rollback_, true)) return;
  spdlog::error("the metadata of shard {} was rolled back, so no space is reclaimed: depot {} {}",
                context_.get_shard_id(), request.depot(), evidence);
  pb::RecordRollbackRequest command;
  command.set_nonce(context_.generate_random());
  command.set_generation(request.seen_position().generation());
  command.set_highest_id(
      std::max(request.highest_allocation(),
               make_id(context_.get_shard_id(), request.seen_position().epoch_first_id())));
  context_.propose(op::kRecordRollback, command, pb::PRIORITY_FOREGROUND,
                   [this](auto) { is_recording_rollback_ = false; });
}

void RenewalService::add_recent_releases(const Reader& snapshot, const pb::Lineage& lineage,
                                         DepotId depot, pb::RenewLeasesReply& reply) {
  const auto entry = recent_releases_.find(depot);
  if (entry == recent_releases_.end()) return;
  std::vector<AllocationId>& releases = entry->second;
  const auto first =
      releases.end() - std::min<ptrdiff_t>(std::ssize(releases), op::kMaxRenewalAllocations);
  for (const AllocationId allocation : std::span(first, releases.end())) {
    // The digests make the depot ask about the others, and so report their lengths.
    if (!find_recovered_length(snapshot, lineage, allocation)) {
      reply.mutable_statuses()->add_released(allocation);
    }
  }
  releases.erase(first, releases.end());
  reply.set_has_more_releases(!releases.empty());
  if (releases.empty()) recent_releases_.erase(entry);
}

}  // namespace exnode::meta
