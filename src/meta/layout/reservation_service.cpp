#include "meta/layout/reservation_service.h"

#include <algorithm>

#include "exnode/cached_copies.h"
#include "exnode/renewal_interval.h"
#include "exnode/repair_space.h"
#include "exnode/segment_geometry.h"
#include "exnode/segment_health.h"
#include "meta/layout/capabilities.h"
#include "meta/layout/internal_operations.h"
#include "meta/layout/keys.h"
#include "meta/layout/lineage.h"
#include "meta/layout/repair.h"
#include "meta/layout/segment_editor.h"
#include "meta/layout/segment_table.h"
#include "meta/layout/target_checks.h"

namespace exnode::meta {
namespace {

constexpr uint32_t kMaxReserveCount = 64;
constexpr uint32_t kMaxSessionReservations = 8192;
constexpr int kMaxExcludedDepots = 1024;
constexpr int kClosingBatchSize = 64;
/// Leaves time for the space that one such segment frees to show in the cluster map.
constexpr Duration kRecoveryGrantInterval = 1s;
/// Exceeds the time for which the compactions of other shards occupy the reserve. Each does until
/// the depots' next renewal.
constexpr int kMinCompactionStallRenewals = 10;
/// Exceeds the longest backoff of a compaction.
constexpr Duration kMaxCompactionRetryInterval = 1min;

pb::Segment make_segment(const pb::Policy& policy, bool is_staged,
                         const std::vector<DepotId>& depots) {
  pb::Segment segment;
  segment.set_policy(policy.id());
  segment.set_is_staged(is_staged);
  segment.set_data_count(is_staged ? 1 : policy.data_count());
  segment.set_parity_count(policy.parity_count());
  segment.set_cell_size(policy.cell_size());
  for (const DepotId depot : depots) segment.add_fragments()->set_depot(depot);
  return segment;
}

Result<std::span<const DepotId>> get_excluded_depots(
    const google::protobuf::RepeatedField<DepotId>& depots) {
  if (depots.size() > kMaxExcludedDepots) {
    return make_error(ErrorCode::kInvalidArgument, "{} depots are excluded, but the limit is {}",
                      depots.size(), kMaxExcludedDepots);
  }
  return std::span(depots.data(), size_t(depots.size()));
}

/// Returns whether a depot has new labels, has restarted, or has left service.
bool has_depot_changes(const ClusterView& previous, const ClusterView& current) {
  const auto has_changed = [&](const pb::DepotInfo& depot) {
    const pb::DepotInfo* old_depot = previous.find_depot(depot.id());
    return old_depot == nullptr || old_depot->instance_id() != depot.instance_id() ||
           (old_depot->state() == pb::DEPOT_STATE_UP && depot.state() != pb::DEPOT_STATE_UP);
  };
  return std::ranges::any_of(current.get_map().depots(), has_changed) ||
         !list_relabeled_depots(previous, current).empty();
}

}  // namespace

Result<pb::ReserveReply> open_segments(CommandContext& context,
                                       const pb::OpenSegmentsRequest& request) {
  pb::ReserveReply reply;
  *reply.mutable_segments() = request.segments();
  SegmentEditor segments(context);
  for (int index = 0; index < reply.segments_size(); ++index) {
    segments.open_segment(*reply.mutable_segments(index), request.session());
    if (index < request.depot_instances_size()) {
      store_depot_instances(context, reply.segments(index).id(), request.depot_instances(index));
    }
  }
  segments.flush();
  return reply;
}

Result<pb::Empty> close_reservations(CommandContext& context,
                                     const pb::CloseReservationsRequest& request) {
  SegmentEditor segments(context);
  for (int index = 0; index < request.reservations_size(); ++index) {
    const bool has_length = context.format_version >= 2 && index < request.written_lengths_size();
    segments.close_reservation(request.reservations(index),
                               has_length ? request.written_lengths(index) : 0);
    if (has_length && context.format_version >= 3) {
      segments.raise_written_length(request.reservations(index), request.written_lengths(index));
    }
  }
  segments.flush();
  return pb::Empty{};
}

ReservationService::ReservationService(LeaderContext& context)
    : context_(context), random_(context.generate_random()) {
  const Key table = make_layout_key(LayoutTable::kReservations);
  context_.get_snapshot()->scan(table, table, [&](std::string_view key, std::string_view value) {
    track_reservation(get_key_number(key, 0), parse_record<pb::ReservationRecord>(value).session());
    return true;
  });
  const auto snapshot = context_.get_snapshot();
  for (auto& [id, reservation] : open_reservations_) {
    reservation.is_inherited = true;
    reservation.heartbeat_time -=
        std::chrono::milliseconds(load_heartbeat_age(*snapshot, reservation.session).duration_ms());
  }
}

void ReservationService::tick() {
  check_depot_changes();
  if (open_reservations_.empty()) return;
  const TimePoint now = context_.get_time();
  if (now >= next_expiry_check_time_) {
    const Duration lease_period = context_.get_cluster()->get_lease_period();
    next_expiry_check_time_ = now + lease_period / 32;
    for (const auto& [id, reservation] : open_reservations_) {
      if (now - reservation.heartbeat_time >= lease_period / 3 || postponed_closings_.contains(id))
        request_closing(id);
    }
  }
  propose_closing();
}

void ReservationService::check_depot_changes() {
  const auto previous = std::exchange(checked_cluster_, context_.get_cluster());
  if (previous == checked_cluster_ ||
      (previous && !has_depot_changes(*previous, *checked_cluster_))) {
    return;
  }
  const auto snapshot = context_.get_snapshot();
  for (const auto& [id, reservation] : open_reservations_) {
    const auto record = find_segment(*snapshot, id);
    if (record && (has_failed_depot(*snapshot, record->segment(), *checked_cluster_) ||
                   is_placement_outdated(record->segment(), *checked_cluster_))) {
      request_closing(id);
    }
  }
}

void ReservationService::handle_event(const std::any& event) {
  if (const auto* opened = std::any_cast<ReservationOpened>(&event)) {
    track_reservation(opened->reservation, opened->session);
  } else if (const auto* closed = std::any_cast<ReservationClosed>(&event)) {
    forget_reservation(closed->reservation);
  } else if (const auto* damaged = std::any_cast<ReservationDamaged>(&event)) {
    if (open_reservations_.contains(damaged->reservation)) request_closing(damaged->reservation);
  } else if (const auto* ended = std::any_cast<WriterSessionClosed>(&event)) {
    if (!session_reservation_counts_.contains(ended->session)) return;
    for (const auto& [id, reservation] : open_reservations_) {
      if (reservation.session == ended->session) request_closing(id);
    }
  }
}

void ReservationService::reserve_segments(const Caller& caller, pb::ReserveRequest request,
                                          ReplyCallback<pb::ReserveReply> callback) {
  check_depot_changes();  // A map that lasts less than a tick may place this segment.
  auto plan = plan_segments(caller.session, request);
  if (!plan) return callback(std::unexpected(plan.error()));
  plan->command.set_session(caller.session);
  for (const pb::Segment& segment : plan->command.segments()) {
    plan->command.add_depot_instances(sum_depot_instances(segment, placer_->get_cluster()));
  }
  context_.propose(op::kOpenSegments, plan->command, pb::PRIORITY_FOREGROUND,
                   [this, reserve_access = plan->reserve_access,
                    callback = std::move(callback)](Result<pb::ReserveReply> reply) mutable {
                     if (!reply) return callback(std::move(reply));
                     for (pb::Segment& segment : *reply->mutable_segments()) {
                       // The map may have changed since the plan. A compaction may use other tiers.
                       const auto cluster = context_.get_cluster();
                       if (open_reservations_.contains(segment.id()) &&
                           (has_failed_depot(*context_.get_snapshot(), segment, *cluster) ||
                            (reserve_access != pb::RESERVE_ACCESS_COMPACTION &&
                             is_placement_outdated(segment, *cluster)))) {
                         closing_queue_.insert(segment.id());
                       }
                       segment.set_reserve_access(reserve_access);
                       attach_capabilities(segment, CapabilityRight::kWrite,
                                           *context_.get_cluster(), context_.get_wall_time_ns());
                     }
                     callback(std::move(reply));
                   });
}

void ReservationService::reserve_fragment(const Caller& caller, pb::ReserveFragmentRequest request,
                                          ReplyCallback<pb::ReserveFragmentReply> callback) {
  const auto record = find_segment(*context_.get_snapshot(), request.segment());
  if (record && record->is_open()) {
    // After this error, the segment's files are rewritten, and its fragments stay.
    if (may_lack_commit(request.segment())) {
      return callback(make_error(ErrorCode::kPolicyUnsatisfiable,
                                 "segment {:x} stays open until all its depots have reported",
                                 request.segment()));
    }
    return seal_segment(request.segment(), [this, caller, request,
                                            callback = std::move(callback)](Status status) mutable {
      if (!status) return callback(std::unexpected(status.error()));
      reserve_fragment(caller, std::move(request), std::move(callback));
    });
  }
  auto plan = plan_replacement(record ? &*record : nullptr, request);
  if (!plan) return callback(std::unexpected(plan.error()));
  plan->command.set_session(caller.session);
  context_.propose(
      op::kOpenReplacement, plan->command, pb::PRIORITY_FOREGROUND,
      [this, reserve_access = plan->reserve_access,
       callback = std::move(callback)](Result<pb::ReserveFragmentReply> reply) mutable {
        if (!reply) return callback(std::move(reply));
        reply->mutable_segment()->set_reserve_access(reserve_access);
        const auto cluster = context_.get_cluster();
        const int64_t time_ns = context_.get_wall_time_ns();
        attach_capabilities(*reply->mutable_segment(), CapabilityRight::kRead, *cluster, time_ns);
        attach_capability(*reply->mutable_replacement(), CapabilityRight::kWrite, *cluster,
                          time_ns);
        callback(std::move(reply));
      });
}

void ReservationService::keep_reservations(const Caller& /*caller*/,
                                           pb::KeepReservationsRequest request,
                                           ReplyCallback<pb::KeepReservationsReply> callback) {
  if (request.in_use_size() + request.finished_size() > int(2 * kMaxSessionReservations)) {
    return callback(make_error(
        ErrorCode::kInvalidArgument, "a heartbeat lists {} reservations, but the limit is {}",
        request.in_use_size() + request.finished_size(), 2 * kMaxSessionReservations));
  }
  pb::KeepReservationsReply reply;
  const TimePoint now = context_.get_time();
  for (const ReservationId id : request.in_use()) {
    if (const auto entry = open_reservations_.find(id); entry != open_reservations_.end()) {
      entry->second.heartbeat_time = now;
      entry->second.is_inherited = false;
      if (postponed_closings_.contains(id)) request_closing(id);
    } else if (!context_.get_snapshot()->get(make_layout_key(LayoutTable::kReservations, id))) {
      reply.add_closed(id);
    }
  }
  for (int index = 0; index < request.finished_size(); ++index) {
    const auto entry = open_reservations_.find(request.finished(index));
    if (entry == open_reservations_.end()) continue;
    closing_queue_.insert(entry->first);
    if (index < request.written_lengths_size()) {
      entry->second.written_length = request.written_lengths(index);
    }
  }
  propose_closing();
  callback(std::move(reply));
}

const Placer& ReservationService::get_placer() {
  auto cluster = context_.get_cluster();
  if (!placer_ || &placer_->get_cluster() != cluster.get()) {
    placer_ = std::make_unique<Placer>(std::move(cluster));
  }
  return *placer_;
}

Result<const pb::Policy*> ReservationService::find_policy(PolicyId id) {
  const ClusterView& cluster = get_placer().get_cluster();
  const pb::Policy* policy = cluster.find_policy(id);
  if (policy == nullptr) {
    return make_error(ErrorCode::kPolicyUnsatisfiable,
                      "policy {} is not in version {} of the cluster map", id,
                      cluster.get_map().version());
  }
  return policy;
}

Result<ReservationService::Plan> ReservationService::place_segments(
    const pb::ReserveRequest& request, uint32_t count, SpaceClass space_class) {
  const pb::Policy& policy = *TRY(find_policy(request.policy()));
  const bool is_staged = request.is_staged() && policy.data_count() > 1;
  const PlacementOptions options{
      .is_staged = is_staged,
      .space_class = space_class,
      .excluded_depots = TRY(get_excluded_depots(request.excluded_depots())),
      .fragment_length = get_geometry(make_segment(policy, is_staged, {}))
                             .get_fragment_length(0, request.compaction_length())};
  if (space_class == SpaceClass::kCompaction) return place_compaction(policy, options);
  if (is_staged && space_class == SpaceClass::kUser) TRY(staging_limit_.check_backlog(policy));
  Plan plan;
  if (space_class == SpaceClass::kRecovery) plan.reserve_access = pb::RESERVE_ACCESS_RECOVERY;
  const auto copysets = TRY(placer_->place_segments(policy, options, count, random_));
  for (const std::vector<DepotId>& depots : copysets) {
    *plan.command.add_segments() = make_segment(policy, options.is_staged, depots);
  }
  return plan;
}

Result<ReservationService::Plan> ReservationService::place_compaction(const pb::Policy& policy,
                                                                      PlacementOptions options) {
  const std::pair layout(policy.id(), options.is_staged);
  auto depots = placer_->place_segment(policy, options, random_);
  const auto make_plan = [&]() -> Result<Plan> {
    Plan plan{.reserve_access = options.ignores_capacity ? pb::RESERVE_ACCESS_FILE_SYSTEM
                                                         : pb::RESERVE_ACCESS_COMPACTION};
    *plan.command.add_segments() = make_segment(policy, options.is_staged, TRY(std::move(depots)));
    return plan;
  };
  if (depots || depots.error().code != ErrorCode::kNoSpace) {
    compaction_stalls_.erase(layout);
    return make_plan();
  }
  const TimePoint now = context_.get_time();
  CompactionStall& stall =
      compaction_stalls_.try_emplace(layout, CompactionStall{now, now}).first->second;
  if (now - std::exchange(stall.last_failure_time, now) > kMaxCompactionRetryInterval) {
    stall.start_time = now;
  }
  if (now - stall.start_time <
      kMinCompactionStallRenewals * get_renewal_interval(placer_->get_cluster()))
    return make_plan();
  depots = placer_->place_across_tiers(policy, options, random_);
  if (!depots) {
    options.ignores_capacity = true;
    depots = placer_->place_segment(policy, options, random_);
  }
  return make_plan();
}

Result<ReservationService::Plan> ReservationService::place_copy_segment(
    const pb::ReserveRequest& request) {
  const auto failed_depots = TRY(get_excluded_depots(request.excluded_depots()));
  const DepotId depot =
      TRY(copy_placer_.place_segment(get_placer(), failed_depots, context_.get_time(), random_));
  Plan plan{.reserve_access = pb::RESERVE_ACCESS_MIGRATION};
  *plan.command.add_segments() = make_segment(get_copy_policy(), /*is_staged=*/false, {depot});
  return plan;
}

Result<ReservationService::Plan> ReservationService::plan_segments(
    SessionId session, const pb::ReserveRequest& request) {
  const auto held = session_reservation_counts_.find(session);
  if (held != session_reservation_counts_.end() && held->second >= kMaxSessionReservations) {
    return make_error(ErrorCode::kBusy, "session {:x} has {} open reservations", session,
                      held->second);
  }
  if (request.policy() == kCopyPolicy) return place_copy_segment(request);
  if (request.compaction_length() != 0) return place_segments(request, 1, SpaceClass::kCompaction);
  const uint32_t count = std::clamp(request.count(), 1U, kMaxReserveCount);
  auto plan = place_segments(
      request, count,
      request.priority() == pb::PRIORITY_MIGRATION ? SpaceClass::kMigration : SpaceClass::kUser);
  if (!plan && plan.error().code == ErrorCode::kNoSpace && request.is_reclaiming_space() &&
      context_.get_time() >= next_recovery_grant_time_) {
    next_recovery_grant_time_ = context_.get_time() + kRecoveryGrantInterval;
    return place_segments(request, 1, SpaceClass::kRecovery);
  }
  if (!plan && plan.error().code == ErrorCode::kNoSpace &&
      request.priority() == pb::PRIORITY_FOREGROUND) {
    TRY(evictions_.check_full_tier(*TRY(find_policy(request.policy()))));
  }
  return plan;
}

Result<ReservationService::ReplacementPlan> ReservationService::plan_replacement(
    const pb::SegmentRecord* record, const pb::ReserveFragmentRequest& request) {
  const uint32_t index =
      TRY(find_replaceable_fragment(record, request.segment(), request.allocation()));
  const pb::Segment& segment = record->segment();
  const pb::Policy& policy = *TRY(find_policy(segment.policy()));
  std::vector<FragmentLocation> locations;
  for (const pb::Fragment& fragment : segment.fragments()) locations.push_back({fragment.depot()});
  for (const pb::Fragment& replacement : record->replacements()) {
    locations[replacement.allocation() % kMaxFragmentCount].pending_depot = replacement.depot();
  }
  ReplacementPlan plan;
  PlacementOptions options{.space_class = SpaceClass::kMigration};
  if (request.priority() != pb::PRIORITY_MIGRATION) {
    const ClusterView& cluster = placer_->get_cluster();
    const SegmentHealth health =
        assess_segment(segment, cluster, {.damaged_mask = record->damaged_fragments()});
    if (request.priority() == pb::PRIORITY_REPAIR &&
        std::ranges::count(health.allocations_to_replace, request.allocation()) == 0) {
      return make_error(ErrorCode::kConflict, "the depot of allocation {:x} has returned",
                        request.allocation());
    }
    // The replacement of a damaged fragment frees as much space as it takes.
    if (is_endangered(health) || health.fragments[index] == FragmentState::kDamaged) {
      options.space_class = SpaceClass::kRecovery;
    } else {
      const pb::DepotInfo* depot = cluster.find_depot(segment.fragments(int(index)).depot());
      if (!is_moving(health.fragments[index])) {
        options = get_deferrable_rebuild_limits(
            cluster, segment.is_staged() && depot != nullptr ? depot->tier() : policy.tier());
      }
      plan.reserve_access = pb::RESERVE_ACCESS_MIGRATION;
    }
  }
  options.is_staged = segment.is_staged();
  options.excluded_depots = TRY(get_excluded_depots(request.excluded_depots()));
  pb::OpenReplacementRequest& command = plan.command;
  command.set_segment(request.segment());
  command.set_allocation(request.allocation());
  Result<DepotId> target = std::unexpected(Error());
  if (options.space_class == SpaceClass::kRecovery) {
    // A few full depots can refuse all writes, so users' headroom is taken only where it must be.
    PlacementOptions preferred_options = options;
    preferred_options.space_class = SpaceClass::kMigration;
    preferred_options.fragment_length = get_fragment_length(segment, index);
    target = placer_->place_replacement(policy, preferred_options, locations, index, random_);
    if (target) plan.reserve_access = pb::RESERVE_ACCESS_MIGRATION;
  }
  if (!target) target = placer_->place_replacement(policy, options, locations, index, random_);
  command.set_depot(TRY(std::move(target)));
  command.set_depot_instance(placer_->get_cluster().find_depot(command.depot())->instance_id());
  command.set_placement_version(record->placement_version());
  return plan;
}

void ReservationService::seal_segment(SegmentId segment,
                                      std::move_only_function<void(Status)> callback) {
  pb::CloseReservationsRequest command;
  command.add_reservations(segment);
  context_.propose(op::kCloseReservations, command, pb::PRIORITY_FOREGROUND,
                   [callback = std::move(callback)](Result<pb::Empty> reply) mutable {
                     callback(reply ? Status{} : std::unexpected(reply.error()));
                   });
}

void ReservationService::track_reservation(ReservationId reservation, SessionId session) {
  if (open_reservations_.try_emplace(reservation, Reservation{session, context_.get_time()})
          .second) {
    ++session_reservation_counts_[session];
  }
}

void ReservationService::forget_reservation(ReservationId reservation) {
  const auto entry = open_reservations_.find(reservation);
  if (entry == open_reservations_.end()) return;
  const SessionId session = entry->second.session;
  if (--session_reservation_counts_[session] == 0) session_reservation_counts_.erase(session);
  open_reservations_.erase(entry);
  closing_queue_.erase(reservation);
  postponed_closings_.erase(reservation);
}

bool ReservationService::may_lack_commit(ReservationId id) const {
  const auto entry = open_reservations_.find(id);
  if (entry == open_reservations_.end() || !entry->second.is_inherited) return false;
  const auto snapshot = context_.get_snapshot();
  const auto record = find_segment(*snapshot, id);
  if (!record || load_lineage(*snapshot).is_rolled_back()) return false;
  const auto cluster = context_.get_cluster();
  const auto is_awaited = [&](const pb::Fragment& fragment) {
    const pb::DepotInfo* depot = cluster->find_depot(fragment.depot());
    return depot != nullptr && depot->state() != pb::DEPOT_STATE_REPLACED &&
           !(depot->is_draining() && depot->state() != pb::DEPOT_STATE_UP) &&
           !context_.has_depot_reported(*depot);
  };
  // An acknowledged commit has left its position on `data_count` depots.
  return std::cmp_greater_equal(std::ranges::count_if(record->segment().fragments(), is_awaited),
                                record->segment().data_count());
}

void ReservationService::request_closing(ReservationId id) {
  (may_lack_commit(id) ? postponed_closings_ : closing_queue_).insert(id);
}

void ReservationService::propose_closing() {
  if (is_closing_ || closing_queue_.empty()) return;
  pb::CloseReservationsRequest command;
  for (const ReservationId id : closing_queue_) {
    command.add_reservations(id);
    command.add_written_lengths(open_reservations_.at(id).written_length);
    if (command.reservations_size() == kClosingBatchSize) break;
  }
  is_closing_ = true;
  context_.propose(op::kCloseReservations, command, pb::PRIORITY_FOREGROUND,
                   [this, command](Result<pb::Empty> reply) {
                     is_closing_ = false;
                     if (!reply) return;
                     for (const ReservationId id : command.reservations()) forget_reservation(id);
                     propose_closing();
                   });
}

}  // namespace exnode::meta
